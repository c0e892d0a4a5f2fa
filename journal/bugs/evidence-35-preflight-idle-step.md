# `preflight` timed only steps without a command

An independent test of the operator's tools ran a controller that idles until its first command. `preflight` estimated 84 us for steps that then took 44 ms.

**Cause.** The simulated loop never had a command.

**Fix.** It also times 4 commands across the fields' ranges, and takes the highest mean. An independent test then passed a step that is slow every 50th period, so the second longest of each 101 must fit as well. A user's steps run in a step process, so that a crash does not end `preflight`.

**Test.** `preflight_times_the_steps_under_commands_and_survives_one_that_crashes`.

**Cost.** A step that is slow only for other commands or readings still passes; `check-controller` tries random ones.
