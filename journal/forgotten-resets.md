# A forgotten `RESET` and a confirmed command

## Problem

The [model of member replacement](member-replacement.md) lost a confirmed command in this way: a replica signs a `RESET` without the command, the liar holds that back, and the
replica then saves a certificate with the command. Its report completes the client's 3. The question was whether an ordinary restart can do the same, because no replica stores its `RESET`s.

## Finding

It was mostly guarded already. A replica saved no certificate whose period was below its last `RESET`, or below the period in which its process had started.
`Protocol.tla` has that rule, and the swarm checks "no confirmed step lost". But the code read the start period from the first clock reading, and never corrected it. Two tests of the
state machine saved the certificate that their earlier `RESET` replaces:

- The host boots with a clock that is behind, and the timeline then moves forward.
- The liar and one more replica confirm the wrong clock, so the timeline is not verified.

A real node starts 2 s past its saved time, so both need a `periods` file that is older than that: after a disk alarm, or within 500 ms of a large move. It was not reproduced on processes.

## Rule

The bound is now the fence of the restart, which already follows the timeline and its verification for votes. The separate start period is gone. The model needed no change, because it assumes that fence.

Writing each `RESET` to disk before signing was rejected: a failed disk would then prevent a new epoch.
