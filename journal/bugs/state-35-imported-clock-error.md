# One former replica's clock moved the timeline of all importers

An independent test of stored state found it. The clock of the replica that stopped last was a day behind, and after the
move a timed command expired at once.

**Cause.** Every importer added the shift of the latest entry, which refers to its writer's clock, to its own clock.

**Fix.** It takes the lower median of the imports' plausible shifts.

**Test.** `one_wrong_clock_among_the_writers_of_imports_does_not_decide_the_shift`.

**Cost.** None.
