# Exact column names, and COMTRADE data against its configuration

## Problem

Three traces gave a wrong run with exit status 0. `PV1 Voltage` was taken for the grid, because a column was selected by the
word `volt` unless it had one of 31 qualifiers. A record with 40 samples that declared 16 lost the 24 with the event. Two
bytes before the first binary row turned 19.5 s into 1,277,952 s. Real records were also refused for an infinite multiplier
on an unused channel, for a ground fault that raised a healthy phase to 1.43 pu, and for having two line-to-line voltages.

## Selecting columns

A list of what is not the grid can never be complete, so `known_names.rs` lists what is, for the time too. COMTRADE had the
same fault: `PV1` ended in `V1`, and any channel in Hz was the frequency. Its phase field still selects, since it is a declaration.

For a column with another name, I considered ignoring it. A scenario that worked would then run without its voltage and still
exit with 0. So a name with `volt` or `freq`, or a COMTRADE unit, now only causes a refusal if the quantity has no known column.
`frequency_column = ""` ignores such a frequency, as `[]` does for voltages. The cost is that the published Iberian file needs two keys.

## Contradictions

| Check | What published records required |
|---|---|
| The number of rows | My first plan was equality. Two of the five relay records of Wisp.Comtrade have one row more, so one more is read |
| Bytes after the last binary row | NUL, 0x1A and line ends count as padding, for combined files and file transfers |
| Sample numbers are consecutive | Two records start at 0. This check finds shifted data and a wrong format or channel count |
| Timestamps agree with the rates to 10% | Two records have placeholders, which are skipped. My first version refused `sample_float32.cff` of python-comtrade, whose timestamps are in ms where it declares ns, so factors of 1,000 pass |

Values are not compared with the declared minimum and maximum. So BINARY32 data that is declared as FLOAT32 is caught only by
the plausible ranges.

## Voltages

The limit of 1.4 times the initial level finds a trace that starts in a sag. It now applies only if every phase exceeds it. In
the same way, the medians contradict the initial level only if all lie on one side, and in a COMTRADE record only above it.

The third line-to-line waveform is the negative sum of the other two, or their difference if they correlate positively in the
first cycle, as AB and CB do. Two RMS columns do not determine a third, and are refused.

## Checks

With a generated C controller in `simulate`, none of 338,532 decided readings of four published records differed from the
values of the Python package `comtrade` (relative tolerance 2e-7). Of 168 rewritten forms of two CSV files and of one record's
`.cff`, `.cfg` and `.dat` files, none was misread. One was wrongly refused, a row of units that repeats the units in the names.

Encoding detection is gone: text is one `encoding_rs` call. An undecodable byte counts as a letter, because `Time (µs)` in Latin-1 would otherwise be in seconds.

## Changed tests

| Before | Now |
|---|---|
| Names in Windows-1251 and 1252 were selected by a key | `a_name_that_is_not_utf_8_is_selected_by_its_number` |
| The generated record's timestamps were twice its times | They are equal, and a contradiction is a test of its own |
| The texts of refusals for ambiguous names, short data and sample numbers | The new texts, for the same inputs |
