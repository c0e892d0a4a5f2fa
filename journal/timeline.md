# A timeline that no clock step takes back

## Problem

Periods were `floor(CLOCK_REALTIME / period)` on every node, and no period may be decided or applied twice. So after a backward
step everything waited for the wall clock. Simulated with one loop:

| Case | Before | After |
|---|---|---|
| All clocks back by 37 s | 128 miss signals, then no device call for 36.7 s, with 750 kW held and exit status 0 | 0 of 22,500 periods missed |
| A leap second | 1 s without setpoints, 128 periods signalled | 0 of 3,000 missed |
| All clocks ahead by 2 s for 0.5 s | No device call for 1.7 s | At most 2 missed |
| The actuator ahead by 37 s during an outage | One period neither applied nor signalled | Every period signalled |

The checker saw none of the first two, because it excused everything while any offset was active.

## Options

1. **Keep wall-clock periods, and only signal misses by elapsed time.** The device would be safe, but control would still stop for
   the size of the step, and the signals would need period numbers that do not exist.
2. **Start a new epoch in the repeated periods.** Ballots, fences and the actuator's order all use the period alone. Every rule and
   its proof would change.
3. **Use `CLOCK_TAI`.** That covers leap seconds only, and only where the offset is configured on every host.
4. **The actuator absorbs its own steps and announces its shift.** This was the first design. On paper it fails the commonest fault:
   when only the actuator's clock steps back, the others add a shift that their clocks do not need, and every period is missed.
   That step cost nothing before.
5. **The actuator announces its time, and each follower derives its own shift.** Chosen. A step of any one clock is then local, and
   a step of all clocks needs no message at all.

Option 5 with one-way announcements has only lower bounds, so a follower could never come back down. A replica whose clock
drifts behind and is slewed back would stay periods ahead for good. A request with a token gives an upper bound too, and makes
delay and repetition harmless without any order among messages. It costs one datagram each way per follower, shard and 16 periods,
sent in the last Δ of a period. Its effect on latency was not measured separately.

Replicas could agree on the timeline among themselves. Then an actuator node written for wall-clock periods would be left behind
for good by one leap second. With the actuator as the owner, such a shard simply never shifts.

## Tolerances

If each node jumped whenever another was over half a period ahead, three clocks a third of a period apart would drive each
other on without end. Here a follower ends up less than 3/4 of a period ahead of the owner, and the owner moves only for 13/16.
`clocks_that_disagree_by_parts_of_a_period_do_not_drive_the_timeline_on` covers that, with a liar.

## What went wrong

- **A forward jump cost 67 periods and a new epoch.** The fence is on the monotonic clock, so a jump beyond the age of the
  processes fenced all four replicas. A replica that votes now keeps its fence's period.
- **The swarm found second votes in forgotten slots**, in 3 of 400 schedules with 4 restarts. In one, a fenced replica's clock stepped
  back before the actuator had answered, and took the fence with it. A backward move now voids the peers' confirmation. That left 2 of
  4,000: three restarted replicas confirmed each other's wall clocks while their first requests were lost. A new process now asks in each
  of its first 8 periods, and accepts only the answer meanwhile.
- **That only narrowed the last case,** and the swarm's scenario with 4 restarts passed because its cut from the actuator was taken out.
  The cut is back, and `timeline-restart-cut` cuts all four. Never starting without the actuator node would stop every shard whose actuator
  node keeps no timeline. Instead, a restarted replica vouches for its wall clock only once that is 2 s past its saved log. Such a shard
  therefore needs up to 2 s after a restart of 3 replicas. A marker on the disk would avoid that, but needs a way to remove it.
- **An actuator node that started an hour ahead moved the timeline by two.** This showed only in a trial on real daemons. To undo the
  delay of a request, a new owner added the replicas' shift to its own wall clock, but that shift was their reaction to its own
  announcement. The correction is now limited to 40 periods.
- **The first limits for the new swarm scenarios, 9 and 50 misses, were guesses.** A jump can land in a long ballot of 16 periods, and a
  replica that was ahead alone restarts itself, which beside a liar needs a new epoch. They now have the limits of the other scenarios with
  lost votes. The maxima over 5,000 schedules each were 31 and 107.

## Saved periods

The rule "2 s past the saved log" assumed a checkpoint file that is written every 250 ms. The flight recorder raised that
interval to up to 60 s, so a power loss with the clocks behind could repeat that many period numbers.
`no_period_repeats_after_all_nodes_are_killed_with_old_checkpoints_and_clocks_behind` shows it on daemons. A test cannot set their
wall clocks, so it starts them from checkpoints that are an hour ahead.

| Option | Result |
|---|---|
| A margin of `checkpoint_interval_ms` | Device nodes have the 2 s in their wire format. The replica could add the interval to its log period, but that would then be ahead of a correct clock, and fence every restart for as long |
| Reserve periods ahead on the disk | The same fence after every crash |
| Checkpoints every 500 ms | 56 GB a day for 200 inverters |
| Save the clock's period | One replica whose clock was ahead would not vote after its restart. A certified period has a correct signer |
| A file with only the certified periods, overwritten in place (chosen) | 4.1 KiB per write in `/proc/PID/task/TID/io` on ext4, so 0.7 GB a day. It was 8.1 KiB until the writer dropped the cached file first, which was presumably one folio. A rename would cost about 32 KiB |

Both files share one write request and its timeout of 1 s, and the next request follows a slow one at once. So the saved period
is at most 2 s old without an alarm. An entry is keyed by a loop's binding, because a period number of another period length
could move the timeline by decades.

## Not done

The shift is not saved. Nothing else depends on a disk, and the saved periods restore it except in the window that
`docs/promises.md` names. A shift also never shrinks, except by a forward step of the wall clocks.
