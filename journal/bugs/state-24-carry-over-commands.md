# `"commands"` kept the controller's state

An independent test of the operator's tools found it. After a removed loop, the others kept their whole state.

**Cause.** A state with the present binding was copied before the decision was read.

**Fix.** It is converted if its epoch is not after that of the stored certificate. Later epochs are from after the
change.

**Test.** `keeping_commands_resets_only_the_states_from_before_the_change`.

**Cost.** None.
