# Bug notes

Each of these files records one bug: who found it, how it showed, its cause, the fix, its test and its cost.

## Stored state

- [state-1](state-1-reloaded-keys.md): Keys that a reload replaced never reached the checkpoint file
- [state-2](state-2-timeline-by-name.md): A change of shards, period or hosts lost the timeline
- [state-3](state-3-stalled-saved-time.md): A second power loss reused periods and later undid a trip
- [state-4](state-4-import-order.md): An import lost to an older state
- [state-5](state-5-remaining-replica.md): A replica that kept a moved loop overrode the import
- [state-6](state-6-retired-hosts.md): An import from retired hosts was deleted unused
- [state-7](state-7-undeleted-import.md): An import that could not be deleted was applied at every start
- [state-8](state-8-carry-over-nothing.md): `"nothing"` discarded states from after the change
- [state-9](state-9-backup-first.md): The former state was overwritten without a backup
- [state-10](state-10-clock-correction.md): The shift for a wrong clock was added to a right one
- [state-11](state-11-key-retirement.md): Replaced keys stayed valid on a timeline behind the clock
- [state-12](state-12-reload-validation.md): A reload took keys from an invalid or foreign file
- [state-13](state-13-hung-disk-reload.md): A reload beside a hung disk blocked the main thread
- [state-14](state-14-second-trip.md): A second trip was saved up to 96 periods late
- [state-15](state-15-only-copy.md): A large shard discarded the only copy of its state
- [state-16](state-16-lost-state-alarm.md): Lost state was reported as Healthy
- [state-17](state-17-unreadable-file.md): An I/O error or a read-only disk kept a replica down
- [state-18](state-18-start-without-fsync.md): A slow `fsync` delayed or blocked a start
- [state-19](state-19-transient-read-error.md): A transient read error ended a node for good
- [state-20](state-20-long-periods.md): At long periods a restart lost seconds of state
- [state-21](state-21-unknown-outage.md): A timed command ran too long after a reboot with clocks behind
- [state-22](state-22-actuator-periods.md): A restarted actuator node applied period numbers again
- [state-23](state-23-undone-renumbering.md): A device node refused the undo of a renumbering (partly open)
- [state-24](state-24-carry-over-commands.md): `"commands"` kept the controller's state
- [state-25](state-25-superseded-command.md): A superseded command blocked a narrower range
- [state-26](state-26-last-write.md): A failed write on SIGTERM was silent
- [state-27](state-27-failed-replace.md): A failed `replace` left a mismatched key
- [state-28](state-28-site-names.md): Site names were not validated
- [state-29](state-29-unlisted-import.md): An import directory that could not be listed was ignored
- [state-30](state-30-empty-disks-after-change.md): Replicas with empty disks could not use a state from before a change
- [state-31](state-31-discarded-state.md): A removed loop got a superseded command back
- [state-32](state-32-replace-link.md): `replace` detached a symbolic link and reset the mode
- [state-33](state-33-replaced-actuator-keeps-writing.md): The replacement of a host left the old actuator node running
- [state-34](state-34-undo-without-backup.md): A replica without a backup defeated an undo
- [state-35](state-35-imported-clock-error.md): One former replica's clock moved the timeline of all importers
- [state-36](state-36-discarded-command-returns.md): A move to former hosts brought back a discarded command
- [state-37](state-37-stale-shifts.md): Two saved shifts moved the timeline although all clocks were right
- [state-38](state-38-remaining-line.md): A new disk applied a remaining `carry_over` line
- [state-39](state-39-missed-periods.md): A restarted actuator node refused periods that it had only missed
- [state-40](state-40-added-loop-reported-lost.md): A new loop was reported to have lost its state
- [state-41](state-41-new-shard-on-wall-clock.md): A new shard started on the wall clock
- [state-42](state-42-merged-timelines.md): Merging shards with different timelines moved the expiry of commands
- [state-45](state-45-stop-without-threads.md): A stop without a free thread did not write `stopped_loops`

## Commands

- [command-1](command-1-outdated-sequence.md): An outdated sequence number ended a trip
- [command-2](command-2-large-sequences.md): Sequence numbers above the time in microseconds were never refused
- [command-3](command-3-held-back-commands.md): One command held back all later ones for 256 periods
- [command-4](command-4-late-repetitions.md): A repetition ended a newer trip, and a late trip was not repeated
- [command-5](command-5-replayed-refusals.md): A refused request could be put in force later
- [command-6](command-6-unsigned-requests.md): Seven addresses without a key blocked all commands
- [command-7](command-7-equal-activations.md): A correction for the same period lost at random
- [command-8](command-8-outdated-configuration.md): `--all` reached only the loops of an outdated configuration
- [command-9](command-9-false-late-answer.md): One false "late" gave a wrong report or a second execution
- [command-10](command-10-replaced-library.md): A replaced library file blocked every command
- [command-11](command-11-ended-trip-returns.md): An ended trip came back
- [command-12](command-12-pending-sequence-lost.md): A pending command with `--sequence` was lost in a rolling restart
- [command-13](command-13-status-shows-none.md): `status` showed no command while a trip was stored
- [command-14](command-14-full-output-and-busy-replicas.md): `dispatch` panicked on a full output, and `status` gave up on busy replicas
- [command-15](command-15-outage-drops-command.md): An outage at the activation discarded an accepted trip
- [command-16](command-16-restart-before-activation.md): Replicas that restarted just before the activation never got the command
- [command-17](command-17-longest-delay.md): `--delay-ms 60000` was refused with some periods
- [command-18](command-18-lost-responses.md): Lost responses made a command take effect twice
- [command-19](command-19-repetition-after-scheduled-trip.md): A repetition ended a scheduled trip
- [command-20](command-20-latching-entry.md): A scheduled trip kept an immediate one out of a full queue
- [command-21](command-21-new-numbering-dropped.md): A pending command of a new numbering was dropped
- [command-22](command-22-failed-site-delays-trip.md): A failed site delayed the trip of the others
- [command-23](command-23-status-2-after-sending.md): `dispatch` could exit with 2 after it had sent the command
- [command-24](command-24-future-timestamp.md): A timestamp from the future locked out all later ones (partly open)
- [command-25](command-25-covered-fallback.md): A fallback trip ended before it had been in force
- [command-26](command-26-stored-highest-sequence.md): An outdated sequence ended a trip after the upgrade
- [command-27](command-27-replaced-command-unsaved.md): A replaced command was reported as not saved
- [command-28](command-28-delayed-issue.md): A command that waited for the clocks ended a newer trip
- [command-29](command-29-backdated-issue.md): A delayed clock response backdated a command
- [command-30](command-30-outdated-counter.md): An outdated counter value ended a trip once the history was full
- [command-31](command-31-tentative-time.md): A command was dated by the clocks of replicas that had just booted
- [command-32](command-32-refusal-after-key-change.md): A command in force was reported as refused after a change of the operator's key
- [command-33](command-33-pending-after-key-change.md): A rolling restart lost pending commands after a change of the operator's key
- [command-34](command-34-status-without-library.md): `status` and `replace` exited with 2 on a host without the controller's library
- [command-35](command-35-speculative-abort.md): A crash on a value that was never decided dropped the command in it
- [command-36](command-36-evicted-trip-repeated.md): A trip took effect twice
- [command-37](command-37-table-drops-command.md): A command that first reached a table was dropped

## Agreement, the timeline and links

