# A replaced library file blocked every command

## Found by

An independent test of controllers.

## Symptom

`dispatch` failed with "the signature does not verify", and `--safe-to-stop` approved a replica that would not rejoin.

## Cause

`dispatch` signed for the fingerprint of the file, and the stop check did not compare the files with what runs.

## Fix

For a library controller, `dispatch` takes the fingerprint and the command fields on which 2 replicas agree, if the name is the
same. A stop is unsafe if the other replicas run with another controller, timing or placement than the files give. `status` still
reports the difference.

## Tests

`a_replaced_library_blocks_no_command_and_makes_a_stop_unsafe`.

## Cost

Another build of a library with the same name is no longer refused. If the file does not load, or has another controller name,
`dispatch` says so and goes on with a placeholder. It then cannot tell that a command is latching, so a trip must have no duration.
