# Seven addresses without a key blocked all commands

## Found by

An independent test of dispatch.

## Symptom

56 open requests of 1,850 invalid signatures each made two trips time out.

## Cause

A whole request was verified under one lock, without a limit.

## Fix

A request has at most 512 commands, and its response ends after 8 invalid signatures. The lock is fair and taken per command, and
a repeated valid signature is not verified again. The rest of a request stays unanswered, and `dispatch` sends it again: refusing
it unverified would report a valid command as refused.

## Tests

`a_request_gets_only_a_few_verifications_of_invalid_signatures`. Under the same flood, two trips took 0.29 and 0.41 s.

## Cost

With a wrong configuration, `dispatch` needs one request per 8 loops.
