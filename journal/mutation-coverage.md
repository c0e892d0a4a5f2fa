# Mutations after lockstep and fair queueing

## Problem

`--apply-only` shows that a patch matches the source, not that it compiles or that its test still reaches the rule. The first full run after
the changes of `lockstep.md` and `fair-queueing.md` caught 191 of 203 mutations. Five did not compile, and seven survived a test that still passed
for another reason. None was deleted.

| Mutation | Why it survived | Change |
|---|---|---|
| `stalled-replica-starts-ballot` | One differing observation no longer contests the slot, so no ballot was due | The test sends `CONTESTED` |
| `digest-ignores-period`, `slots-share-observed-readings` | An observation's frames are copied two periods later | The tests wait for the copy |
| `long-statuses-overwritten` | Statuses are stored by origin, and no later message named this origin | A second peer relays |
| `voted-value-overwritten` | The own observation has a reserved id | A new test for a peer's observation |
| `flood-is-never-postponed` | The test's reads were too short to outlast a quantum | A new test with 40 batches in one read |
| `devices-have-no-share` | The limit of a visit already met the test's bound | A new test that keeps the worker busy, and counts what it reads |

`clock-answers-never-expire` survived a later change, after which a replica that all its peers contradict corrects itself at once. Its last answer was
then true. The test now also has two liars in turn.

No assertion was removed or relaxed. `announced-mask-not-cleared` moved to the tally, where a stale bit only hides a liar's false `DECIDED` from the
evidence, so it has a new test too.

## New mutations

The old patches of rules C and D break only the general path. Fourteen new ones break the path on masks, digests and rule K, and six break fair queueing.
No test of `protocol` failed for three of the fourteen: a commit of the observation after a status, a second digest that replaces the first, and an
unresolved digest that outlasts its slot. Each now has one.

A patch that leaves `decided_observed` uncleared was tried and not added. It is equivalent: the mask is read only for decided slots, and both paths of rule D write it.

## Speed

The tests of `protocol` and `engine` that mutations name are short, so the script builds these crates without optimization for them. A mutation of `protocol`
then takes 2 to 4 s.

## The full run at 87ffbafe

It caught 368 of 378 mutations. None of the other ten shows a fault of the product, and none was deleted.

| Mutation | Why it was not caught | Change |
|---|---|---|
| `any-quorum-commits-observation` | It no longer compiled | The patch |
| `campaign-keeps-offset`, `timeline-counts-as-utc` | Their test took over 30 minutes without optimization, on a loaded host | It is built with optimization |
| `command-never-passed-over` | Trips and higher ids go first, so no case had a command that others hold back | A further case |
| `devices-accept-foreign-frames` | The replica's check had moved, and the patch changed only the unreplicated baseline | The patch, and a test of the engine |
| `crash-loop-hides-deadlock` | Its simulation passed anyway | A scripted test |
| `timeline-ignores-logs` | The same | An existing scripted test catches it |
| `tentative-replica-ignores-offers` | The same | A further case of a scripted test, in which the replicas without disks have no log |
| `fetch-window-never-shrinks` | The same | A unit test. It shows that the window shrinks, and not that a rejoin needs that |
| `durability-claimed-base-repeated` | No seed below 5,000 failed | An existing scripted test catches it, and others catch the two mutations of durability whose seeds had become 1745 and 4693 |

Why the four simulations pass without their rule was not traced.

### Speed

The run took 90 minutes of about 2 cores, at a load average of 100 to 700. Each job keeps its build options while any mutation needs them, since a change rebuilds the workspace.
A pinned schedule is now replayed without optimization, and only a search has it: 55 replays took under 10 minutes with 2 jobs. Each job still builds the dependencies by itself.
