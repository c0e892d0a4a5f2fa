# A trip took effect twice

An independent test of dispatch found it. The operator's link stalled after a trip had reached 2 replicas. The trip took effect, 4 later commands followed, and its repetition tripped the loop again.

**Cause.** A latching repetition passes later commands, so only its record in the state marked it as a duplicate. The state keeps 4 records.

**Fix.** Each replica remembers the last 8 latching commands of a loop that later ones have evicted. It offers no repetition of those, and reports the period in which the first attempt took effect.
The state has no room for them, and another order of eviction would change the replay of recordings. Refusing every doubtful repetition would drop trips.

**Test.** `a_trip_is_not_repeated_after_later_commands_have_evicted_its_record`.

**Cost.** About 1 KiB per loop and replica. Replicas that restart between the eviction and the repetition still accept it.
