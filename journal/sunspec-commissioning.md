# SunSpec: commission the equipment, and let only `arm` enable or close

## The problem

The gateway inferred who had changed a register, and what lay behind an unreadable model. Over 50 patches
([bugs](bugs/README.md#the-sunspec-gateway)) left 12 known issues, because Modbus has no conditional write and names no author.
Running nodes against simulated equipment showed worse ones: a trip opened the DC contactor at 1,200 kW, a battery in
standby delivered 800 kW after two addresses were exchanged, and a periodic write of `WSetEna` undid 7 of 20 actions at the panel.

## Options

| Option | Why not |
|---|---|
| More inference | Each patch had caused the next bug |
| A stored flag that any anomaly clears | It needs an operator after each timeout. The equipment's enable flag and switch already are that flag |
| Close once after each trip | The gateway cannot see a disconnection at the panel while the switch is open |
| **Record the equipment, follow its registers, and give enabling and closing to one command** | Chosen. Mode 3 and a restart of the equipment now need an operator |

## The rules, and their lines

| Rule | Deleted | Added |
|---|---|---|
| Nodes use only `equipment.toml`, and compare model 1 | Run-time scans, gaps, saved addresses, the comparison of resolved host names | `records.rs`, `commissioning/{discovery,identities}.rs` |
| Only `arm` enables or closes | `position.rs`, `commands.rs`, lockouts, restart markers, `restart_timer` | `arm.rs`, `controls.rs` |
| Follow while the registers match; reducing power needs no operator | Adoption of scale factors, the reads before an opening, the watchdog task | The state machine in `loop_state.rs` |
| Prove the sign and the revert timer | | `commissioning/proof.rs` |

| Lines | d6454b4 | Now |
|---|---|---|
| The gateway that the nodes run, with the client of `arm` | 4,603 | 4,345 |
| `check-sunspec`, now with commissioning | 363 | 1,237 |
| Rust tests and the simulation | 2,443 | 2,473 |
| Python tests and servers | 2,694 | 1,676 |
| All | 10,103 | 9,731 |

The estimate of 400 new lines was wrong by far: the proof alone has that many. The gateway shrank, but the crate without its tests
grew from 4,966 to 5,582 lines. Deleting the sensor node's second connection and pipelining would save about 400 more,
and would let any silent model delay a trip by `timeout_ms`, so they stay.

## Decisions beyond the rules

- **The actuator node reads model 1 in every cycle,** as its last read. Once a second would let a bridge that keeps its
  connections pass 1 s of power to the wrong battery. The cycle has no more requests than before, since unchanged values are not written.
- **A safe value is not refreshed.** An expiry changes nothing there, so a site in standby writes only heartbeats. The proof
  therefore lets the timer expire first: some equipment might restart only a running timer. The exception is a disabled
  function whose expiry would copy `EnaRvrt` to its enable flag, and so undo the action at the panel.
- **Reversed power is the one latch.** At 0 kW no register shows it, and without the latch the site would ramp into it again
  every few seconds. The node saves it ([gateway-stored-reversal](bugs/gateway-stored-reversal.md)).
- **Commissioning enables, since it must measure,** through the same list of writes as `arm`, and disables again what it found
  disabled. It closes only with `--close`: `--yes` in a script must not close a contactor that a person has opened.
- **Reactive power that model 701 does not show is only a warning,** if the active power has been proven. The timer must
  still reset the register.
- **An identity is unknown if the serial number is empty or appears at another address.** This replaces the guesses about
  placeholders and energy counters. A confirmation is stored, so later checks pass.
- **A split read is repeated until its scale factors equal those of the previous read.** They end each model, so the two reads enclose the values.

## What failed

- At first no write was repeated after exception 5 or 11. A bridge that failed every second request then stopped the power.
  Only the writes of `arm` need that rule.
- A trip abandoned a read after 250 ms plus twice the time of model 1. On equipment with 2 connections and a model that takes
  450 ms, the reconnection was refused and the trip took over 1.5 s. The slowest recent response now sets that time, and a slow
  model 701 is not read while the opening waits.
- Seed 33 of the simulation showed that zeros for model 715 ended local control. Commissioning now records which models can be all zeros.
- The trial run of the controller tripped on an open contactor, so `--close` could never be reached.

## Writes that lag

With a lag of 1.4 s, a period of 200 ms and `limit = 600`, the power never reached its command. There were two causes.

- The gateway took a read-back for a clamp once no *setpoint* of the last 2 s explained it. But while it waits for a read-back it writes less than the setpoint, so the
  lag added to its own wait. It then lowered the write, took the arrival of the earlier one for the clamp's end, and returned to 0 kW. A clamp must now also differ from each *write* of the last 2 s.
- The lag counted as 0 until the read-back had changed 3 times, so the first ramp waited, and the controller reported a deferred command. Commissioning now measures the lag, and
  the nodes start from that. Starting from 2 s would need no stored value, but any equipment that clamps at 0 kW could then step by 500 kW.

## Tests

The simulated equipment checks every write of every test: none enables or closes outside `arm` and commissioning, and none
comes from a connection that has not been shown the commissioned identity, or has been shown local control. CI runs 24 seeds, and 400 further ones pass.
The tests of scans, lockouts and restart markers went with them. Their triggers, an action at the panel beside a lost write, a restart or an unreadable model, are
in `simulation/{arming,campaign}.rs`. Real-time tests whose assertions the simulation makes in virtual time were deleted too.
