# `schedule load --all` was refused for 116 of 200 loops

- **Found by:** an independent test of cd37a280.
- **Symptom:** all 4 replicas had `no answer`, also in a repetition.
- **Cause:** each loop that continues its own schedule needs its own artifact, and all shared one deadline of 10 s.
- **Fix:** the deadline starts again whenever a second replica has saved one of several artifacts.
- **Test:** `many_schedules_are_uploaded_to_slow_disks`.
- **Cost:** the uploads are still sequential, so such a load takes as long as the disks need.
