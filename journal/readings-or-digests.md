# Readings or digests in the first round

## Problem

With the readings in every `PREPARE`, a replica sent 1,123 bytes per loop and period, two thirds of them readings that
its peers already had. Copying, authenticating and comparing them was about an eighth of a replica's time.

## Options

1. **Readings always.** A value is self-contained, and a replica that lost a frame adopts its peers' observation at once.
2. **Digests, and fetch on a miss.** A fetch takes two hops, which the 7Δ bound does not have.
3. **Digests, and push on dissent.** A replica that sees a peer observe something else sends it the readings. They arrive
   by 3Δ, before any rule needs them, so the bounds hold. But a replica that lost a frame can no longer adopt, and with
   another replica faulty the slot needs a recovery ballot.

I started with 1, expecting a difference of 6 us. That estimate assumed 5 us per send; it is nearer 11.

| p50 in us | Readings (`74adc4b`) | Digests |
|---|---|---|
| 200 loops, `droop` | 495, 404, 441 | 384, 397, 344 |
| 200 loops, liar | 529, 430, 473 | 414, 391, 378 |
| 700 loops | 942, 877, 858 | 797, 806, 673 |
| 700 loops, missed ppm | 25,927, 8,747, 5,363 | 5,460, 6,044, 1,741 |
| Recovery on every loop | 1,370, 1,215, 1,326 | 1,305, 1,329, 1,268 |

The host was quieter during the digest runs, and the liar's messages were digests too, so the true gain is nearer the
smallest of these differences than the largest.

## Choice

Option 3, but a peer whose observation differed gets the readings up front for the next 256 periods (`db4a141`). A lossy
sensor link thus behaves as under option 1, and a healthy one pays for digests only. `Settings::readings_periods =
u32::MAX` gives option 1.

Either way, a replica prepares or decides only a value whose readings it holds. Without that rule, a crash and a restart
could leave a decided value that nobody can execute.
