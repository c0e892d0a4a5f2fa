# Retries, schedules and the audit log in an independent test

**Found by.** A test of the manual on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Two `dispatch --retry-until` waited for one site. Both were confirmed, and in 1 of 3 runs the older one stayed. A retry also started after a trip and its reset | Each attempt read a fresh state, and knew nothing of the wait | Ids start with the time of issue. A retry is refused if the state has changed during the wait and has a higher id |
| A killed `--fleet --sequence` command that was run again said `refused` for sites that had it | The outcome was that of the copy | Such a site is `unknown` |
| `오후 3:00` in a schedule became 03:00 | Letters outside ASCII separated the date's parts | The Chinese, Japanese and Korean words for AM and PM are read, and unknown words are refused |
| `dispatch --at 15:00`, then tomorrow's schedule: the schedule never took effect | Only started commands were marked as preceding it | Pending ones are marked too, until they start after the first row |
| `audit` showed one change twice after 2 replicas had missed it | They copied it from their peers, and logged it again when they ran it | Successive changes with one id are one |

**Rejected.** Comparing the ids of all receipts: an old random one made the newer of two retries fail. Refusing a retry after any change: of two waiting commands, the older would stay half the time. Ordering by `--sequence`'s default:
a reset and a schedule have none. Storing where a schedule's continued rows end: neither the frame nor the state has room. So the client refuses
that case, and the continued rows count as the new key's, which is a known issue.

**Tests.** `tests/deployment/{fleet,schedules,operator_keys}.rs`, the controller's `command/schedule.rs`, and the client's unit tests.
