# Concurrent uploads of one artifact refused each other

- **Found by:** an independent test of cd37a280.
- **Symptom:** 2 to 6 of 32 loads of one large schedule were refused, although every replica had it.
- **Cause:** the first client's last chunk removed the upload that the others shared.
- **Fix:** a replica keeps the last complete upload, and answers a later chunk of it as the last.
- **Test:** `chunks_may_repeat_but_not_skip_and_a_key_has_a_limit_of_uploads`.
- **Cost:** up to 4 MiB. Two large artifacts at once can still show it.
