# A part of a name became a formula cell

- **Found by:** an independent test of cd37a280.
- **Symptom:** split at semicolons, the site `a;=1+1;b` gave the cell `=1+1`.
- **Cause:** quotes in the middle of such a field have no effect.
- **Fix:** each part after a separator that starts like a formula gets an apostrophe.
- **Test:** `no_separator_turns_a_part_of_a_name_into_a_formula`.
- **Cost:** such names differ in the CSV.
