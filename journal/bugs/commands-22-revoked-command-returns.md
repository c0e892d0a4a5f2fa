# A revoked key's covered command came in force

- **Found by:** an independent test of cd37a280.
- **Symptom:** the loop returned to it at an expiry.
- **Cause:** a revocation removed only pending commands.
- **Fix:** it also removes covered ones, unless their fallback is a trip.
- **Test:** `a_revocation_removes_a_command_to_which_the_loop_could_return_but_no_trip`.
- **Cost:** none.
