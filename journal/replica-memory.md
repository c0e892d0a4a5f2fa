# A replica's resident memory

Three runs had shown growth without a known cause: [under commands](fleet-at-size.md#memory), over [program switches](switching-programs.md#measurements), and over changes by `apply`.

## Measurements

These are single runs of `scripts/measure-commands` (200 loops, a command, a `status` and a scrape every 0.7 s) and `scripts/measure-changes` (4 loops), side by side on 4 cores of a loaded host, at 50 ms.
The development build has 78 to 89 MiB of mapped files. `flight_recorder.memory_mib` is 1 unless stated. `/proc/PID/pagemap` and the chunk headers in `/proc/PID/mem` gave each arena's resident and allocated size.

| Workload | Variant | Resident MiB |
|---|---|---|
| Commands | Before the fix | 137 after 0.5 minutes, 150 after 2.5, 152 from 5.5 to 7.5 |
| | `MALLOC_ARENA_MAX=1` | 133 after 0.5 minutes, 138 after 5 |
| | The default `M_TOP_PAD` after the start | 141 after 1 minute, and stopped |
| | **With the fix** | 137 after 0.5 minutes, 141 from 4 to 7 |
| | With the fix and the default recorder | 148 after 2 minutes, beside 138 |
| `--switch --module` | Before the fix | 88, 105 after 50 changes, 107 after 200, 102 after 2 idle minutes |
| | `MALLOC_ARENA_MAX=1` | 88, 99 after 50 changes |
| | **With the fix** | 88, 100 after 50 changes, 103 after 200, 97 after 2 idle minutes |
| `apply` | Before the fix | 88, then 94, 94 and 95 after 50, 100 and 150 changes |

## The shares

No leak showed. Under commands the threads' arenas had 42 MiB resident and 11 MiB allocated. After more than 200 switches and 2 idle minutes they had 4 MiB allocated, and after more than 150 `apply`s 4.5 MiB.

- **Connections' arenas.** Seven or more arenas each kept 1.5 MiB under commands, with almost nothing allocated. This is the share that multiplies the largest request by the number of arenas.
- **Lasting threads.** Each keeps its own peak. The two largest arenas had 11 and 8 MiB with 200 loops, with or without the fix.
- **The flight recorder** took 10 MiB more by default, for 60 s of 200 loops at 50 ms. Shorter periods reach `memory_mib`. Incidents that wait for the disk may take as much again.
- **Compiled controllers** stay for up to 2 minutes after their last use. Their mappings outside the arenas took about 5 MiB.

## The fix

`malloc_trim` shrinks only the main heap's end. `free` would shrink the others, but `M_TOP_PAD` prevents it, and the kernel refuses its `madvise` for locked pages. So a connection's thread now allocates 32 MiB from the
end of its arena before it exits, discards those pages with `MADV_DONTNEED_LOCKED`, and frees the block. It holds no allocator lock during that call. One arena for all threads saves about as much, but workers would share its lock.

## What remains

Free pages below an allocation that outlives its connection, such as a compiled controller, stay resident: 1 to 1.5 MiB in each of 5 arenas after the switches. So the memory does not return to its level at the start.
The earlier 146 MiB after 1,000 switches fit 3 to 4 MiB in each of many arenas, but that run was not repeated. Runs of hours, a release build and the effect of the `madvise` on deadlines at 2 ms have not been measured.
