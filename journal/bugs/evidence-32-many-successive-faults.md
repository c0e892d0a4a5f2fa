# `check` reported 10 successive faulty replicas as violations

An independent test of the operator's tools corrupted 10 replicas one after another within one recording, and got 557 violations.

**Cause.** [The search for faulty replicas](evidence-12-successive-faults.md) gave up after 8.

**Fix.** It has no limit. It ends because each fault must be at least 8 periods after the previous one, and at the first violation
that no single replica explains.

**Test.** `any_number_of_successive_faulty_replicas_is_named`.

**Cost.** Five passes over the recording for each fault.
