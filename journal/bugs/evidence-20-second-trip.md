# `check` named only the first of overlapping trips

An independent test of the operator's tools tripped two sites 4 s apart. The output named only the first.

**Cause.** Joined incidents kept one cause.

**Fix.** A part names each distinct trip that a segment names, up to 1,000 characters. A node stores one cause per
segment, and [starts a segment for each trip](evidence-30-later-trips.md).

**Test.** `overlapping_trips_are_each_named_once`.

**Cost.** None.
