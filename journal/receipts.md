# Receipts: proof that a step has consumed an alarm

## The problem

A gateway sent a short alarm in 3 periods, and again if the actuator node reported misses or was silent. That was a guess about the steps from
the wrong node. It lost the alarm when the frames were lost but stale steps were applied, and when the actuator node withheld feedback. It also
repeated an alarm that a step had seen, whenever an actuator node restarted. With two sensor nodes, an alarm that only the second had read was never selected.

## The rule

A gateway keeps an alarm until 2 replicas report a step with it, and sends it again when they report a later step without it.

| Option | Result |
|---|---|
| Hold the value in the frames until the proof | Rejected. If only the answers are lost, the steps see an old value without end, and it hides later alarms |
| Signed outputs name the sources of their input, and feedback passes that on | Rejected. It changes the signed statement in every period, still depends on the actuator node, and does not say whose frame was selected |
| Read the certified state over the management channel | Rejected. It shows one period of 16, so the value must be held that long |
| Event counters in the frames and the state | Rejected. It changes both formats for every controller |
| A request that the replica answers from its log | Chosen. The replica keeps no state for it, and a period without an alarm sends nothing |

A receipt has the readings and not a digest, so the frame of the other sensor node also confirms an alarm that both have read. A replica prefers
the node that asks for receipts, so an alarm of only the second node is selected. Fewer invalid readings still come first, or a node that hears no replica could
displace valid readings for good. The alarm of a node with more invalid readings therefore waits until that node has recovered.

The typical reading is not kept. Repeating an old "normal" during a later alarm would be the more dangerous error.

## Failed steps

The first version answered from the log alone. A step that failed, or that a trip skipped at the start of an epoch, then gave a receipt although the
controller had kept nothing of it, so a short alarm during 3 failed steps was lost. A replica now gives none while the state shows a failure.
If the alarm itself makes the step fail, the gateway repeats it without end, and `step_failed` stays raised. That is safer than running on without the trip.

## Tests

`a_failed_step_gives_no_receipt` covers those, and the layout `failing` of `tests/load` does on real nodes.
`a_receipt_needs_a_consumed_frame_and_two_replicas_but_no_actuator_node` runs the engine with 512 loops, and covers both triggers.
`every_alarm_reaches_a_step_whichever_periods_have_none` tries all 16,384 patterns of 14 periods.
`examples/sunspec/test_short_alarms.py` shows the second trigger on real nodes, and fails with the previous binary.
