# A replica's memory grew with the commands

In a soak of version 0.4.0 with 11,123 dispatches to 64 loops, a replica grew from 39 to 100 MB in 28 minutes. Six clients that repeat
`dispatch --all` and `status` reproduce that in 100 s. Each row is one run with 64 loops at 40 ms on a loaded host.

| Build and setting | Resident memory, MB |
|---|---|
| 0.4.0 | 39, and 85 after 96 s |
| `MALLOC_ARENA_MAX=2` | 38, and 75 |
| `history_s = 10` | 39, and 76 |
| No recording | 38, and 74 |
| Commands as compare-and-swap, no recording, a development build | 47, 50 after 18 s, and still 50 after 54 s |

The first guess was the allocator's arenas, with a thread per connection. They explain at most 10 MB. So does the flight recorder's history,
which `memory_mib` bounds. The rest went away with the rewrite of commands. By the code, it was the table of answers, which kept an entry
per loop and command for 120 s; that rewrite deleted it. The rate of commands was not compared between the builds, and no long soak has followed.
