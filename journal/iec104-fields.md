# Which fields the IEC 104 gateway owns

A control centre sets one field, but a loop takes whole commands, and a newer one covers the older ones and the schedule. The gateway copied the other
fields and renewed the copy. That made an operator's 6 s of power permanent, hid a fallback trip, adopted a negatively confirmed value, and read an outdated state as "no command".

| Option | Why not |
|---|---|
| Commands with only some fields, in the loop's state | A new stored format and a change of every step |
| End the gateway's command for good at the next row or expiry | Q from a control centre beside P from a schedule is the usual case, and Q would lapse at each row |
| Expire one period before the covered command, so that the loop keeps that | The covered values would be in force for that period |
| Send the successor as a pending command | It would replace an operator's command that arrives before its start |
| Download the schedule, to see beyond the state's two rows | Rows shorter than a command's delay cannot be followed anyway |

**Chosen:** the lease remembers the confirmed fields and the entries that its command covers. Each attempt removes the gateway's entries from the state, takes the other
fields from the rest, and expires when that rest changes or trips. The renewal waits until that period is within the default delay, and starts exactly in it, as a compare-and-swap.
In virtual time no period lacks the control centre's value across 20 rows. If the renewal is late, the loop has the operator's values, which is the safe side.

A renewal never changes a field to its default: `mode = { default = "run" }` would otherwise start a plant when an operator's timed standby ends.

The seeded test compares the loop with a second one that gets only the operator's commands. It refuted the first version at its sixth seed: after an unconfirmed
setpoint over a new operator's command, the older lease claimed that entry and took the other fields from beneath it. Such an outcome now ends the lease.
