# Six kinds of trace were misread

The project's own tests of traces named three, and an independent test of the evidence tools found the others. `simulate` replayed
each without a refusal.

| Trace | Cause | Fix |
|---|---|---|
| 99 missing samples between two present ones were interpolated | The limit was 10 median intervals of the present samples | It is 10 median intervals of the rows |
| `1,005` V beside `990` V became an outage | Every comma in a tab-separated file was a decimal mark | Refused if every comma of the column may group digits, and a number without one is closer to that reading |
| `time (0.1 s)` was read as seconds | The factor was ignored | A label with a number gives no unit |
| `time` in milliseconds was read as seconds | Intervals below 10 meant seconds | Whole numbers that span 100 or more need `time_unit`. Shorter ones would be under 0.1 s, so they stay seconds |
| A record that starts in a sag rose to 1.34 pu | Only the median and a rise to 1.4 pu cast doubt on the initial level | So does an end above 1.1 pu on all phases |
| BINARY32 declared as FLOAT32 gave 1 pu = 5.6e-43 V | Nothing checked the values | A subnormal number is refused |

**Tests.** `an_ambiguous_unit_separator_or_initial_voltage_is_refused`, `missing_samples_between_the_only_two_read_as_a_failed_sensor`
and `integers_that_are_declared_as_floats_are_refused`.

**Cost.** Some correct files now need `time_unit`, `nominal_voltage` or `gaps = "interpolate"`. A column in which every number is
grouped, such as `13,800`, cannot be told from decimal commas, and is read as those.
