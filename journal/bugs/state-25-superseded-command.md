# A superseded command blocked a narrower range

An independent follow-up test found it. Only `"nothing"` was accepted, and the refusal named no loop.

**Cause.** The conversion validated commands that can never be in force again.

**Fix.** It drops an invalid command that later ones cover, and a refusal names the loops. A loop's newest command is
always validated, even if it has expired.

**Test.** `a_command_outside_a_narrowed_range_is_an_obstacle_only_if_it_can_be_in_force_again`.

**Cost.** None.
