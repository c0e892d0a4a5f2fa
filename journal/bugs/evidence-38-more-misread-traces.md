# Four more kinds of trace were misread

An independent test varied the files of [evidence-13](evidence-13-misread-traces.md).

**Cause.** Only commas were suspected of grouping digits, and only beside a much larger number, so `1.005` beside `990` and `0`, `1,000`, `2,000` passed. A factor in words, as in `hundredths of a second`, was ignored. An outage at the end hid the recovery from an initial sag.

**Fix.** Both marks are examined, and trailing zeros beside a number without decimals count as evidence. A factor word gives no unit, and neither does any unknown word before a unit in brackets.
A rise above 1.1 pu needs a return to the initial level; an independent test had hidden the recovery from a first fix behind a slow decay.
The manual said that over 10 missing samples read as a failed sensor; 10 do, and the sentence is corrected.

**Test.** Eight rows of `an_ambiguous_unit_separator_or_initial_voltage_is_refused`. It fails without any one of the five rules.

**Cost.** A column such as `50`, `50,120` and a swell that ends in an outage are refused until the file or `nominal_voltage` is explicit.

**Still open.** `0`, `1.024`, `2.048` is a valid column of decimals too, so no reader can know that it is grouped.
