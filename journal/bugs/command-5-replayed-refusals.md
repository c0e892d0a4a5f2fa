# A refused request could be put in force later

## Found by

Independent tests of dispatch and of configuration changes; `dispatch.md` named the case of lost state.

## Symptom

The bytes of a request that all replicas had refused were accepted a minute later, or after a loss of all disks, and ended a trip.

## Cause

The signature had no time, and every refusal depended on the moment of arrival.

## Fix

The signature covers the signing time, from which the 60 s count. A replica remembers its answers for 120 s, and does not accept
what was signed before it started or got the key. A restarted replica needs a second signature, which `dispatch` reveals only
after an acceptance, and so never for a command that it reports as refused.

Three refusals count as "refused" only if the fourth replica is down, or if two give a reason that holds for all replicas.
Otherwise a liar and the fourth could offer the command, and it is "not confirmed".

## Tests

`a_refused_request_stays_refused_when_its_reason_has_gone` and
`three_refusals_are_final_only_if_the_fourth_replica_cannot_put_the_command_in_force`.

## Cost

Two signatures per command, and memory for 120 s of answers to validly signed commands.
