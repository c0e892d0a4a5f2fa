# Replicas with empty disks cannot use a state from before a change (partly open)

An independent test of the operator's tools found it. With three empty disks and new keys or a new period, the loop
started from its initial state. With two, and a third replica down, it stalled, and `status` accused the holder.

**Cause.** A replica knows earlier layouts only from its own disk.

**Fix.** A certificate of unknown settings no longer counts as an invalid message. The loss stays: taking keys or a
controller's identity from one peer would let a faulty one forge a state, and refusing on the holder would refuse the
same change with intact disks. The manual says to give such replicas imports, and the holder's `.backup` can still be
imported afterwards.

**Test.** `another_controller_and_period_need_a_decision_that_holds_for_that_change_alone`.

**Cost.** None.
