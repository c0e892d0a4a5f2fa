# An import that could not be deleted was applied at every start

An independent test of the operator's tools found it. With `import/` owned by root, each restart rolled the loop back.

**Cause.** Only the deletion marked an import as used.

**Fix.** The file that first holds the imported state also lists the import's hash, until the deletion is synchronized.

**Test.** `an_import_that_stays_in_its_directory_is_applied_once`.

**Cost.** None.