- [protocol-1](protocol-1-interface-hash.md): Device nodes and replicas with different configurations accepted each other
- [protocol-2](protocol-2-tentative-clock-answers.md): An established replica followed tentative clock answers
- [protocol-3](protocol-3-fresh-clock-answers.md): The clock answers of successive liars added up
- [protocol-4](protocol-4-replayed-requests.md): A replayed request took the turn of a real one
- [protocol-5](protocol-5-delayed-lie.md): A delayed lie and a later liar got a forged reading applied
- [protocol-6](protocol-6-stall-after-pause.md): A pause, a crash and a restart stalled a loop until an operator acted
- [protocol-7](protocol-7-unconfirmed-actuator.md): Three replicas never confirmed an actuator node whose clock was slightly behind
- [protocol-8](protocol-8-stall-after-outage.md): Three correct replicas stalled for as long as the outage had lasted
- [protocol-9](protocol-9-reused-address.md): A dead peer's address, reused by a live node, made that node unheard
- [protocol-10](protocol-10-own-address.md): A loopback or partial answer for a node's own name kept it down or cut off
- [protocol-11](protocol-11-unconnected-link.md): A link without an address accepted datagrams from any host
- [protocol-12](protocol-12-empty-vote-batches.md): Vote batches without statements displaced the actuator node's records
- [protocol-13](protocol-13-unexplained-states.md): A marked state and a lost command that had not been tested as a whole
- [protocol-14](protocol-14-late-application.md): An actuator worker that stalls before the device call applies late
- [protocol-15](protocol-15-device-clock-past-range.md): A device node that started with its clock past 2116 never recovered
- [protocol-16](protocol-16-two-frames.md): A restarted sensor node sent two frames for a period
- [protocol-17](protocol-17-python-actuator.md): The Python actuator node sent feedback after a crash, and SIGHUP ended it with the valve open
- [protocol-18](protocol-18-correct-clock-follows-wrong-pair.md): A replica that booted with a correct clock followed two with wrong ones
- [protocol-19](protocol-19-clocks-that-stood-still.md): Clocks that continued from their shutdown time stalled three replicas, or revived a command
- [protocol-20](protocol-20-starved-certificates.md): Three replicas of a large shard needed over 300 periods to resume
- [protocol-21](protocol-21-crash-loop-hides-deadlock.md): A replica that kept crashing kept the other three deadlocked
- [protocol-22](protocol-22-carried-step-never-runs.md): The step that a new epoch carries was scheduled as speculation
- [protocol-23](protocol-23-restart-beside-wrong-clocks.md): Two wrong clocks moved a replica that had restarted without a boot
- [protocol-24](protocol-24-swarm-without-fence-guard.md): The swarm violates agreement in `clock-async` 5370
- [protocol-25](protocol-25-missed-backward-move.md): A replica that missed a backward move of the timeline stalled three correct ones
- [protocol-29](protocol-29-saved-address-after-early-lookup.md): A slow start ignored the node's saved address
- [protocol-30](protocol-30-second-vote-after-lost-disks.md): A replica that lost its disk and its time could vote twice
- [protocol-31](protocol-31-tentative-pair-never-follows.md): Two replicas with one wrong clock adjusted to each other for good
- [protocol-32](protocol-32-two-shifts.md): Nodes kept two shifts that were almost Δ apart
- [protocol-33](protocol-33-single-witness-ends-timeline.md): A single false witness could stop a shard for good
- [protocol-34](protocol-34-stall-beside-two-proposers.md): A replica without a commit blocked an epoch that its two correct peers proposed

## The inverter and ride-through

- [trip-1](trip-1-sum-of-flags.md): A failed model hid the flags of another
- [trip-2](trip-2-slow-model.md): A slow battery model turned off the voltage trips
- [trip-3](trip-3-dead-grid.md): A dead grid tripped 1 s late
- [trip-4](trip-4-invalid-phase.md): One phase without a reading turned off the voltage trips
- [trip-5](trip-5-unobserved-excursion.md): An excursion that began during an outage tripped late or never
- [trip-6](trip-6-initial-state-replaces-trip.md): An initial state replaced the trip that the actuator node held
- [trip-7](trip-7-restored-stop-marker.md): A restored `stopped_loops` ruled out a later trip
- [trip-8](trip-8-latch-passes-power.md): The latch let full power pass beside a kept setpoint
- [gateway-test](gateway-test.md): A short alarm was lost in missed periods, a revert timer undid a panel action, and a replayed GOOSE message was taken
- [switch-test](switch-test.md): A narrower range ended a trip of latching values, a conversion cost 4 epochs, and a repeated `apply` failed after an upgrade
- [trip-9](trip-9-windup-behind-limit.md): The dispatch wound up behind a battery limit
- [trip-10](trip-10-ride-through-step.md): With ride-through, the power returned in a step
- [trip-11](trip-11-reconnection-50hz.md): At 50 Hz the site jumped to 1,690 kW on reconnection
- [trip-12](trip-12-slow-battery-source.md): A battery source below 10 Hz pulsed the power
- [trip-13](trip-13-false-trip.md): One step without feedback tripped the site for 300 s
- [trip-14](trip-14-single-miss-dip.md): A single miss dipped the power by 68 %, or ended a falling ramp
- [trip-15](trip-15-latch-blocks-trip.md): With `mode` in `ramped_setpoints`, the latch refused a trip
- [trip-16](trip-16-cleared-trip-returns.md): A cleared trip returned after a crash of the replicas
- [trip-17](trip-17-cleared-trip-in-standby.md): In standby, a cleared trip returned
- [trip-18](trip-18-reset-during-trip.md): A latch reset was ignored during a trip
- [trip-19](trip-19-fractional-mode.md): `mode=0.5` ran the site
- [trip-20](trip-20-stale-readings.md): The site acted on readings older than 100 ms
- [trip-21](trip-21-stepwise-safe-setpoints.md): Ride-through stopped a stepwise `write_safe_setpoints`
- [trip-22](trip-22-windup-behind-clamp.md): A command above `limit` turned the droop off
- [trip-23](trip-23-refused-change-trips.md): A refused or undone change tripped the site
- [trip-24](trip-24-command-at-limit.md): A command equal to `limit` was reported as deferred
- [trip-25](trip-25-latched-zero-limit.md): The latch blocked a trip to a limit of 0%
- [trip-26](trip-26-restart-ends-held-trip.md): A restart of the actuator node ended a user's trip
- [trip-27](trip-27-stepwise-safe-setpoints-on-sigterm.md): SIGTERM left 1,900 of 2,000 kW
- [trip-28](trip-28-deferral-after-one-step.md): A command beyond `limit` was not reported as deferred
- [trip-29](trip-29-unsaved-second-trip.md): A crash ended a loop's second trip, and two crashes ended any
- [trip-30](trip-30-steps-after-a-long-ramp.md): A stop omitted the safe steps that follow a long ramp
- [trip-31](trip-31-latch-blocks-higher-mode.md): The latch blocked a declared trip between a kept mode and the safe one
- [trip-32](trip-32-restarted-delay.md): A trip did not clear under overload, and `status` gave no reason
- [trip-33](trip-33-unreported-actuator-disk.md): An actuator node that could not write `periods` was Healthy
- [trip-34](trip-34-outdated-mirror.md): A cleared trip returned from an outdated output mirror or file
- [trip-35](trip-35-expired-command-hides-history.md): A trip was forgotten if the last command had expired
- [trip-36](trip-36-former-host-stop-marker.md): A former host's `stopped_loops` ruled out a later trip

## The SunSpec gateway

