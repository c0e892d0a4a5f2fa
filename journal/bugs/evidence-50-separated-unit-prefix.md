# The column `time_m_sec` was read as seconds

An independent test of the operator's tools varied the headers of [evidence-38](evidence-38-more-misread-traces.md). `time_m_sec` and `time_u_s`
gave traces that were a thousand and a million times too long.

**Cause.** An unknown word before the unit was refused only within brackets.

**Fix.** The symbol of an SI prefix directly before a unit gives no unit either, so the error asks for `time_unit`. Refusing every unknown word there,
as the test proposed, would also refuse names such as `uptime_s`, which are read correctly.

**Test.** Two rows of `an_ambiguous_unit_separator_or_initial_voltage_is_refused`.

**Cost.** Such a column needs `time_unit`.
