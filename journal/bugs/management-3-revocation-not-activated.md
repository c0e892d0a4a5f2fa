# One replica kept a revoked key valid

- **Found by:** an independent test of cd37a280.
- **Symptom:** a replica that omitted `running_generation` made `apply` activate no node and exit with 0. One that refused the check, or asked for a
  restart, made it exit with 2.
- **Cause:** `check_nodes` believed one replica's claim of an earlier release, and let any one node stop the change.
- **Fix:** an earlier release counts only if a device node or 2 members of a shard report it. An objection that no second member shares is overruled
  if the file differs only in its named keys from the one that 2 replicas run, or if the objector is leaving. That replica is then listed as not
  running the change, and the status is 1. Any other change still stops at one refusal, since a correct replica that cannot run it would use up the
  fault limit.
- **Tests:** `no_answer_of_one_replica_keeps_a_revoked_key_valid`.
- **Cost:** a correct replica whose objection is overruled keeps the former keys until the next `apply`.
