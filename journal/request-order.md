# Receipts by digest, and the order of requests, in a state of the same size

## Problem

A receipt was an id and an effect, 16 bytes. The sender chose the id, which also held the time of issue, so it both named a command and ordered retries.
A key that could only dispatch took a trip's id, and so its receipt. Every receipt also counted as a later request, even a `set-time`, and none showed a start.

## Options

| Option | Bytes per loop | Result |
|---|---|---|
| A digest and a kind beside each id | +72 | The first plan. It needs new versions of checkpoints and recordings, a conversion of descriptors and backups, and a second layout for re-executing old recordings |
| A digest in the id's 22 random bits and the effect's 16 spare ones | 0 | 36 to 38 bits, which a few graphics cards search within a trip's 250 ms |
| The signer beside the id | 0, with 32-bit effects | One key can still send two frames with one id |
| The digest as the id, and 7 receipts | 0 | The eighth holds the times. An outcome would be unknown one command earlier |
| The digest as the id, and 48-bit effects | 0 | Chosen. A period before 2116 needs 47 bits, so the 8 effects free 128 |

These were compared on paper; only the last was built.

## Design

The 128 bits hold three times of 42 bits, in milliseconds: the latest issue of a command, that of a program change, and the last start that came in force. A flag in the header selects
this form. A flag in the frame says that it is an operator's, and the management channel requires it. Frames of old recordings lack it, so they give their former bytes. Only the steps that showed
one of the fixed bugs differ.

The digest omits the base, so that the loops of one request share it, and an audit record needs one. Its lowest bit says whether the command was a switch.
63 bits stop another key. A key's holder can find two own frames with one digest in about 2^32 hashes, and gains only a wrong audit result for them.

A time of issue is the maximum within 60 s, so that concurrent requests cannot move it back. A larger step back replaces it, or else one wrong clock would refuse all retries for years.

## Wrong guesses

- The audit log was assumed to need no change. It looked up a pending command by its id after a restart, and two tests failed.
- The start was to be signed as UTC. Rounding the stored times gives the same order without a new frame, and keeps a fleet in one period.
