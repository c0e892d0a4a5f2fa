# Tests outside tests/deployment failed when the host stalled

**Found by** a run of CI that failed on a virtual machine with steal time, and then by running each stage beside a real-time
process that occupies its cores for 20 to 80 ms about once a second, and now and then for up to 700 ms.

**How it showed.** 12 of the 88 tests of `examples/sunspec` and 3 of the 5 in `tests/processes/faults.rs` failed. Two tests of
`examples/python` took about 40 s, with waits that time out after 60 s.

**Cause.** The tests required deadlines that no node can meet while its core does not run: every period applied, a power without a
dip, a bounded rise between two writes, or the status "Healthy", which needs 10 s with at most one miss.

**Fix.**

- `tests/processes/host_stalls.rs` and `examples/sunspec/host_stalls.py` run a thread on each core, above the nodes' priority, and
  record its late wake-ups. A miss or a dip is accepted only just after such a stall, and the service must return. A node that
  blocks itself causes no such record. The checker's verdict and the upper limits of the power always apply.
- Waits for health read the nodes' states, the controlled loops and the alarms from `status --json`.
- A script of `tests/known_issues` that does not show its bug during a measured stall is skipped as inconclusive.
- The test of signed commands stops its nodes with SIGTERM instead of sleeping until they have written their records.
- The test of the fault `stall` runs alone, because its spinning real-time workers took the cores from other runs.
- The default run on 2 shared cores reported a truncated recording, from which its test read the recovery. It then reads the report.

**Rejected.** Accepting every miss that the checker attributes to `node_stall` would also accept a worker that blocks on a slow
disk, which these tests exist to find.

**Cost.** A stall of any core counts, so on a host that stalls all the time these tests check few deadlines and ramps. The
simulations check them in virtual time on every host. One test showed an inconsistent alarm: if one step of the dispatch ramp reaches
a command beyond the mapping's `limit`, the gateway raises `device_failed` in place of the condition `command deferred`.

A later run of CI failed `a_write_with_an_outdated_scale_factor_lasts_two_cycles` without any wrong write. By its code, a dip to 0 had
ended its wait early. It now changes the scale factor only at a write of power, and waits for that; its bounds are unchanged.

**SunSpec tests on overloaded cores.** With 12 deployments on 4 cores, 50 of 292 tests failed. The tests starved their own simulated equipment, whose
polls then took 300 ms: each of up to 27 concurrent cases ran its own `status` processes, and the gateway was built without optimization. The cases
now share each `status`, and the crate is optimized; 6 of 292 then failed (one run each, beside other load). 24 busy processes on those cores
failed none before the change. The rest still needs saturated cores, which the stall monitor does not count: polls beyond the age limit, dips without
an excuse, and once a setpoint of -0.1 kW, which the controller's correction of up to 10 kW can give for an outdated power reading.

The gateway's dips, ramps and trips are asserted without any excuse in virtual time, in `crates/sunspec/src/simulation`. Its seeded campaign covers
local control across tables, lockouts, unknown control, the delay of trips and of SIGTERM's safe values, scale factors, stale setpoints, and a second battery.

`test_each_fault_stops_only_…` also failed now and then with a write of 1 GW. It changed a scale factor at any time, and so could meet the open part of
[gateway-11](bugs/gateway-11-panel-actions-and-scale-factor.md). It now changes it just before a read, with the same limits. The change before a write has
`a_write_with_an_outdated_scale_factor_lasts_two_cycles` and its expected failure.
