# A timeline that was ahead can be abandoned

## The problem

Epochs are named by periods, and the highest certificate won. If three replicas lose their disks and start at an earlier time, the fourth holds a certificate that
outranks all they will sign for a long time. It [undid a later trip](bugs/core-1-abandoned-timeline.md) at the next power loss.

## Two rules that compared times

| Rule | Result |
|---|---|
| Three replicas wait 48 or 144 periods before a certificate of the future moves their timeline, and meanwhile start an epoch without it | It [still won](bugs/reboots-1-long-outage.md) once the clocks had passed it during the outage |
| They also ignore it if their saved periods had not reached it | It [still won](bugs/reboots-1-two-replicas.md) beside only two of them, and if they had come within 2 s of it. Three old disks prevailed over one current disk |

Both asked when a certificate was made. What matters is whether it continues the state that it would replace. Both rules are deleted.

## Options without clocks

| Option | Result |
|---|---|
| A counter of epochs, as in a ballot number | Rejected on paper. Three empty disks restart the counter, so the abandoned one is higher again |
| Each replica remembers the `RESET`s that it has signed | Rejected on paper. A lone signer would let a liar drag the timeline, and empty disks remember nothing |
| Ignore any certificate of an epoch that one replica alone holds | Rejected on paper. A power loss just after a `RESET` would then need all four replicas |
| Each certificate names the epoch that it continues | Not built. It changes signed and stored formats, and an abandoned `RESET` continues the same epoch as a valid one |
| The holder yields to two peers if the histories provably differ | Rejected on paper. A liar can repeat a lagging replica's certificate with an unconfirmed command, and the holder is then the only one present with the confirmed ones |
| Compare the versions of the commands | Chosen |

A state already has a hash chain over its commands, and can list the last 9 versions, for [compare-and-swap](compare-and-swap-commands.md). So no format changes.
A replica gives up its certificate for one of a later epoch only if that lists its own last version, or if a second peer is a witness. `crates/protocol/README.md` has the rule.
The timeline again moves past every offered certificate, so the next epoch outranks the abandoned one, and its holder joins as after any restart.

The first draft accepted any second peer with a later epoch as a witness. The offer must also continue that peer's state: otherwise a replica that is one epoch
behind makes the abandoned state credible. TLC finds that loss. A replica must also refuse to *follow* two peers to such a state, because one with an empty disk proposes it too.

The first version also trusted an equal epoch number, and two peers that reported one. [Numbers repeat](bugs/lineage-1-repeated-epoch-number.md), so the rule now judges a state, whatever its epoch.

Ranking offers by period, which came with the first rule, was a further hole by the code: a liar could offer an abandoned history with a lower epoch and a later period. They are ranked by id again.

## Evidence

| Check | Result |
|---|---|
| `Lineage.tla`, with one replica that offers any past or abandoned certificate | No confirmed command is lost. TLC finds each of 6 seeded bugs. One of them was [a real one in the client](bugs/saved-reports-of-two-epochs.md) |
| `no_reboot_loses_a_confirmed_command_beside_one_faulty_replica`: real state machines and timelines in virtual time, with wrong clocks, late starts, and one replica with an old, empty or abandoned disk that may withhold or refuse its signatures | 3,000 seeds, which are 24,000 power losses, lose no command, and 3 correct replicas always resume within 250 periods. CI runs 250 seeds |
| The independent tests' campaign of reboots on real nodes | No violation in 172 rounds, with 2 seeds |
| The four variants of the independent tests' scripts, on real nodes | All keep the command or the trip |

`Timeline.tla` does not have the rules for [steady peers](bugs/core-4-liar-claims-later-time.md), [the saved period](bugs/core-5-last-to-lose-power.md) and
[an isolated replica](bugs/core-6-lagging-timeline.md). The swarm's states have no commands, so it checks only that the new rule stalls no loop without them.

## What no rule can do

Each of these has a mirror image that the present replicas cannot tell from it.

| Present after the power loss | Mirror image | Result |
|---|---|---|
| The holder of the abandoned state, and two others | One current replica, one that lags, and a liar or an old disk | The loop waits for the fourth, with the alarm `state_conflict`. So does the mirror image, if it lacks over 8 commands |
| The same, but no command has followed the fork | The same, or a power loss just after a `RESET` | The later epoch wins. It has every confirmed command, but can lack a controller's own trip. Beside all three others it loses |
| Two replicas with the abandoned state | Two current replicas, one that lags, and a liar | The abandoned state wins, as three old disks do. Waiting would let one liar stop a site whose other replica has missed an epoch |
| Three old disks, and a current one that is over 8 commands ahead | Three current replicas, and a liar with an abandoned state | The three win. Within 8 commands the current disk does |

The third row is a choice, and an open bug with the test `known_issue_two_disks_of_an_abandoned_timeline_replace_later_commands`. A replica could wait where the lineage *proves* a fork, but that ends after 8 commands
on the abandoned timeline, and would keep a replica with an unconfirmed command from rejoining beside a liar. An id of the history in each state would prove the fork after lost disks at any depth, for a new format of the state.

That row was first thought to need lost disks. An independent test of 9714d959 reached it without any (`lineage-3` in `tests/known_issues/`). In a boot with clocks that are ahead, one replica is down and two cannot write, so one disk alone has the epoch.
The next boot is without that replica, and confirms a command. In the third, a liar presents the holder's certificate as its own. No boot has more than one replica that is down or lies.

That test proposed to break the mirror image: a client confirms a command only once the replicas have stored three signed statements that it is saved. A replica that has them can prove that its state has a confirmed command,
and refuse any state without it, whoever vouches for that. It is not built. It needs a new signed statement, a message and a stored format, and a second write before each confirmation. A state over 8 commands later must also be able to prove that it has the command.

An operator's trip is safe in all of them while the actuator node has its process or its disk, because [it refuses such a state](applied-trips.md). Each replica keeps a backup of what it gives up.
