# An unreadable segment kept a later trip from being saved

An independent review of the recorder found it.

**Cause.** A trip first raises the severity of the segments within its lead time. An error on one's `incident.json` ended each attempt before the trip's own seconds.

**Fix.** The error is returned after those are written, so `incident_unsaved` still names it.

**Test.** `a_trip_is_saved_beside_an_unreadable_incident_file_within_its_lead_time`.

**Cost.** None.
