# `--all` reached only the loops of an outdated configuration

## Found by

An independent test of dispatch.

## Symptom

A trip with `--all` reached 2 of 8 loops and exited with 0. `--site` had the same defect.

## Cause

Only the operator's file said which loops exist.

## Fix

The replicas' clock response has their loop counts. If 2 replicas run more loops, `dispatch` says so and exits with 1. It still
commands the loops that it knows, since the command may be a trip.

## Tests

`a_command_for_all_loops_fails_if_the_configuration_lists_too_few`.

## Cost

The clock response grows by one entry per site of the replica.
