# Where the documents contradicted each other or promised less than the brief

An independent reading of 0.3.0's documents listed 19 such places. This is what became of each.

| | Subject | Outcome |
|---|---|---|
| 1 | The product's own load excuses a miss | The checker is stricter (deadline-12). A late hop on real processes is a known issue |
| 2 | Misses at scale, and one machine only | Open: the README's figures, limits and known issues state it |
| 3 | A flooding replica counts as faulty in all loops of a shard | Known issue (deadline-11) |
| 4 | A rejoin needs idle time; a restart can stall a loop | Fixed without a liar (protocol-6, deadline-3). The rest are known issues |
| 5 | The safe default ends at the actuator node and the gateway | Limits in the README. Trips now pass the latch (trip-8, trip-15) |
| 6 | A step's time beside a recovery ballot | Fixed for one inconsistent source (deadline-5 to 7). Too few workers are a known issue |
| 7 | Skipped and lost steps; the cost of early votes | The configuration page names that cost. Lost steps are a known issue |
| 8 | Repeated period numbers | Fixed (state-22), except beside a failed disk of the actuator node, which is a known issue |
| 9 | Who counts as a liar | The protocol's case of a lost disk and a clock behind is a known issue |
| 10 | Successive liars | Bounded in time (protocol-3, protocol-5). The remaining 80 periods are a known issue |
| 11 | A failing step "affects only its own loop" | The sentence names the delay. Dozens of hung steps and wild writes are known issues |
| 12 | Shards beyond the sizing are accepted | Nodes refuse them (deadline-13) |
| 13 | A clock that "needs no action" raises an alarm | The promises page says why it must be corrected |
| 14 | Pending commands are only in memory | `dispatch` and the peers submit them again (command-1, command-12) |
| 15 | Requests "change nothing" | The engine's page names the requests that save incidents |
| 16 | `status` fails during a trip; no rolling upgrade; a rollback undoes commands | The procedures say what to check. The changelog states the other two |
| 17 | Missing evidence exits with 0 | The verdict names it (evidence-8). The exit status is still 0 |
| 18 | The start order | Fixed: any order works (trip-13) |
| 19 | The stall alarm after 128 or 64 periods | Both were right: the alarm needs 128, and the report counts it after 64 misses. It is now in the table of alarms |
