# `dispatch` could exit with 2 after it had sent the command

A review of the code found it. Status 2 promises that nothing was sent.

**Cause.** A thread that could not be started ended the program, also after the first submission.

**Fix.** From the first submission on, an error is the outcome of the replica or the loops concerned, and gives status
1.

**Test.** `a_thread_that_cannot_start_after_a_submission_gives_exit_status_1`. A limit on threads does not apply to root, so
a preloaded library fails `pthread_create`. That test fails without the fix for a repetition, but not without the one for a replica's thread.
`exit_status_2_means_that_nothing_was_sent_whichever_thread_cannot_start` covers that.

**Cost.** None.
