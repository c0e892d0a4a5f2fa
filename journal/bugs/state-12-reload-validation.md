# A reload took keys from an invalid or foreign file

An independent follow-up test found it. A misspelled `controller`, or another cluster's file, replaced the keys of peers
and of the operator.

**Cause.** Another controller's name skipped validation, and nothing compared `cluster_id`.

**Fix.** The whole file, its `cluster_id` and each new key are validated before anything is applied.

**Test.** `a_reload_takes_no_key_from_an_invalid_or_foreign_file`.

**Cost.** A file that names another controller from a library cannot be validated, so it replaces no key before the
restart.
