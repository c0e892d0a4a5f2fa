# A schedule's rows are agreed input

## The problem

A command could start at most 60 s ahead, so a day-ahead plan needed a punctual client for each of its 288 rows. A schedule of 48 h in steps of 5 minutes
has 11.5 KB for the inverter, and every step copies the state, so the state can hold only its hash.

## Options

| Option | What it needs |
|---|---|
| The step reads the artifact | The rows in every step process, module runner, checker and replay. A replica without them cannot execute, so it must vote without a state and rejoin later. Recordings must carry the artifact |
| The replica writes the row into a candidate's state before the step | The same for a missing artifact and for recordings. A step that sets the time or loads a schedule would lack its row |
| Replicas offer the rows as frames, like their time | Chosen |

The first was the plan. Its invariant is that a replica without an artifact keeps voting and signs nothing wrong. With offers that replica signs the right
outputs too, so the loop keeps its tolerance of a liar: in simulation, beside a liar or a crashed peer, it signed all 1,600 periods and none was missed.
Parameter sets and modules cannot travel as frames, and will need the first option.

The price is one frame and one checkpoint per row and loop. The state holds the next row in advance, so a frame has a whole row's time to be decided, and the loops take turns over 64 periods.
A row that is needed at once, after a gap, is offered for the period's own time, so that step already has it. An offer that no peer shares costs a recovery ballot,
so a replica falls back to the turns after 16 of them.

With 2,000 `droop` loops at a period of 40 ms, and all nodes on 4 cores of a busy host, a development build loaded 577 rows in 0.94 s, in one period on all loops.
`dispatch --all` took 0.64 to 0.85 s in 5 runs, with the audit log. A campaign of 150 seeds with outages, boots, wrong clocks, lost disks and a liar applied a row
325,838 times, 110,507 of them on a moved timeline, and never outside its real time by more than the coarsest offer's error.

## The state keeps its size

The hash and two rows take the bytes of 2 of the 6 commands. A state without a schedule is the same, bit for bit, so no checkpoint or recording needed a
migration, and no step copies more. A loop with a schedule keeps 3 pending commands instead of 5.

## What a schedule replaces

| Question | Choice | Rejected |
|---|---|---|
| An earlier command without an expiry | The first row ends it | If it overrode the schedule, no site that had ever had a command would follow one. Giving it an expiry at the load would end it even after `schedule clear` |
| Tomorrow's file during today's schedule | The client puts today's remaining rows first | Replacing at once leaves the site without a command until midnight. Two schedules in the state need 2 more entries |
| The periods between a load and its first frame | The previous rows stay | One step without a command puts the inverter in standby |
| An unknown time | No row, except a last one that has certainly started | That row is a permanent command, which stays too |
| A revoked key's schedule | Removed | Its future rows are pending commands. Freezing the present row could discharge for ever |
| A trip in a row | Refused | It would remove the rest of the schedule, and need the trip's permission |

A schedule counts as a timed entry for `set-time` and for `dispatch`, so no undeclared clock resumes it. It does not for offers of synchronized replicas:
a lower bound that a wrong clock has pushed ahead would otherwise block the right time until the last row.

## Whose rows

The client put the previous schedule's remaining rows into the new artifact, so they counted as the new key's: revoking the previous key left them, and revoking the new one removed them.

| Option | Why not |
|---|---|
| A signer in each row of the artifact | The loading key writes it, so each replica would have to compare the rows with the previous artifact. The state must still name all signers, for the revocation |
| Replicas offer only the rows of keys that they accept | A key that is added again would get its rows back, and replicas with different lists would offer different frames |
| Refuse to continue another key's schedule | Shifts could not hand over |
| **The step copies the previous hash and signer within the state** | Chosen. No command can name another signer |

The copy and the time at which it ends take 44 bytes, which is a third entry, and only while two keys' schedules overlap. Flags and bytes that were zero carry the rest, so every stored
state and frame keeps its meaning. Rows that an earlier version has merged stay the loading key's, since nothing shows where they end.

## Reading files

`01/02/2027` and `01/03/2027` are one day or one month apart. The nearer reading is almost always right, but a wrong one commands megawatts in
the wrong month, so the file is refused until `--date-order` says which. `1.500` is refused likewise, also with commas as delimiters, because a spreadsheet
in a German locale writes that for 1,500.
