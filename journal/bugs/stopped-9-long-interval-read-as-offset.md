# A daily interval of over 12 hours was read as an offset

- **Found by:** An independent test of 9714d959.
- **How it showed:** With `--time-zone Europe/Berlin`, one row a day of `18:00:00-07:00` started 8 hours late.
- **Cause:** An interval of over 12 hours counted as impossible, even if the offset contradicted the given zone.
- **Fix:** That rule is gone. Only a complete RFC 3339 time or repeated offsets within a day overrule `--time-zone`.
- **Test:** `an_interval_is_not_read_as_an_offset`. It had required `09:00:00-05:00` to load under another zone, which is this bug. For the same reason `the_notations_of_spreadsheets_give_one_time` now writes its foreign offset with a `T`.
- **Cost:** Such a file needs its offset's `--time-zone`, or none.
