# A condition that returned within 30 s was not logged

An independent test of the fixes raised a critical condition twice, 14 s apart. The second had no log line and no incident.

**Cause.** [step-12](step-12-short-condition.md) keeps a condition published for 30 s, and the log saw only changes.

**Fix.** A replica publishes when a condition last started again, and logs and saves each new time.

**Test.** `a_second_start_of_a_published_condition_is_a_recurrence`.

**Cost.** One store per certificate, and 16 bytes per loop.
