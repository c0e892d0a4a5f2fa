# An added fast channel made earlier rows stale

- **Found by:** an independent test of cd37a280.
- **Symptom:** it also left a gap while 2 replicas had reloaded.
- **Cause:** a column that was not kept looked like a stale reading, and whole rows were compared.
- **Fix:** such a cell has bits of its own and the quality `partial`, and each cell has its own vote.
- **Test:** `replicas_with_different_channels_confirm_the_cells_that_two_of_them_have`, `a_loop_or_a_channel_that_is_added_later_has_no_earlier_values`.
- **Cost:** a new word in the column `quality`.