- [gateway-1](gateway-1-lagging-models.md): A disconnection at the panel was undone if the models lagged
- [gateway-2](gateway-2-earlier-command.md): A command from before a lockout released it
- [gateway-3](gateway-3-state-per-loop.md): Local control and the switch's position belonged to a table
- [gateway-4](gateway-4-unknown-control.md): An absent or unreadable model counted as remote control
- [gateway-5](gateway-5-model-timeout.md): One model's timeout blocked trips and safe values
- [gateway-6](gateway-6-repeated-model.md): A second battery in one unit was ignored
- [gateway-7](gateway-7-zeroed-scale-factor.md): A response of zeros multiplied a safe value
- [gateway-8](gateway-8-negative-power-limit.md): A negative power limit gave 100%
- [gateway-9](gateway-9-refused-setpoints.md): Refused setpoints ended in a step
- [gateway-10](gateway-10-reloaded-keys.md): The lockout trusted revoked keys
- [gateway-11](gateway-11-panel-actions-and-scale-factor.md): A changed scale factor, a disabled function, and a disconnection during a trip
- [gateway-12](gateway-12-frozen-heartbeat.md): Frozen battery readings stayed valid
- [gateway-13](gateway-13-sigterm-on-slow-equipment.md): SIGTERM left slow equipment at full power
- [gateway-14](gateway-14-stale-setpoint.md): A setpoint from before a pause was written
- [gateway-15](gateway-15-implausible-responses.md): Implausible responses were not discarded whole
- [gateway-16](gateway-16-trip-during-precharge.md): A trip during the precharge locked out
- [gateway-17](gateway-17-check-sunspec.md): `check-sunspec` passed equipment on which the nodes cannot run
- [gateway-18](gateway-18-held-trip.md): The gateway replaced a held trip with the declared safe value
- [gateway-discarded-alarms](gateway-discarded-alarms.md): A discarded response took its alarms with it
- [gateway-stored-reversal](gateway-stored-reversal.md): A restart of the actuator node forgot reversed power
- [gateway-19](gateway-19-late-write-cycle.md): The feedback stayed valid while a write cycle waited
- [gateway-20](gateway-20-slow-write-cycle.md): The revert timer expired in every write cycle
- [gateway-21](gateway-21-idle-connection.md): SIGTERM on a closed connection wrote no safe value
- [gateway-22](gateway-22-revived-heartbeat.md): A discarded response revived a frozen heartbeat
- [gateway-23](gateway-23-lagging-switch.md): A lagging switch locked out on the gateway's own disconnection
- [gateway-24](gateway-24-inverter-state.md): `802.SetInvState` had no lockout
- [gateway-25](gateway-25-no-command-fields.md): No command could release the lockout of a controller without command fields
- [gateway-26](gateway-26-slow-trips.md): `check-sunspec` missed trips that take over 30 s
- [gateway-27](gateway-27-dips-at-long-periods.md): The power dipped to 0 on a loaded host
- [gateway-28](gateway-28-lowered-clamp.md): A clamp that was lowered twice ended in a step
- [gateway-29](gateway-29-disabled-function-after-restart.md): A restart enabled a function that was disabled at the panel
- [gateway-30](gateway-30-refused-connections.md): A silent battery delayed a trip by seconds on equipment with 2 connections
- [gateway-31](gateway-31-unanswered-list-check.md): The check of the list of models stopped the power once a minute
- [gateway-32](gateway-32-slow-table.md): A table with a long interval turned each trip into a lockout
- [gateway-33](gateway-33-models-behind-unreadable-one.md): A restarted sensor node missed a battery alarm
- [gateway-34](gateway-34-preempted-status-read.md): One late response made the gateway's own trip a lockout
- [gateway-35](gateway-35-restart-before-write.md): A restart of the equipment just before a write lost a power limit
- [gateway-36](gateway-36-late-read-of-another-table.md): One late read of another table made a trip a lockout
- [gateway-37](gateway-37-closed-oldest-connection.md): The sensor node's second connection displaced the actuator node
- [gateway-38](gateway-38-lost-opening-response.md): A lost response to the opening write was a lockout
- [gateway-39](gateway-39-late-battery-behind-refused-model.md): A late battery behind a refused model was never found
- [gateway-40](gateway-40-preempted-other-table.md): A trip of an unreachable battery stopped the writes to the inverter
- [gateway-41](gateway-41-disabled-limit-during-trip.md): A node that restarted during a trip enabled a disabled power limit
- [gateway-42](gateway-42-refused-battery.md): A refused battery model counted as remote control
- [gateway-43](gateway-43-marker-replaced-revert-value.md): The restart marker replaced a commissioned revert value
- [gateway-44](gateway-44-sigterm-skips-opening.md): SIGTERM could skip the opening write
- [gateway-45](gateway-45-slow-table-delays-opening.md): A trip waited a whole interval of the table with the switch
- [gateway-46](gateway-46-battery-directly-behind-refused-model.md): A battery directly behind a refused model was missed
- [gateway-47](gateway-47-refused-data-blocks-trip.md): A refused read blocked a trip
- [gateway-48](gateway-48-list-check-interrupts-power.md): The check of the list of models interrupted the power
- [gateway-49](gateway-49-slow-table-stops-power.md): One failed read of a slow table stopped the power
- [gateway-50](gateway-50-own-disconnection-locks-out.md): The gateway's own disconnection locked out
- [gateway-51](gateway-51-restart-during-preparation.md): A node that restarts while it prepares a function takes it as disabled at the panel
- [gateway-52](gateway-52-limit-during-restart.md): A power limit that was dispatched during a restart of the equipment stayed disabled
- [gateway-53](gateway-53-bridge-timeout-repeats-closing.md): A reconnecting write was repeated after a bridge's timeout
- [gateway-54](gateway-54-unanswered-opening-outlives-request.md): An opening write that never arrived hid a later disconnection at the panel
- [gateway-55](gateway-55-lowered-revert-time.md): A lowered revert time does not shorten a running timer
- [gateway-56](gateway-56-unreadable-model-keeps-opening-write.md): Beside an unreadable model, a lost opening write hides a later disconnection at the panel

## Users' controllers

- [step-1](step-1-warm-up-period.md): The warm-up used a period of 2 ms
- [step-2](step-2-loop-numbers.md): Trial steps decided whether a controller uses `loop_id`
- [step-3](step-3-handled-allocation-failure.md): A leak reached the results of other loops
- [step-4](step-4-cached-query-failure.md): A failed query was cached for good
- [step-5](step-5-partial-fingerprint.md): A trial run that was cut short gave a fingerprint
- [step-6](step-6-small-overrun.md): A write just past the state reached other loops
- [step-7](step-7-repeated-abort.md): Timeouts on two replicas stalled a loop for good
- [step-8](step-8-implausible-trial-readings.md): The trial run passed implausible readings
- [step-9](step-9-trial-delays-rejoin.md): Every start and command waited for the trial run
- [step-10](step-10-alarm-for-discarded-candidate.md): A discarded candidate raised `step_failed`
- [step-11](step-11-check-in-new-process.md): `check-controller` passed a pointer in the state and a global that is written once
- [step-12](step-12-short-condition.md): A short condition raised no alarm
- [step-13](step-13-blocking-query.md): A blocking `write_safe_setpoints` made other loops miss
- [step-14](step-14-many-blocked-steps.md): Dozens of blocked steps timed out one after the other
- [step-15](step-15-loader-rules.md): The loader refused exact functions and accepted host-dependent code
- [step-16](step-16-check-beyond-the-step.md): `check-controller` ignored what happens outside a step
- [step-17](step-17-recurring-condition.md): A condition that returned within 30 s was not logged
- [step-18](step-18-static-cpp-runtime.md): The loader refused a library with a static C++ runtime
- [step-19](step-19-unconfirmed-fingerprint.md): A guarded rolling restart stopped three replicas
- [step-20](step-20-finite-double-as-nan.md): `check-controller` took a finite sum for NaN
- [step-21](step-21-fingerprint-and-file-limit.md): A fingerprint depended on `ulimit -n`
- [step-22](step-22-unexecuted-step.md): A step that never ran counted as finished
- [step-23](step-23-poisoned-lock.md): One panic failed every loop of its process for good
- [step-24](step-24-carried-timeout.md): A carried step that timed out on two replicas stalled a loop for good
- [step-25](step-25-repeat-beside-suspended-step.md): A stalled step was not repeated beside a suspended one
- [step-26](step-26-poisoned-warm-up.md): A panic in the warm-up failed every step for good
- [step-27](step-27-fork-per-panic.md): A loop that kept panicking makes the other loops miss (open)

