# `--keep commands` discarded a `set`

An independent test of cd37a280 found it. A limit of 400 returned to 2500.

**Cause.** `convert_parts` reset the program of a deployed controller that had become the file's, and `restore` treated the option as `--keep nothing`.

**Fix.** Both keep the values. `apply` refuses to discard another deployed controller whose loop has values of its own, and `restore` gives them to the file's controller.

**Test.** `discarding_the_controllers_states_keeps_the_values_of_a_set`.

**Cost.** None.
