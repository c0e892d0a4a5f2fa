# One liar removed an effective command from `audit`

- **Found by:** an independent test of cd37a280.
- **Symptom:** with only a liar and one correct replica as reporters, the liar's time moved the entry out of the range. Liars of two different shards
  together confirmed a false entry.
- **Cause:** of 2 times the merge took the later one, and it counted any 2 replicas.
- **Fix:** records outside the requested times are dropped. Two reporters confirm each other only within 60 s, and an entry is kept if any reporter's
  time is in the range. Only members of the loop's shard count.
- **Tests:** `one_of_two_reporters_cannot_move_an_entry`, `only_the_members_of_a_shard_confirm_its_loops_and_ranges_stay_unexpanded`.
- **Cost:** an entry that only former members still have is marked.