## Recordings, status and alerts

- [evidence-1](evidence-1-request-clock.md): `save-recording` confirmed without saving
- [evidence-2](evidence-2-failed-sync.md): A recording was confirmed after a failed `fdatasync`
- [evidence-3](evidence-3-raised-budget.md): Raising the budget destroyed the waiting trip
- [evidence-4](evidence-4-deletion-in-vain.md): A request deleted incidents and then failed
- [evidence-5](evidence-5-incident-age.md): A wrong date or a read error let a minor incident delete a trip
- [evidence-6](evidence-6-healthy-with-misses.md): `status` said Healthy while most deadlines were missed
- [evidence-7](evidence-7-silenced-alerts.md): One replica's metrics silenced the alerts of all nodes
- [evidence-8](evidence-8-incident-extent.md): `check` said that every deadline was met about an outage
- [evidence-9](evidence-9-segment-times.md): A wrong wall clock gave false violations, or hid a trip
- [evidence-10](evidence-10-safe-to-stop.md): `--safe-to-stop` approved a stop that took the site to standby
- [evidence-11](evidence-11-accusation.md): `check` accused a correct replica
- [evidence-12](evidence-12-successive-faults.md): `check` reported successive faulty replicas as violations
- [evidence-13](evidence-13-misread-traces.md): Six kinds of trace were misread
- [evidence-14](evidence-14-long-recordings.md): A continuous recording that spans 7 days was unreadable
- [evidence-15](evidence-15-notices-thread.md): One failed thread start ended the notices
- [evidence-16](evidence-16-preflight-loss.md): `preflight` passed at 50% loss
- [evidence-17](evidence-17-small-faults.md): Four small faults of the recording tools
- [evidence-18](evidence-18-alarm-at-start.md): A trip after a power loss saved no incident
- [evidence-19](evidence-19-changed-settings.md): `check` judged an incident by outdated settings
- [evidence-20](evidence-20-second-trip.md): `check` named only the first of overlapping trips
- [evidence-21](evidence-21-state-in-incident.md): At long periods an incident held no state
- [evidence-22](evidence-22-start-with-wrong-clock.md): A start with a wrong clock gave false violations
- [evidence-23](evidence-23-request-blocks-trip.md): A request that filled the budget kept the next trip from being saved
- [evidence-24](evidence-24-trip-under-latch-is-no-incident.md): A trip under the latch was saved only as a miss
- [evidence-25](evidence-25-continuous-request.md): `save-recording` confirmed a continuous recording that could not be written
- [evidence-26](evidence-26-cold-start-outage.md): `check` hid the outage after a restart of all nodes
- [evidence-27](evidence-27-restarted-actuator.md): A restarted actuator node hid what the replicas had saved before
- [evidence-28](evidence-28-unreported-corruption.md): A corrupt segment dropped its incident, and `check` exited with 0
- [evidence-29](evidence-29-latch-before-incident.md): `check` blamed latched misses on a stall
- [evidence-30](evidence-30-later-trips.md): `check` named only the first of trips that were seconds apart
- [evidence-31](evidence-31-first-recorded-state.md): At a period of 1 s, `replay` re-executed no step of a trip
- [evidence-32](evidence-32-many-successive-faults.md): `check` reported 10 successive faulty replicas as violations
- [evidence-33](evidence-33-start-incident.md): A plain start at a long period saved a major incident
- [evidence-34](evidence-34-lossy-link.md): `--safe-to-stop` approved a stop beside a lossy link
- [evidence-35](evidence-35-preflight-idle-step.md): `preflight` timed only steps without a command
- [evidence-36](evidence-36-replace-check.md): The manual's script check passed beside a revoked key
- [evidence-37](evidence-37-reused-periods-alert.md): `periods_reused` raised no alert
- [evidence-38](evidence-38-more-misread-traces.md): Four more kinds of trace were misread
- [evidence-39](evidence-39-gap-from-a-slow-disk.md): `save-recording` confirmed a recording with a gap from a slow disk
- [evidence-40](evidence-40-outage-before-a-clock-correction.md): `check` hid an outage that ended with a correction of the clock
- [evidence-41](evidence-41-preflight-burst-loss.md): `preflight` passed a link that was down 40% of the time
- [evidence-42](evidence-42-preflight-periodic-step.md): `preflight` passed a step that is too slow in every 100th period
- [evidence-43](evidence-43-check-after-a-new-timeline.md): `check` reported false violations and no misses after a new timeline
- [evidence-44](evidence-44-outage-at-a-start.md): A long outage at a start saved no incident
- [evidence-45](evidence-45-actuator-restart-loop.md): `status` said Healthy while an actuator node crashed every 4 s
- [evidence-46](evidence-46-age-of-earlier-incidents.md): After an upgrade, a minor incident deleted a recent trip
- [evidence-47](evidence-47-unreadable-lead-segment.md): An unreadable segment kept a later trip from being saved
- [evidence-50](evidence-50-separated-unit-prefix.md): The column `time_m_sec` was read as seconds
- [evidence-51](evidence-51-preflight-constant-probe-rate.md): `preflight` passed late probes, and failed links without a fault
- [evidence-52](evidence-52-restart-loop-after-a-clock-step.md): Restarts that were hours apart counted as a restart loop
- [evidence-53](evidence-53-check-far-behind-a-lost-timeline.md): `check` miscounted the misses of a timeline that began before the recording
- [evidence-54](evidence-54-preflight-table-and-last-step.md): `preflight` failed a table of 3 s, and dropped a slow last step
- [evidence-55](evidence-55-check-omits-a-former-timeline.md): `check` omits the former timeline of a continuous recording
- [evidence-60](evidence-60-stop-duration.md): A stop on a hung disk took 15 s, and the manual named only 5 s

## Deadlines

- [deadline-1](deadline-1-worker-livelock.md): Two real-time workers on one core livelocked
- [deadline-2](deadline-2-stalled-sleeper.md): A worker that stalled in its sleep cost most deadlines
- [deadline-3](deadline-3-catch-up-congestion.md): One replica's catch-up made every loop miss on slow links
- [deadline-4](deadline-4-serial-slow-steps.md): Steps that turned slow together ran on one worker
- [deadline-5](deadline-5-discarded-candidates.md): Discarded candidates kept their workers
- [deadline-6](deadline-6-no-finished-worker.md): No worker took a slow candidate while every shard was contested
- [deadline-7](deadline-7-occasional-slow-step.md): A step that was slow only sometimes had no candidates
- [deadline-8](deadline-8-clock-error-of-the-start.md): A replica kept the clock error of its start
- [deadline-9](deadline-9-stalled-lock-holder.md): One stalled worker stopped a shard
- [deadline-10](deadline-10-many-sites-rejoin.md): A replica of 200 sites could take over 50 periods to rejoin
- [deadline-11](deadline-11-flood-beside-liar.md): A flooding replica costs deadlines in the loops of another liar
- [deadline-12](deadline-12-checker-allowances.md): The checker excused misses that the product caused
- [deadline-13](deadline-13-oversized-shards.md): Nodes accepted shards that miss deadlines beside one liar
- [deadline-14](deadline-14-preflight-speed.md): `preflight` passed hosts that cannot hold the period
- [deadline-15](deadline-15-unsynchronized-copies.md): A replica never rejoined after its lossy links were repaired
- [deadline-16](deadline-16-stale-waiting-step.md): A finished step still counted as waiting
- [deadline-17](deadline-17-repeated-abort-excuse.md): The checker excused an endless stall after an aborted step

