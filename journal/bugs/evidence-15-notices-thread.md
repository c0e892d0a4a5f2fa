# One failed thread start ended the notices

An independent test of disk faults let `pthread_create` fail for 1.5 s during an incident. Later incidents were saved on one
node only.

**Cause.** Two thread starts on the `notices` thread panicked on failure.

**Fix.** A notice whose thread does not start stays pending, and requests whose thread pool does not start are sent one after
another.

**Test.** `a_notice_is_sent_although_a_thread_could_not_start`.

**Cost.** None.
