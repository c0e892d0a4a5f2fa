# `"nothing"` discarded states from after the change

An independent test of the operator's tools found it. A command that was confirmed after the change was lost, and a late
replica never rejoined.

**Cause.** New certificates also matched the earlier layout, whose certificates were discarded wherever they came from.

**Fix.** A replica discards its own certificates when it loads them, and keeps no such layout. When the same change is
made again, it gets another id.

**Test.** `keeping_nothing_discards_only_what_was_stored_before_one_change`.

**Cost.** None.
