# A failed staged `deploy` reported a rollback that it had not made

An independent test of cd37a280 found it, and fleet-19, in which a repeated `deploy` counted the failing site as confirmed.

**Cause.** The rollback applied only to loops with the exact hash that had been sent, which one `set` changes, and took "nothing to do" for success.

**Fix.** It takes back the controller and each value that is still the deployed one. Then it reads the loops' programs again, and a site is `rolled back` only if none has the controller.

**Tests.** `undoing_a_deployment_keeps_a_later_set_and_can_be_repeated`, and the repeated run in `a_deployment_goes_in_stages_and_rolls_back_exactly_its_own_switches_when_one_fails`.
