# Tests that failed now and then

The project's own runs beside other load showed five.

| Test | Cause | Change |
|---|---|---|
| `a_site_survives_a_rolling_restart_and_a_host_replacement` | It read a metric once, right after an alarm. The alarm starts when one loop lacks a timely vote, and the metric counts a loop only at a later application. This is from the failing line and the code; the failure was not reproduced | It waits for the same value |
| `test_a_rust_device_gets_its_settings_and_reports_errors` | It ran `status` once for each queued output. When that took longer than the period of 50 ms, it never reached the outputs after the change. Adding 0.8 s to each `status` reproduced a timeout | It runs `status` only for the newest output, and now also checks the valve in its first wait |
| The deployment test of changed loop numbers | A node that should have refused to start ran for ever, and `run_command` had no timeout | Each command is killed after 180 s, which fails the test |
| `two_runs_share_a_machine` | Sleeping workers without real-time priority | None: [launcher-priority](launcher-priority.md) had removed the cause |
| Two tests in `isolation.rs` timed out | Inferred: they forked while an expected failure printed its backtrace, and the child inherited the held locks | Expected failures in that binary fail without the panic hook |

None of these changes the product.

## A trial run that panics, beside a backtrace

`known_issue_a_lock_that_the_trial_run_poisons_…` failed in 8 of 18 runs of its suite on a loaded host. A debugger showed its forked child waiting for the lock of the panic hook.
Three other tests panicked in the test process and held that lock while they printed a backtrace, and a fourth waited to replace the hook. They now unwind without the hook.

## Five tests beside injected stalls

A CI run on a loaded host showed the first two. The others come from 10 runs of each new test on real processes, beside other load and stalls of 5 to 80 ms.

| Test | Cause | Change |
|---|---|---|
| `check_counts_the_misses_of_reused_period_numbers_…` | The actuator node's first second had no block, so `export` sorted its segments by time. A pause at that node's start reproduced it in 2 of 16 runs | None: [evidence-53](bugs/evidence-53-check-far-behind-a-lost-timeline.md) fixed the product, and both recordings now export in order |
| `a_c_controller_runs_on_real_processes_…` | `run` found an idle core and chose busy polling at normal priority. Beside 60 busy processes that started later, it missed up to 150 of 150 deadlines, also at 80da62e | `polling = 'sleep'`, as in `tests/processes`: 5 and 8 misses beside that load |
| `real_processes_get_the_reading_of_each_period_…` | It had the same setting, but was not seen failing | The same |
| `preflight_does_not_count_a_table_of_3_s_…` | In 6 of 10 runs, the step timed out. Inferred from the code: its 3 s of processor time took over the 10 s that a caller waits | The table also ends after 5 to 6 s of elapsed time. Either end exceeds the former limits of 2 s and 4.1 s |
| `a_trip_is_not_repeated_after_later_commands_…` | In 2 of 10 runs, fewer than 2 replicas accepted the first attempt. The test's proxies block the repetition, so there was no trip to evict | It sets up again in that case. A trip that takes effect twice still fails it at once |

No assertion changed.

## A port that was in use in a new network namespace

`a_peer_whose_address_vanishes_costs_the_others_nothing` failed once with `EADDRINUSE`. `Network::open` binds and closes a socket to check that its port is free, and the other tests
start `ip` meanwhile. By the code, such a child keeps a copy of that socket until its `exec`. The tests now start no command while one of them opens a network.

## The deployment tests beside long stalls

Three CI runs in a row had each failed another test of `tests/deployment`. Two causes were rules of the fixture:

- `run_command` returns both output streams, and notices on standard error come and go. Five helpers parsed that text, each with its own filter, and two of them skipped any line that was not JSON.
  `export_lines_of_type` and `read_json_output` now parse only standard output, and every line must be valid.
- `contains("0 differ")` also matched `10 differ`. It now includes the preceding comma.

The suite then ran with 8 tests at once on 4 cores of a machine with a load average of 40 to 250. A real-time thread took each core for 20 to 150 ms at a time.

