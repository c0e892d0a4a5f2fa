# A schedule's daily interval was read as a time with an offset

An independent test of this release's changes found it. One row a day of `08:00:00-09:00` loaded with status 0, and started 9 hours late.

**Cause.** The usual notations of an offset counted as proof unless two rows of one day differed in it, even against `--time-zone`.

**Fix.** The notation counts only where an interval is ruled out: in a complete RFC 3339 time ([at first](stopped-9-long-interval-read-as-offset.md) also for over 12 hours), or
at midnight with an American offset and without `--time-zone`, which is how programs export a date. Repeated offsets within a day, and those of `--time-zone`, count as before.

**Test.** `an_interval_is_not_read_as_an_offset`. It had required `04:00:00-05:00` to load under another zone, which is this bug.

**Cost.** A file with one row a day, early in the morning of an American zone, needs `--time-zone`.

**Not fixed.** Without `--time-zone`, a lone `00:00:00-05:00` or `22:00-06:00` is a time with an offset. As an interval it would have no zone.
