# Durable commands

## Problem

`dispatch` reported success once 2 replicas had executed the command. Certificates formed every 16 periods and were written
every 250 ms, so a restart of all replicas right after it undid the command, 10 times of 10. The simulated operator hid
that, because it gave a restarted replica every earlier command again. Three more faults had one cause, the sequence number
as the only order: the highest number locked a loop for good, a later command replaced a pending one, and only one command
was stored, so an expiry left none.

## Durability

| Option | Why not |
|---|---|
| Each replica appends the signed command to a log of its own, and offers it again after a restart | A second store, and a rule for how it combines with a checkpoint that is older or newer. Not built |
| Put future commands into the replicated state when they are submitted | Exit status 0 could come before the activation, but the queue would be copied and hashed in every step. Not built |
| Wait until 3 replicas have a certificate with it on disk (chosen) | Any 3 signers of a new epoch then include a correct holder. No new format |

For a future activation the client stays until the command is saved, and submits it again to a replica that restarts.

Time from the activation's tick until `dispatch` exits, at a period of 20 ms with 2 loops and data on tmpfs: 24 to 32 ms in
5 runs. Before a command triggered its own checkpoint, one run at a period of 32 ms took 0.78 s with a delay of 0.5 s.

With 200 loops at a period of 20 ms on 2 cores of a machine with a load average of about 50, `--all` took 0.30 to 0.70 s in
4 runs with a delay of 250 ms, and 0.55 to 0.95 s in 4 runs with 500 ms. The spread was not seen on tmpfs, so it is probably
`fsync`. The default became 250 ms.

## Order

Commands are now ordered by activation, which cannot be more than 60 s ahead and so cannot lock a loop. The sequence number
is checked only at submission, and counts only up to its command's activation time. Refusing large numbers instead would have
broken a scheduler that uses nanoseconds, and would not have repaired a stored one.

Filling a command's fallback with the previous values would have kept the state's size, but is wrong when the previous command
expires too. The state holds 4 commands instead, 228 bytes for the inverter instead of 57. Its cost per step was not measured.

## Parallel clients

200 processes, one per loop, pinned with all 6 nodes to 2 cores of the same machine:

| Client | Successes in each run |
|---|---|
| Retries a closed connection every 5 to 30 ms | 79, 70, 9, 135, 41 |
| Backs off exponentially, and signs a late command again with a later activation | 200, 198, 200, 200, 200 |

The two changes were not measured apart. The 2 failures were reported as not saved while replicas were only busy, so the
timeouts are now longer while a replica closes connections.

## Disk space

A recording budget above the free space filled the disk. The recorder now measures the free space before each write, and
deletes its oldest segments to keep twice the checkpoints' size and an eighth of the disk, at most 64 MiB. On file systems of
2 MiB, 10 of 10 commands survived a restart of all replicas, and one more was saved after another process had filled two of
them.
