# Named keys and the audit log

## The problem

One key commanded every site and identified nobody. It was a cheaper target than two replicas, and nothing recorded its use beyond a node's text log.

## Keys

A key's name, sites and actions are in the configuration file, which `apply` signs and distributes. A list in each loop's state would need 2,000 commands for
one revocation, and a loop that does not decide could not take it. Only the main key signs changes, since a key that could would grant itself everything.

A revocation frame named the one key that stays. It now also lists the other accepted keys that the state names, in a body that was zeros before, so recorded frames keep their meaning.
The list depends only on the state and on those keys, so replicas that differ in an unrelated key still offer the same frame.

The replicas check permissions, and the client does not. A refused attempt is then in the log.

## The log

| Option | Why not |
|---|---|
| In the replicated state | It is copied in every step, and keeps 8 receipts |
| The client writes it | A stolen key's client would not |
| A replica syncs the record before it offers the command | A failing disk would block a trip |
| Each replica logs what it receives and what its certified state shows, and the reader merges | Chosen |

A confirmed command was offered by a correct replica, so some correct log has it. The reader therefore shows an entry of one replica too, but marks it. Keeping the operator's
signature would prove such an entry, but takes 230 bytes per loop instead of about 400 per request, and proves no result.

My first version logged every request with a valid signature, and let the last record win. A faulty replica has every signed request, so it could replay an old one to its peers:
on real nodes, that turned `in effect` into `unknown` in all logs, and enough copies would have evicted the history. A request is now logged once, and only within its periods.

A run of 10 minutes emptied three replicas' disks one after another, each within the fault limit. Of 151 entries, 65 were then left on one replica, and a fourth replacement
would have lost them. A replica now copies what 2 peers report, which is true if at most one lies.

All loops of one request now share a command id, so that the log has one entry for them. An id only ever had to differ within a loop.
