# A rebuilt library was unchecked in generation 0

- **Found by:** An independent test of 9714d959.
- **How it showed:** On stopped nodes, `apply` took a library with a narrower range without a warning, and a loop with a `set` failed every step.
- **Cause:** The exemption for an upgrade held for each plan without a source digest, and generation 0 has none. The warning had been deleted.
- **Fix:** Nothing shows which release has run generation 0, so the exemption now depends on the change: the new controller must have every parameter of the former one, with at least its range. An exempt change warns again that the values of `set` are unchecked.
- **Test:** `the_step_of_an_upgrade_needs_no_state_unless_a_range_narrows_and_names_the_unchecked_values`.
- **Cost:** An upgrade that narrows a range needs the copy of a data directory. If the former controller cannot be loaded, or the new one refuses a value within its range, only the warning is left. That stays open, with a `known_issue_` test: a refusal would break the upgrade that 0.5.0 documents.
