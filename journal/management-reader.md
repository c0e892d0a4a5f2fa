# Reading from replicas of which one may lie

Each caller of the management channel had its own timeout and size limit. Independent tests of cd37a280 showed both failures: a fixed timeout
made an export at 4 Mbit/s impossible, and a timeout for each page let one replica delay `apply` by 200 s.

| Option | Slow link | One liar's cost |
|---|---|---|
| A fixed timeout for each request | A response of 2 MiB in 3 s needs 5.6 Mbit/s for each replica | The timeout times the pages |
| A deadline that grows by 1 s for each 8 kB received | Works | 524 s for one response of 4 MiB |
| That, until all replicas but one in four have finished; the rest then get the same time again and one timeout | Works | At most doubles the time |

The figures are computed from the limits. The last option is `read_from_nodes`. The correct replicas measure the link and the job, so no caller
has to estimate either. A correct replica that is over twice as slow as the others counts as failed, which every caller already tolerates.
A single node has no peers to compare with, so `send_request` keeps its fixed timeout, and a group of one replica ends after 120 s.
