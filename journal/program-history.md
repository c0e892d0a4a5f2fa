# A program artifact records its history

## The problem

Four bugs needed a fact that no state or artifact had: whether the file states a value that equals its default (field-8, programs-7), which command
made a loop's last change (field-6), and what that change was after a switch that changes no value (k1).

## Options

These were compared by reading, and only the last was built.

| Option | Why not |
|---|---|
| Compare the former file with the new one in `apply` | A repeated `apply` has no former file, so an interrupted or deferred edit is lost. It remains for artifacts of version 1 |
| List the edited names in the signed plan | It needs no new format, but shows neither a removed default nor the command of a change |
| Put stated defaults into `file_parameters` of version 1 | An older artifact then looks as if the file had stated none, and an unedited `apply` overwrites its `set` |
| Put them into the artifact of an initial state | Stored states name that hash |
| Make a `set` switch the loops that already have its values | Repeating a partly failed `set` would then replace the rollback target |
| Version 2, which only commands write, with the last change and all stated values | Chosen |

The first command for a loop reads the stated values and the defaults from 2 replicas. The workstation's file can have unsigned edits, and a fleet's workstation loads no controller.

## A conversion with other values

`adapt_state` needs the former values, which a conversion on a replica lacks. Keeping the former program through the restart fails if the new period refuses its values, and
delays a derating of stopped nodes. Calling the function on sample states, to see whether it matters, would be a guess. So `apply` refuses the combination.
`restore` has the states and the artifacts on the workstation, and adapts them there.

## What remains

A loop whose `set` is of version 1 gets its stated defaults from the former file of its next `apply`. If that one edits such a value or a default and is deferred or interrupted, the repetition
cannot tell. The upgrade therefore has an unedited `apply`.
