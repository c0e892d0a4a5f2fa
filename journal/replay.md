# Replay and the HTML report

## Who re-executes

`replay` must give each step's inputs and outputs, and the cause of each miss. The checker already computes both, with
epochs, lost blocks and late evidence. A second implementation would be some hundred lines that could disagree with
`check`, so it was not built. The checker has a probe for one loop instead. Verdicts come 4,096 periods after their
steps, so `replay` holds that many rows.

Wrong guess: that the checker's comparison could be reported as it is. It compares with the first decision recorded for a
slot, and relies on the scenario to exclude faulty replicas. A deployment has no scenario, so one replica with a corrupt
state could make a correct step "differ". `replay` now accepts a step that a quorum of records matches.

## A recording that starts mid-run

| Option | For | Against |
|---|---|---|
| Each replica records its raw state | Also works unreplicated | A faulty replica's state looks like any other |
| Record every certificate | At most 16 periods are lost | 32 times the size below, about 27% (computed) |
| Record one certificate in 32, staggered by loop | Signed by 2 replicas; copied when it is saved, late in the period | Up to 512 periods are lost |

The last was chosen. It adds 0.86% to a recording (157.4 to 158.8 MB for 200 `droop` loops and 2,048 ms). The checker
verifies such a certificate only when it has no state, which also resumes re-execution after a lost frame. On six deployed
nodes with a budget of 2 MiB each, the merged 2,487 periods had 97 skipped steps, and the other 2,372 were reproduced.

## The report

The page could be built from the recording afterwards, but that file stops at its budget and would be read twice. The
monitor fills at most 1,024 buckets instead, and merges pairs when they run out. The monitor's `push_entry`, into which
that is inlined, is 0.15% of `simulate`'s samples. The page was 65 to 82 kB in every run of `tool-scaling.md`.
