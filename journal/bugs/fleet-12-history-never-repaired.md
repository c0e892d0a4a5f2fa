# Successive single faults lost rows of the history

- **Found by:** an independent test of cd37a280.
- **Symptom:** a downtime and two lost disks, far apart, left a gap with exit status 0.
- **Cause:** only an incoming member copied samples, and an export took any 3 answers as certain.
- **Fix:** each replica [repairs its history](../history-repair.md). An export exits with 1 if a silent replica may have the second copy of a sample.
- **Test:** `every_row_within_the_retention_survives_successive_faults_and_changed_settings`, `replicas_without_their_history_copy_it_from_their_peers`, `three_answers_leave_a_gap_uncertain_if_one_replica_has_its_samples`.
- **Cost:** two threads, and 15 small requests per slot and group of peers. Each replica decodes every slot 8 times.
