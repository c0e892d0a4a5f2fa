# An import directory that could not be listed was ignored

An independent test of the operator's tools found it. With `import/` closed to the replica's user, the moved loop
started without its command.

**Cause.** Errors of the listing were dropped.

**Fix.** They are a refusal that names the directory.

**Test.** `an_import_directory_that_cannot_be_listed_is_refused`.

**Cost.** None.
