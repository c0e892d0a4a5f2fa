# Replicas that restarted just before the activation never got the command

## Found by

An independent test of the core and dispatch under load.

## Symptom

Three replicas listened again 0.7 s before a trip's activation. It was lost, and the output said that they had accepted it.

## Cause

`dispatch` resubmitted once a second, and took no notice of a loss after the activation.

## Fix

The interval shrinks to 100 ms as the activation nears. A restarted replica reports a command that it does not hold as lost, which
counts as late.

## Tests

`a_command_that_all_replicas_lose_at_its_activation_is_repeated`.

## Cost

About two more requests per replica with the default delay.
