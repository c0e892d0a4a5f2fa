# Keys that a reload replaced never reached the checkpoint file

An independent test of the operator's tools found it. After `replace`, SIGHUP and any later change, the stored
certificates were invalid and a confirmed command was gone. The revoked keys were accepted again at each start.

**Cause.** The saving thread kept the layout with which the process had started.

**Fix.** A reload hands the new layout to that thread under the lock that covers the change of the keyring. The former
keys stay listed per loop until it has a certificate from after the reload. For a file of 0.3.0 that already has
outdated keys, the signatures show which present key belongs to which signer.

**Test.** `keys_that_a_reload_has_replaced_sign_the_state_after_the_next_change`,
`a_file_of_version_2_opens_although_a_reload_had_replaced_its_keys`.

**Cost.** `checkpoints` has version 3, which 0.3.0 refuses. The upgrade leaves a `.backup`.