| Share taken | Runs | Failures |
|---|---|---|
| None, at b0f2f96 | 6 | 0 |
| 4% | 2 | 0 |
| 12% | 1 | 0 |
| 12%, and for a part of it real-time runs that overloaded the same cores | 1 | 7 of 238 |

Four of the seven were timeouts or unanswered requests during that overload, and in one `schedule load` refused to set the time without prompt answers. The causes of two are not known:

| Test | Failure |
|---|---|
| `an_incident_is_checked_across_its_changes` | Two missed deadlines 19 s apart became two parts, although `save-recording` had covered both. Perhaps the actuator node had saved nothing of one second |
| `sites_that_share_a_shard_are_controlled_judged_and_recorded_apart` | Loop 5 had periods without a record of its actuator node |

Two runs without added stalls also found failures that did not depend on timing: `restore` after the change that lets shards continue, `merge` without the id of a restore, and tests that expected former output.

## The suites beside eight compilers

The suites with real processes ran in turn at a load average of 100 to 400 on 32 cores, of which the hypervisor took a quarter.

| Test | Cause | Change |
|---|---|---|
| `a_trip_that_only_a_dead_actuator_node_has_applied_…` | The feedback had the trip, which only the node that the test had stopped could still hold. `kill` returns before SIGSTOP takes effect: the main thread takes the signal, and real-time workers go on until it gets a core. Inferred from the logs | `send_signal` waits until the process has stopped |
| `test_python_devices_close_the_loop_…` | Its four replicas polled on 12 cores at normal priority. CI gives that stage 13, also for the devices | `polling = 'sleep'`, as in the other tests |
| `each_loop_follows_its_rating_…` | Two replicas gave the awaited status while a third was still starting, so `apply` exited with 1 | It waits until each answers |
| `one_faulty_replica_costs_no_deadline_…` | Any `vote_flood` counted as heavy, so the workers had normal priority. They waited for cores, which the test's real-time stall monitor does not see | Up to 2,000 datagrams a second are a light flood, which leaves the workers their real-time priority |
| `the_default_run_works_unprivileged_…` | Its nodes have normal priority, and got too little of their two cores at a load of 270 | It no longer runs beside the test whose real-time workers spin. It still needs those cores |
| `a_node_locks_its_memory_…` | It compared `RssShmem` of two nodes, which includes the executable if that is on a tmpfs | It requires that each node's record rings are wholly resident |
| `a_retry_replaces_an_earlier_command_…` | The same delay of SIGSTOP. Inferred: a client that should have been stopped connected again, and the test took that for the next client's first attempt. That one so read the time of its request only when it resumed | `send_signal` |
| `nodes_with_a_full_log_pipe_…` | It expected the command in the log of replica0, but `dispatch` does not wait for a slow replica | All replicas share the pipe. Two must log the command, and all their stop |
| `a_replica_rejoins_once_its_lossy_links_…`, in virtual time | Not reproduced, also not with its step processes stopped for 10 ms to 7 s. It had self-repairs, so steps had failed in those real processes, the only part that depends on the host | The controllers of `rejoin_limits.rs` and `deadlines.rs` need no step process, and now have none |
| `a_command_that_all_replicas_lose_…` | The replicas took 1.2 s to start after its outage of 2 s. `dispatch` confirmed after outages of up to 3 s, and reported `unconfirmed` after 3.5 s, as documented | None. It needs a start within about 1 s |
| `the_report_of_100_000_loops_…` | An unoptimized client beside a load of 150 needed over the 11 s that it allows for the report. CI builds it optimized, and the whole test then took 3.7 s at that load | None |
| `random_procedures_…` | Not known. During a replacement, the second site's actuator node refused a connection, and its log was not kept. 159 further replacements and 11 runs of the test did not repeat that | A failed test now prints the log and the exit status of every node |

## Two tests that assumed no stall

Both failed in one whole run, in which the nodes' logs show delays of 0.3 to 1 s.

- `a_command_on_which_the_step_crashes…` gave a command 600 ms to be saved before its first step crashed. The replicas accepted it only 60 ms before its start, so the cause is probably that a new epoch dropped it. The delay is now 4 s.
- `a_double_fault_is_saved…` expected that the killed replica has no records from the page's start, although it allows that replica an earlier incident. It had saved one.
