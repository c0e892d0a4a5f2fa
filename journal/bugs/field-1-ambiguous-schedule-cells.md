# Schedule cells with two readings were loaded

- **Found by:** an independent test of cd37a280.
- **Symptom:** `18:00-18:15` was an offset (field-1), `17.5` was 17:05 (field-5), and `−1.500` was -1.5 (commands-8). A row with `MW`, an empty time and a separate `PM` were ignored.
- **Cause:** each cell was read by itself, by the first form that matched.
- **Fix:** the file is refused unless its rows or `--time-zone` rule out the other reading. The minus sign is normalized before the decimal mark is chosen.
- **Test:** `an_interval_is_not_read_as_an_offset`, `a_time_that_can_be_decimal_hours_is_refused`, `a_cell_that_would_change_a_time_or_a_value_is_not_ignored`, `a_number_is_read_only_if_the_file_shows_its_decimal_mark`.
- **Cost:** a file whose only times are such as `17.25` or `04:00-05:00` needs another notation.
