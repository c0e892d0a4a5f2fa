# Reading audit logs in bounded memory

A replica compares its log with three peers of which one may lie, and a log has up to 1 GiB. Independent tests of cd37a280 measured 500 MiB
of growth beside a liar, and 1.5 GiB for a correct log of 52 MiB with 2,000 loops.

| Option | Why not |
|---|---|
| A limit of bytes on the fixed windows of 3 days | Two commands a second are 150 MB in such a window, so either correct logs fail or a liar gets as much |
| A merge of the streams in the order of time | A log is not in that order: copies and late results carry the command's time |
| Halving a window whenever a node exceeds the limit | A liar then forces the smallest window over 90 days |

So a window is shortened only if one replica exceeds 4 MiB and another member of its shards exceeds 2 MiB. The second threshold keeps a correct
replica from being left out just because it is slightly above its peers. The new end is the median time of the records that have arrived, since
halving from an open range would take about 40 attempts.

Many windows made each server read every later file for each one. It therefore remembers the range of times in each file that it has read.
An entry belongs to every window in which any replica reports it, and duplicates are removed: with the median as the criterion, a liar could
shift an entry out of both windows when the correct times straddle their border.
