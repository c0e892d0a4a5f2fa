# What the trace importer may infer

## Problem

The importer accepted nearly any table, and five kinds of file gave a wrong run with exit status 0:

| File | Read as |
|---|---|
| `20250301100000` | Unix milliseconds, so 30 s were replayed in 30 ms |
| Local time across the start of daylight saving time | An hour of failed sensors |
| `Voltage (kV)` of 0.69 | 0.69 pu, and a trip |
| `99999` for a missing sample | 30,035 Hz after interpolation, and a trip |
| A row that starts with `#DIV/0!` | A comment |

Each came from a rule with a default branch: a number is seconds unless it is large, a voltage is per unit unless it is large.

## Options

1. Require every key. Nothing is misread, but the published files of the 2019 GB and 2025 Iberian events would need four keys
   each, and every existing scenario would break.
2. Warn. The run is still wrong.
3. Accept an inference only inside a range in which no other common form lies, refuse the rest, and print the result.

I chose the third. Every inference now has a bounded range and no default branch, and every sample has a plausible range.

## Details that took a decision

- **A time zone key** would need the zone database. `sample_interval_s` resolves both daylight saving changes, times that a
  spreadsheet has rounded to the minute, midnight without a date, and files without a time column.
- **Treating an implausible value as missing** would hide a wrong column or unit, so the user declares the marker.
- **The frequency range** is 10 Hz either side, because the Iberian file ends at exactly 40 Hz.
- **The nominal voltage from the initial level** stays, because the Iberian file names no unit and its 27 kV is no standard
  level. The median of the energized samples must confirm it. A file that is in a sag for most of its length, from its first
  row on, cannot be told from one that ends in a swell; the printed `1 pu = ...` shows what was assumed.
- **A plain `time` of 0, 1, 2** stays seconds. It could be milliseconds or a row number, and the printed duration shows that.

Of 140 rewritten forms of three sample files (other delimiters, encodings, number and date formats, stray rows), none was
misread. The refusals showed one form worth reading, a row of units below the header.
