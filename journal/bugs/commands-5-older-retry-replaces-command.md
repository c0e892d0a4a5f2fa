# An older retry replaced a later command

- **Found by:** an independent test of cd37a280.
- **Symptom:** both were confirmed, and the older one stayed.
- **Cause:** a fleet's start was selected at the first answer, and the command was pending until then.
- **Fix:** without a first answer the delay counts from the issue. A retry with the default start is never pending, so a later command that overtakes it refuses it.
- **Test:** `the_delay_counts_from_the_issue_if_no_site_has_answered_at_first`.
- **Cost:** sites that all return late share no period.
