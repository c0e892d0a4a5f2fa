# A second trip was saved up to 96 periods late

An independent test of storage under disk faults found it. A crash 53 periods after the second trip undid it.

**Cause.** There was one timer, which started again only after it had expired.

**Fix.** Each trip schedules a save, unless one is due 24 to 48 periods after it.

**Test.** `each_of_two_trips_is_saved_after_its_certification_and_within_the_delay`.

**Cost.** Up to one write per 24 periods while loops keep tripping.
