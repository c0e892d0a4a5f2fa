# `apply` converts no state that it has not seen

## The problem

A conversion on a replica has no artifact, so only `apply` can tell what another controller or period does to a loop's parameters. It asked the running replicas. On stopped nodes it
passed, and four bugs followed: a skipped `adapt_state` after two changes in a row (programs-6), replicas that refused to start (edits-5), and steps that all failed (storage-14, edits-4).

## Options

These were compared by reading, and only the last was built.

| Option | Why not |
|---|---|
| The conversion reads the artifact, and adapts or adopts the program | It cannot repair values that the new period refuses. A replica that lacks the artifact could not convert, and the plan would need the former defaults |
| The first step finishes the conversion | The same, and a new state format on the per-period path |
| Each replica makes the checks at its start | The nodes then store a file with which they cannot start, and one loop stops all others |
| Refuse every conversion of stopped nodes | An upgrade needs one |
| `apply` reads the states from a data directory, and refuses if it has none | Chosen |

## The rule

The same checks run on the program of each loop, from the running replicas or else from the newest certificate in a data directory: beside the file of `--from`, or in the workstation's
`data_directory`. The certificate's layout selects the predecessor and its retention, so several changes in a row are compared with the state and not with each other.

A loop whose program is unknown stops the change only if the result depends on it:

- The conversion keeps the program, and the former controller has parameters.
- The file edits parameters of a controller with `adapt_state`, and the plan still lists a conversion or a restore that the loop may not have run.

An upgrade is exempt, with a warning: this release has not signed the plan, only the controller's build changes, and no known range narrows. An edit of generation 0 needs no `apply`, so there each replica refuses a start that would skip `adapt_state`.

## What it costs, and what remains

`--from` with only a file no longer suffices for another controller or period. Nothing shows that a copy is the newest, so the replicas still refuse to discard a `set` at their start,
and a refused value still fails its loop's steps with an alarm.
