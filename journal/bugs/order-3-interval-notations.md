# Further notations of an interval were read as offsets

- **Found by:** An independent test of the fixes for 0.6.0.
- **How it showed:** `08:00:00-09:00`, `08:00-09`, `08:00-0815` and successive rows of `T08:00-09:00` loaded about 9 h late.
- **Cause:** Only an end with as many colons as the start counted as an interval, and a `T` always meant an offset.
- **Fix:** Every hyphen after a time gets the check. A usual notation of an offset passes unless its value is no zone's, or changes within a day
  without other evidence.
- **Test:** `an_interval_is_not_read_as_an_offset`.
- **Cost:** A file with only `08:00-09` needs another notation. One row a day of `08:00:00-09:00` or `T08:00-09:00` remains an offset, as RFC 3339 and
  ISO 8601 say.
