# One command reached the equipment twice

- **Found by:** an independent test of cd37a280.
- **Symptom:** all replicas crashed before the next checkpoint, and the client signed it again.
- **Cause:** a new epoch counted as proof that no step had got it.
- **Fix:** it is signed again only if the epoch began before its first period, or every running replica denies having executed it. Never signing again was tried first: a command whose first step computes a slow table then never took effect.
- **Test:** `after_a_new_epoch_a_command_is_signed_again_only_if_no_lost_step_can_have_got_it`.
- **Cost:** after a restart of the replicas during its 250 ms, a command is `unconfirmed`.
