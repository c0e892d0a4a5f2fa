# `dispatch` could exit with 2 after it had sent the command

A review of the code found it. Status 2 promises that nothing was sent.

**Cause.** A thread that could not be started ended the program, also after the first submission.

**Fix.** From the first submission on, an error is the outcome of the replica or the loops concerned, and gives status
1.

**Test.** None in the project: the failure needs a limit on threads, which does not apply to root.

**Cost.** None.