## Bugs of cd37a280, and of their fixes

- [bridge-1](bridge-1-trip-waits-for-bridge.md): A trip waited for a request that a bridge had dropped
- [bridge-2](bridge-2-response-of-ones.md): One response of 0xFFFF stopped a site until `arm`
- [bridge-3](bridge-3-commissioning-before-closing.md): `--commission --close` refused equipment for being open
- [bridge-4](bridge-4-disconnection-erases-record.md): A disconnection during commissioning erased the earlier record
- [bridge-5](bridge-5-arm-without-voltage.md): `arm` was refused forever for an inverter without its battery
- [bridge-6](bridge-6-replaced-schedule.md): An IEC 104 setpoint prolonged a schedule that had been replaced
- [bridge-7](bridge-7-late-frequency-trip.md): The frequency's filter delayed a trip at 60.5 Hz
- [bridge-8](bridge-8-disconnection-proves-timer.md): A disconnection proved a revert timer that did nothing
- [bridge-9](bridge-9-record-blocks-revocation.md): A missing record blocked a key's revocation
- [bridge-10](bridge-10-short-outage-ramp.md): An outage of 0.7 s restarted the ramp
- [bridge-11](bridge-11-wide-serial-number.md): A serial number with one character per register was empty
- [changes-1](changes-1-revocation-as-repetition.md): `key revoke` and `apply` left the key valid
- [changes-2](changes-2-outdated-file-trips-other-loop.md): An outdated file made `trip` stop another loop
- [changes-3](changes-3-restart-into-invalid-file.md): A library or a core that the hosts lacked stopped all nodes for good
- [changes-4](changes-4-trip-during-staged-restart.md): A site refused `trip` while another had taken a deferred change
- [changes-5](changes-5-higher-generation.md): A higher generation replaced another workstation's change
- [changes-6](changes-6-overtaken-apply.md): An `apply` set unsigned or outdated parameters
- [changes-7](changes-7-replacement-beside-full-disk.md): A replacement started beside a full disk
- [changes-8](changes-8-returning-actuator-node.md): A tripped site's actuator node returned without a trip
- [changes-9](changes-9-deferred-change-destroys-commands.md): A deferred change that never ran destroyed commands
- [changes-10](changes-10-deferred-parameters.md): Deferred parameters never took effect
- [changes-11](changes-11-reload-activates-deferred-change.md): SIGHUP activated a deferred change
- [changes-12](changes-12-reload-stores-invalid-file.md): A refused reload stored the invalid file
- [changes-13](changes-13-repeated-apply-skips-device-node.md): Repeating `apply` disabled the check for device nodes that lack the file
- [changes-14](changes-14-edited-address.md): An edited address cut off a running node
- [changes-15](changes-15-healthy-with-three-members.md): `status` was Healthy while a shard had 3 members
- [changes-16](changes-16-closed-output.md): `apply` exited with 2 after its change if its output was closed
- [changes-17](changes-17-deferred-site-removal.md): After a deferred removal of a site, its nodes never stopped
- [channel-1](channel-1-audit-with-earlier-file.md): `audit` with an earlier file omitted later loops
- [channel-2](channel-2-liar-of-earlier-generation.md): A liar that claimed an earlier generation stalled `apply`
- [channel-3](channel-3-idle-shards-cut-off-busy-one.md): Idle shards cut off the reading of a busy one
- [channel-4](channel-4-stop-beside-deferred-change.md): `--safe-to-stop` ignored a deferred change
- [channel-5](channel-5-liar-duplicates-audit-entries.md): A liar made `audit` list commands twice
- [checker-accepts-unknown-state-in-refusal](checker-accepts-unknown-state-in-refusal.md): The checker accepted the unknown-state setpoints from a refusing new process
- [commands-1](commands-1-schedule-load-ends-command.md): `schedule load` ended a command that was confirmed while it ran
- [commands-2](commands-2-reused-trip-id.md): A dispatch key suppressed a trip by reusing its id
- [commands-4](commands-4-same-start-across-epochs.md): Of two commands with one start, the earlier stayed in force
- [commands-5](commands-5-older-retry-replaces-command.md): An older retry replaced a later command
- [commands-6](commands-6-trip-refused-during-edit.md): `trip` was refused during an edit
- [commands-7](commands-7-replaced-command-returns.md): A command that a schedule had replaced came back
- [commands-9](commands-9-liar-blocks-set-time.md): One liar blocked `set-time` and falsified `schedule show`
- [commands-10](commands-10-audit-shows-other-values.md): A key's holder made `audit` show other values than those in force
- [commands-11](commands-11-liar-hides-audit-entry.md): One liar removed an effective command from `audit`
- [commands-12](commands-12-refused-command-replayed.md): A refused command took effect
- [commands-13](commands-13-trip-not-repeated.md): A trip was not repeated
- [commands-15](commands-15-command-applied-twice.md): One command reached the equipment twice
- [commands-16](commands-16-distant-start-truncated.md): A distant start was stored too early at short periods
- [commands-17](commands-17-rows-starve-time-offers.md): A schedule's rows kept a loop from learning the time
- [commands-18](commands-18-time-correction-blocks-trips.md): A correction of the time left a loop that accepted no trip
- [commands-19](commands-19-former-rows-out-of-range.md): A valid schedule was refused after a lower rating
- [commands-20](commands-20-audit-range-empty.md): `audit --from 08:00 --to 18:00` at noon was empty
- [commands-21](commands-21-audit-loses-scheduled-result.md): `audit` lost the result of a scheduled command
- [commands-22](commands-22-revoked-command-returns.md): A revoked key's covered command came in force
- [commands-24](commands-24-fleet-command-without-room.md): An immediate fleet command was refused for lack of room
- [commands-lead-dispatch-key-sets-time](commands-lead-dispatch-key-sets-time.md): A key that may only dispatch could give a loop any time
- [core-1](core-1-abandoned-timeline.md): A certificate of an abandoned timeline undid a later trip
- [core-2](core-2-slewed-clock.md): An actuator node applied setpoints late while its clock was slewed
- [core-3](core-3-liar-sustains-overload.md): After one short pause, a liar made every loop of a shard miss every deadline
- [core-4](core-4-liar-claims-later-time.md): A liar that claimed a later time kept a restarted replica from voting
- [core-5](core-5-last-to-lose-power.md): The replica that lost power last stayed out for 1,300 periods
- [core-6](core-6-lagging-timeline.md): Three correct replicas never resumed if one was behind in time
- [core-8](core-8-delayed-frames.md): Frames that were 8 s old reached the step with age 0
- [default-program-after-restart](default-program-after-restart.md): Loops with default parameters stalled after a restart into a file with others
- [devices-1](devices-1-implausible-frame.md): One implausible reading of the first sensor node stopped the loop
- [devices-2](devices-2-declared-trip-not-saved.md): A declared trip was saved only if a recording setting named it
- [devices-3](devices-3-unfit-partner.md): `--safe-to-stop` approved a device node whose partner could not do the job
- [devices-4](devices-4-lie-to-one-actuator.md): A replica that lied to one actuator node of a pair was voting
- [devices-5](devices-5-alarms-without-alerts.md): `late_output` and a clamped command raised no alert
- [devices-6](devices-6-healthy-network-blamed.md): `network_failed` blamed the healthy network
- [devices-7](devices-7-silent-start.md): At long periods, each restart of an actuator node gave the equipment a trip
- [devices-8](devices-8-one-of-two-names.md): A node did not start if one of its two names did not resolve
- [devices-9](devices-9-first-interruption-of-pair.md): One interruption of a pair counted as recurring
- [edits-1](edits-1-rollback-refused.md): A rollback to a configured controller with a slow initial state was refused
- [edits-2](edits-2-deferred-edit-replaces-set.md): An earlier, deferred edit replaced a later `set`
- [edits-3](edits-3-set-during-deferred-conversion.md): edits-3: a `set` during a deferred conversion was not checked against it
- [edits-4](edits-4-omitted-warning-about-set.md): edits-4: an offline change to a controller without parameters did not mention the values of `set`
- [edits-5](edits-5-offline-conversion-drops-set.md): edits-5: `--keep commands` dropped the `set` of a loop with a deployed controller
- [edits-6](edits-6-removed-loop-returns-untripped.md): A loop that its actuator node had removed returned with its command
- [edits-7](edits-7-revoked-key-without-lineage.md): `apply` revived a revoked key in generation 0, and in one that 0.5.0 had signed
- [edits-8](edits-8-rename-after-deferred-removal.md): `--rename` was dropped after a deferred removal
- [edits-10](edits-10-status-uses-edited-library.md): `status` and `backup` used a library that awaited `apply`
- [edits-11](edits-11-dropped-default-parameter.md): edits-11: a controller without a parameter that the file had stated at its default failed every step
- [empty-node-takes-stale-trip](empty-node-takes-stale-trip.md): A node with an empty disk took the ended trip of its refusing partner
- [evidence-1](evidence-1-starved-shards.md): An overloaded actuator node never called the devices of its last shards
- [evidence-2](evidence-2-run-overwrites-checkpoints.md): `run --output-directory .` overwrote a deployment's checkpoints
- [evidence-3](evidence-3-time-offer-called-forged.md): The checker called a time offer a forged command
- [evidence-4](evidence-4-export-of-pairs.md): With pairs of device nodes, `export` dropped votes and decided frames
- [evidence-6](evidence-6-drawn-misses.md): `report.html` hid misses, and drew false ones
- [evidence-7](evidence-7-damaged-chunk-size.md): One flipped bit made `check` pass a corrupt recording as a truncated one
- [evidence-8](evidence-8-replay-time-misses-downtime.md): `replay --time` explained an applied period beside misses
- [evidence-9](evidence-9-pause-counted-as-recovery.md): A miss after an actuator node's pause was reported as a violation of promise 5
- [evidence-10](evidence-10-nine-missing-samples.md): A CSV trace failed its sensor for 9 missing samples
- [field-1](field-1-ambiguous-schedule-cells.md): Schedule cells with two readings were loaded
- [field-2](field-2-commissioning-current-limit.md): Commissioning drew 93 A from a battery whose limits were 0 A
- [field-3](field-3-commissioning-alarm.md): Commissioning ignored an alarm that started during its proof
- [field-4](field-4-bytes-after-nul.md): Bytes after the NUL of a serial number made it other equipment
- [field-6](field-6-rollback-of-older-change.md): `rollback` undid an older derating
- [field-7](field-7-function-code-6.md): No trip opened a battery that needs function code 6
- [field-8](field-8-stated-default-ignored.md): `apply` ignored an edit to the default value
- [field-11](field-11-concurrent-commissioning.md): Two commissioning commands lost one's record
- [field-12](field-12-interrupted-commissioning.md): Interrupting a second commissioning erased the valid record
- [field-14](field-14-former-rate-refused.md): A lower rate made the earlier fast history inaccessible
- [field-15](field-15-backup-on-mount-point.md): `backup` failed on an empty mount point
- [fleet-1](fleet-1-false-rollback.md): A failed staged `deploy` reported a rollback that it had not made
- [fleet-2](fleet-2-skipped-stages.md): After a link outage, `deploy` switched the whole fleet at once
- [fleet-3](fleet-3-schedule-read-per-site.md): `schedule load --fleet` read its file once per site
- [fleet-4](fleet-4-unchanged-set-withdraws-nothing.md): An older `set` overrode the confirmed one that withdrew it
- [fleet-5](fleet-5-late-retry-replaces-later-start.md): A late retry replaced a command with a later start
- [fleet-6](fleet-6-export-of-other-loop.md): An export had another loop's measurements
- [fleet-8](fleet-8-slow-link-responses.md): Large responses always timed out on a slow link
- [fleet-9](fleet-9-unrelated-request-cancels-retry.md): A `set`, a `set-time` or a renewal cancelled a waiting retry
- [fleet-10](fleet-10-budget-deleted-slow-samples.md): A full budget deleted samples at 1 Hz beside fast ones
- [fleet-11](fleet-11-removed-loops-not-copied.md): An incoming member did not copy removed loops
- [fleet-12](fleet-12-history-never-repaired.md): Successive single faults lost rows of the history
- [fleet-13](fleet-13-shifted-range.md): `--to T --last D` exported another range
- [fleet-14](fleet-14-added-channel-stale.md): An added fast channel made earlier rows stale
- [fleet-15](fleet-15-false-first-gap.md): `--interval-s` started with a false gap
- [fleet-16](fleet-16-formula-cell.md): A part of a name became a formula cell
- [fleet-18](fleet-18-fleet-change-omits-warnings.md): `set --fleet` omitted the warning about a clamped command
- [fleet-misleading-outputs](fleet-misleading-outputs.md): Four outputs for a fleet were misleading
- [gateway-minimum-power-and-grid-response](gateway-minimum-power-and-grid-response.md): Equipment with a minimum power never started, and its own grid response latched reversed power
- [gateways-1](gateways-1-prolonged-operator-command.md): A setpoint for Q made an operator's timed power permanent
- [gateways-2](gateways-2-trip-behind-failed-site.md): Trips for a failed site made the gateway drop a healthy site's trip
- [gateways-3](gateways-3-frequency-response-oscillated.md): The power oscillated at 50 Hz with Sampled Values
- [gateways-4](gateways-4-refused-setpoint-renewed.md): A negatively confirmed setpoint was renewed without an end
- [gateways-5](gateways-5-goose-restart-lost-stop.md): An emergency stop was discarded after a publisher's restart without a clock
- [gateways-6](gateways-6-false-frequency-trip.md): A collapse and a phase jump tripped the site for an overfrequency
- [gateways-7](gateways-7-trip-cleared-uncontrolled.md): A trip cleared the alarm `uncontrolled`
- [gateways-8](gateways-8-confirmation-after-switchover.md): A withheld confirmation answered another command
- [gateways-9](gateways-9-end-of-initialization-lost.md): The end of initialization was lost with its connection
- [gateways-10](gateways-10-leading-misses.md): `check-iec61850` ignored misses before the first setpoints
- [gateways-11](gateways-11-ramp-after-collapse.md): The site ramped from 0 after a voltage below 0.1 pu
- [gateways-12](gateways-12-phase-jump-moved-power.md): A phase jump of 5 degrees commanded 375 kW
- [gateways-13](gateways-13-duplicate-publisher.md): Two GOOSE publishers with one identity alternated as valid
- [gateways-14](gateways-14-rms-error.md): The RMS error exceeded its bound
- [gateways-leads-late-commands](gateways-leads-late-commands.md): The IEC 104 gateway took two kinds of outdated command
- [k1](k1-adoption-replaces-rollback-target.md): `rollback` changed nothing after the `apply` of a deployed controller
- [k2](k2-trip-under-step-overload.md): Under step overload, a confirmed trip did not reach some loops
- [k7](k7-audit-entry-lost-with-one-disk.md): An audit entry was lost after one lost disk and a replacement
- [k8](k8-two-histories.md): A second history undid a trip
- [k12](k12-all-disks-lost.md): A tripped inverter ran without a reset after the loss of all replicas' disks
- [k30](k30-members-of-the-hosts-file-gone.md): A node without its disk needed `apply` once 2 members of its host's file were gone
- [k35](k35-misses-outlast-a-stall.md): Misses outlasted the stall that caused them
- [k53](k53-k54-slow-rejoins.md): Rejoins took over 50 periods without a cached module, and with 200 sites
- [k72](k72-three-old-disks.md): Three old disks ended a confirmed trip
- [last-replica-never-restarts](last-replica-never-restarts.md): The last replica of a change was never restarted
- [limits-2](limits-2-rejoin-fetches-each-program.md): A rejoin took 4 to 7 ms for each loop with its own parameters
- [limits-3](limits-3-large-restore.md): `restore` refused a backup for its size
- [limits-4](limits-4-schedules-block-rollback.md): One key's schedules blocked `rollback` on all sites
- [limits-5](limits-5-upload-of-many-schedules.md): `schedule load --all` was refused for 116 of 200 loops
- [limits-6](limits-6-status-response-too-large.md): `status` discarded all reports within the controller's limits
- [limits-7](limits-7-rows-cause-writes.md): A schedule's rows multiplied the writes of the checkpoints
- [lineage-1](lineage-1-repeated-epoch-number.md): A repeated epoch number let one intact disk undo a confirmed command
- [lineage-2](lineage-2-trip-unsaved-between-epochs.md): A trip was never reported as saved if epochs were shorter than a write
- [lineage-4](lineage-4-restore-and-later-apply.md): A node that returned after a `restore` and a later `apply` stopped its site
- [lineage-5](lineage-5-restore-revives-trip.md): A node that had missed a `restore` and two trips refused a healthy loop
- [lineage-6](lineage-6-slew-delays-timed-commands.md): Timed commands were late during a forward slew of all clocks
- [lone-time-offers](lone-time-offers.md): In `run`, only replicas with a fault offered their time
- [lost-replica-that-is-busy](lost-replica-that-is-busy.md): `--lost` could accept a replica that was only busy
- [management-1](management-1-history-deleted-after-copy.md): A replica that joined a shard deleted its own history
- [management-2](management-2-audit-log-exhausts-memory.md): One replica's audit log exhausted the memory of the others
- [management-3](management-3-revocation-not-activated.md): One replica kept a revoked key valid
- [management-5](management-5-arm-scope.md): A key for the site `north` armed the site `north/b`
- [management-6](management-6-blocked-handlers-keep-out-trips.md): Blocked requests used up the connections that `trip` needs
- [management-7](management-7-concurrent-revocations.md): Concurrent `key revoke` commands lost revocations
- [management-8](management-8-dry-run-blocks-backup.md): After a dry run, one replica made `backup` fail
- [management-9](management-9-slow-download.md): One liar delayed `apply` by minutes, or exhausted its memory
- [management-10](management-10-sibling-file-deleted.md): An edit of the configuration deleted `quorumloop.new`
- [management-lead-1-silent-thread-panic](management-lead-1-silent-thread-panic.md): A panic outside the workers ended its thread without an alarm
- [missed-required-reset](missed-required-reset.md): A node that was down for only a `reset` refused the loop
- [mixed-2](mixed-2-miss-waits-for-zygote.md): The equipment got no miss signal while the actuator node replaced its zygote
- [mixed-3](mixed-3-replayed-upload.md): A faulty replica installed a `restore` that had exited with 2
- [mixed-6](mixed-6-crash-hides-table.md): A crash on another branch disabled the check for tables from parameters
- [mixed-7](mixed-7-removed-loop-blocks-replacement.md): A removed loop whose step crashed blocked every replacement
- [mixed-8](mixed-8-killed-compiler.md): A killed compiler stopped a node for good
- [mixed-9](mixed-9-liar-blocks-its-replacement.md): A liar blocked its own replacement, and so every change
- [model-1](model-1-refused-trip-replayed.md): A refused trip took effect after a power loss
- [order-1](order-1-hosts-files-differ.md): An edit blocked `trip` if no two hosts had the same file
- [order-2](order-2-missed-restore.md): A node that was down during `restore` and `reset` refused the loop
- [order-3](order-3-daily-interval.md): A schedule's daily interval was read as a time with an offset
- [order-3](order-3-interval-notations.md): Further notations of an interval were read as offsets
- [order-4](order-4-moved-replicas.md): A trip stayed unsaved with the former addresses of two replicas
- [order-4](order-4-trip-with-wrong-addresses.md): A trip was unsaved if the file had wrong addresses for two replicas
- [order-5](order-5-pair-missed-trip.md): The node of a pair that had missed a trip ran old disks without it
- [order-6](order-6-audit-check-of-kept-program.md): The load checker refused the audit entry `keep the program`
- [programs-1](programs-1-table-of-another-loop.md): A module ran with a table of another loop's parameters
- [programs-2](programs-2-unique-symbols.md): A deployed C++ library used the former version's constants
- [programs-3](programs-3-unguarded-switch-functions.md): One `set` or `deploy` ended all four replicas
- [programs-4](programs-4-gateway-ratings.md): The gateways ignored the ratings, so a 6 MW site cycled
- [programs-5](programs-5-apply-renumbers-value-name.md): `apply` of a controller that renumbered a value name kept the stored numbers
- [programs-5](programs-5-renumbered-value-names.md): After `deploy`, `mode=stop` was confirmed as another value
- [programs-6](programs-6-conversion-skips-adaptation.md): An `apply` with a conversion skipped `adapt_state`
- [programs-7](programs-7-changed-default-overwrites-set.md): A controller with another default overwrote a `set`
- [programs-8](programs-8-latching-values-after-deploy.md): Latching values after a `deploy` gave a trip with full power
- [programs-10](programs-10-stale-input-limit.md): `stale_input` kept the file's age limit after `set`
- [programs-11](programs-11-narrow-deadband-defers-commands.md): With a narrow droop deadband, the inverter followed no new active power
- [programs-12](programs-12-derating-makes-battery-implausible.md): A lower rating made the limits of the battery implausible
- [programs-13](programs-13-documented-state-size.md): The documented state size was refused with 3 or more command fields
- [programs-bundle-size](programs-bundle-size.md): A bundle of large programs exceeded the size of an upload
- [reboots-1](reboots-1-long-outage.md): After a long outage, an abandoned timeline undid a confirmed command
- [reboots-1](reboots-1-two-replicas.md): Beside only two replicas, an abandoned timeline undid a confirmed command
- [reboots-3](reboots-3-fast-clock.md): Beside a stopped replica, a forward slew of another's clock cost most deadlines
- [reboots-4](reboots-4-earlier-trip.md): reboots-4: old disks from within an earlier trip erased the applied trip
- [record-1](record-1-coarse-time-offer.md): A time offer of whole seconds left every row up to 500 ms early
- [record-2](record-2-unsaved-outcomes.md): `cancelled` and `pending` did not survive a power loss
- [record-5](record-5-damaged-audit-file.md): A damaged audit file was never repaired
- [record-6](record-6-audit-entry-lost-at-power-loss.md): A confirmed trip survived a power loss, but its audit entry did not
- [record-7](record-7-removed-loop.md): A removed loop kept its last setpoints for over 3 periods without a miss
- [saved-reports-of-two-epochs](saved-reports-of-two-epochs.md): Reports from two epochs confirmed a command that a third could lose
- [shards-1](shards-1-reset-ends-later-trip.md): A slow `reset` ended a trip that was issued after it
- [shards-2](shards-2-default-instead-of-row.md): An IEC 104 setpoint gave other fields their defaults beside a schedule
- [shards-7](shards-7-schedule-waits-for-other-shard.md): `schedule load --all` held a healthy site for another site's replica
- [shards-8](shards-8-slow-lookup.md): One replica's slow name lookup made all of the IEC 104 measurements outdated
- [shards-9](shards-9-busy-node-beside-silent-network.md): With one network down, a busy replica delayed trips by 2 s
- [shards-11](shards-11-command-displaces-row.md): A loop had no command for a moment beside its schedule
- [shards-12](shards-12-concurrent-uploads.md): Concurrent uploads of one artifact refused each other
- [silent-dns-waited-twice](silent-dns-waited-twice.md): A command waited twice for a silent DNS server
- [stopped-1](stopped-1-earlier-conversion-blocks-edit.md): An earlier conversion blocked an edit of other loops' parameters
- [stopped-2](stopped-2-generation-0-counts-as-upgrade.md): A rebuilt library was unchecked in generation 0
- [stopped-3](stopped-3-deferred-removal-loses-audit.md): The audit entries and the telemetry of a site were lost after a deferred removal
- [stopped-4](stopped-4-keyless-request-disables-copy.md): A request without a key disabled the copy of a removed site's data
- [stopped-5](stopped-5-lying-spare-blocks-apply.md): A lying spare blocked its removal, and a revocation with it
- [stopped-6](stopped-6-deferral-allows-false-lost.md): After a deferral, `--lost` took correct replicas that answered
- [stopped-7](stopped-7-renewed-key-refused.md): A new key under a revoked key's name was refused
- [stopped-8](stopped-8-upgrade-refuses-higher-version.md): The upgrade's `apply` refused a rebuilt library with a higher version
- [stopped-9](stopped-9-long-interval-read-as-offset.md): A daily interval of over 12 hours was read as an offset
- [stopped-10](stopped-10-telemetry-asks-wrong-shard.md): `telemetry --removed-loop` asked the wrong shard
- [storage-1](storage-1-edited-data-directory.md): `apply` of another `data_directory` discarded every command and trip
- [storage-2](storage-2-moved-data-directory.md): A moved data directory was not used after an `apply`
- [storage-3](storage-3-keep-commands-drops-set.md): `--keep commands` discarded a `set`
- [storage-4](storage-4-keep-nothing-skips-delay.md): `apply --keep nothing` skipped the reconnection delay
- [storage-5](storage-5-second-restore-ignored.md): A second `restore` was ignored
- [storage-6](storage-6-wrong-former-file.md): `apply --from` with the wrong file discarded valid states
- [storage-7](storage-7-second-upgrade.md): A second upgrade advised deleting the only current state
- [storage-8](storage-8-restore-undoes-edit.md): `restore` undid an applied derating on loops that had any `set`
- [storage-10](storage-10-deploy-after-deferred-change.md): A `deploy` after a deferred change kept all replicas from starting
- [storage-12](storage-12-large-running-file.md): A large running file blocked trips during a deferred change
- [storage-13](storage-13-claim-from-before-restore.md): A state from before a restore kept the restored loops from starting
- [storage-14](storage-14-unchecked-parameters.md): `restore` accepted a period under which every step failed
- [storage-15](storage-15-damaged-applied-file.md): One flipped bit in `applied.toml` or `saved_generation` stopped a replica for good
- [storage-16](storage-16-deferred-change-blocks-catch-up.md): A deferred change kept a node with an empty disk in generation 0
- [storage-17](storage-17-failed-write-ends-catch-up.md): One failed write ended the catch-up for good
- [storage-18](storage-18-slow-rejoin-after-restart.md): After a change with a restart, a rejoin from an empty disk took 70 periods
- [storage-19](storage-19-slow-disk-delays-rejoin.md): A slow, empty disk delayed a rejoin by 1 s
- [storage-20](storage-20-backup-misplaces-library.md): A backup misplaced a library from a subdirectory
- [sunspec-1](sunspec-1-zero-clamp.md): After a clamp at 0 kW the gateway never wrote again
- [sunspec-2](sunspec-2-power-limit-held-back.md): A lost power limit of 40% was replaced by 97%
- [sunspec-3](sunspec-3-revert-value.md): A changed revert value gave pulses of power
- [sunspec-4](sunspec-4-short-interruption.md): With a longer age limit the power returned in one step
- [sunspec-5](sunspec-5-forgotten-heartbeat.md): A restart of the sensor node validated frozen battery readings
- [sunspec-6](sunspec-6-zeros-in-split-read.md): One response of zeros counted in a split read
- [sunspec-7](sunspec-7-sigterm-gives-up.md): SIGTERM gave up the safe values after 0.4 s
- [sunspec-8](sunspec-8-rising-clamp.md): Each rise of a clamp stopped the power
- [sunspec-9](sunspec-9-dead-unit.md): A dead unit stopped the other loops behind its bridge
- [sunspec-10](sunspec-10-opening-after-local-control.md): A trip during local control opened the contactor at 1,000 kW
- [sunspec-11](sunspec-11-arm-during-grid-trip.md): `arm` closed a switch during a grid trip
- [sunspec-12](sunspec-12-reconnected-inverter.md): A tripped inverter that connected again got no stop and no alarm
- [sunspec-13](sunspec-13-disabled-in-local-control.md): A setpoint that was disabled in local control gave power without `arm`
- [sunspec-14](sunspec-14-local-charging.md): Charging in local control latched reversed power
- [sunspec-15](sunspec-15-failed-arm.md): An `arm` that failed ended the latch for reversed power
- [sunspec-16](sunspec-16-applied-table.md): `apply` of a table that differed from `equipment.toml` stopped both device nodes
- [sunspec-17](sunspec-17-limit-above-rating.md): `apply` raised `limit` above the rating
- [sunspec-18](sunspec-18-removed-loop-polled.md): A removed loop's slow equipment was still polled
- [timing-1](timing-1-lost-datagram.md): With one replica down, a single lost datagram cost deadlines
- [timing-2](timing-2-flooding-device-starves-its-thread.md): A flooding device node made the others of its thread miss
- [unconfirmed-names](unconfirmed-names.md): An outdated file could trip another loop if the replicas missed the comparison
- [upgrades-1](upgrades-1-member-taken-for-spare.md): `--safe-to-stop` always approved a replacement on its own host
- [upgrades-3](upgrades-3-gateway-ignored-replace.md): The IEC 104 gateway ignored a replaced host
- [upgrades-5](upgrades-5-audit-omits-restore.md): `audit` did not name a restore
- [upgrades-5](upgrades-5-removed-site-loses-audit-entries.md): Removing a removed site's replicas deleted its audit entries and its telemetry
- [upgrades-6](upgrades-6-remedy-for-outdated-replica.md): The remedy for a replica that had missed a change stopped all other nodes
- [upgrades-6](upgrades-6-revocation-under-earlier-release.md): `apply` revived a key that a reload under 0.5.0 had revoked
- [upgrades-7](upgrades-7-backup-keeps-revoked-keys.md): `backup` saved revoked keys, and edits that never ran
- [upgrades-8](upgrades-8-new-shard-on-stopped-spares.md): An added loop got stopped spares as its members
- [upgrades-11](upgrades-11-restore-onto-emptied-nodes.md): A restore onto emptied nodes dropped the loops that were added since their file
- [upgrades-12](upgrades-12-spare-asks-first-shard.md): A former spare with an empty disk needed the first shard's replicas
- [upgrades-13](upgrades-13-key-replacement-after-missed-apply.md): A node that had missed an `apply` blocked the replacement of the operator's key

## Tests and costs

- [changed-tests](../changed-tests.md): Review of the tests that the bug fixes changed
- [cost-of-fixes](../cost-of-fixes.md): What the bug fixes cost the main job
- [final-verification](../final-verification.md): The checks after the last bug fixes
- [intermittent-tests](../intermittent-tests.md): Tests that failed now and then
- [contradictions](../contradictions.md): Where the documents contradicted each other or promised less than the brief
- [k28-host-stalls-other-tests](../k28-host-stalls-other-tests.md): Tests outside tests/deployment failed when the host stalled
- [k28-host-stalls](../k28-host-stalls.md): Seven tests of real nodes failed in CI and passed everywhere else
- [dispatch-independent-test](dispatch-independent-test.md): An older retry replaced a newer command, and a schedule read PM as AM
