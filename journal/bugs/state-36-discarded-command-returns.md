# A move to former hosts brought back a discarded command

An independent test of stored state found it. The hosts still had a command that the operator had since discarded, and
it won over four imports without one.

**Cause.** Any command ranks above none, and the imports did not say why they had none.

**Fix.** A file keeps `discarded_times`. An importer drops each state whose epoch or newest command is from before that
time, unless the file's own state is such a one.

**Test.** `a_command_that_the_writers_of_the_imports_have_discarded_does_not_return`,
`the_import_of_a_discarded_state_restores_it`.

**Cost.** About 35 bytes per loop stay in the file after a discard.
