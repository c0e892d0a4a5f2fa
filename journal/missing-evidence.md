# What is said without evidence

Four faults had one cause: the absence of a record or a vote was reported as an event.

| Fault | Choice | Rejected |
|---|---|---|
| A merge marks the end of a node's records with `Killed`, so `replay` showed a kill 4.6 s early, and two replicas without records made every miss a `fault_limit` | In a deployment those entries mean "no records". The checker takes a node as stopped only while no peer records hearing it | New entry types, which would leave earlier merged recordings wrong |
| Periods without the actuator's record counted as missed | They are `unrecorded`. The time for which an actuator node was really down is too, since nothing tells the two apart | |
| Without a quorum, the survivors had no votes, and were blamed | A replica is absent only as far as others have agreed without it. Peers report a silent replica in `peer_distrusted` | Asking whom the actuator hears, since a survivor has no vote to send |
| One faulty replica gave hundreds of violations | Check again without each of the 4 replicas' records, and accept if exactly one run is clean | Majority votes inside each check, which needs the records of a slot buffered everywhere |

The last finds one faulty replica node per part. Different ones in several shards, or one after another, remain violations.

The alert rules counted series, of which one endpoint can serve any number. They now count `instance`, which Prometheus sets.

## Tests changed

- `two_lost_replicas_show_as_stalled_loops` expects `waiting` for the survivors, not `recovering`.
- `a_double_fault_is_saved_by_all_nodes_and_explained_by_its_time_of_day` expects "has no records" for the killed replica.
- `sites_that_share_a_shard_are_controlled_judged_and_recorded_apart` expects unrecorded periods for the killed actuator's loop, and none
  for another site's, instead of the cause `actuator_down`.
- The alert tests have `instance` labels, and one stale-input alert per site.
