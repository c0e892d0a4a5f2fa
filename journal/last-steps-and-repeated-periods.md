# Attempts at three limits: rolled-back steps, repeated periods and a shared clock error

[The stated limits](stated-limits.md) had only arguments for these. This entry has the prototypes, and the argument that remains for each. None of the prototypes is kept.
The runs on real nodes were on a busy Xeon virtual machine.

## Period numbers that are applied twice (k74)

The disks of the replicas and the actuator node hang for 8 s, and all hosts then boot with clocks that are behind.

| Prototype | Clocks 1 h behind | Clocks 6 s behind |
|---|---|---|
| None | 51 of 291 applied twice | |
| A replica whose clock is before its saved period skips 1 h instead of 2 s | 0 of 290 | 51 of 290 |

Each figure is one run. The skip passes the script that showed the bug, but not a clock that lands within the hang, or a longer hang. It also puts the timeline of every host without a hardware clock up to an hour ahead at a boot.
That is how [abandoned timelines](abandoned-timelines.md) arise, and after lost disks the actuator node would refuse periods for that hour. Three tests of the timeline failed with it.

**A first argument said that no rule keeps both promises 3 and 4.** Take two executions that are equal up to the time `t`.

1. The power fails at `t`. The hosts boot 1 minute later with right clocks, and the loop resumes in some period `p`.
2. All disks hang at `t`. A failed disk costs no deadline, so the loop goes on until it has applied `p`. The power then fails, and the hosts boot with clocks that show `t` plus 1 minute.

After the boots every disk and clock reads the same, so the second execution also resumes in `p`. A random `p` would make that rare, but still not increasing.
The only way out is to stop the equipment in the second execution before `p`, which is a lease on the disks. A full disk on all hosts would then stop a site, in order to prevent a repeated number on a
setpoint that is new and agreed.

**That argument is wrong.** An independent test of 9714d959 named its gap: it assumes that the loop can reach `p` while the disks hang, because periods follow time. If the disks work at the boot, a replica can skip a range of periods
that no run reaches, such as years, and save that before it signs. Both executions then resume in the same `p`, but the second has never applied it. So k74 is a cost, and no impossibility. The design is not built:

- The timeline would leave the wall clock at every boot, and it ends in 2079, so the boots need a counter of their own in the period numbers. That changes the wire and stored formats.
- A boot would need working disks on a quorum. Otherwise two boots skip to the same range, as they now [repeat an epoch number](bugs/lineage-1-repeated-epoch-number.md).
- After the loss of all replicas' disks, the actuator node would refuse every period below the skipped ones.

## Applied steps that are rolled back (k71)

Replica A has the last steps. B was cut off during them, C restarts, and D is cut off. A's report is then the only evidence. In the mirror image A lies about those steps' frames, and B and C see the same.
Accepting them lets one liar forge a setpoint, so a fix must either wait, or give the steps a second witness.

| Prototype | Result |
|---|---|
| None | 3 of 42 attempts lost 11 steps |
| Wait for D, without rule Y | The loop did not resume in the first run. Three connected correct replicas would need an operator, to keep about 16 steps whose loss the controller is told of |
| A checkpoint in every period, so that A holds a certificate | 0 of 48 attempts lost a step, which is too few to prove a gain. Beside a crashed replica, 200 loops took 2.2 simulated cores instead of 1.6. On real nodes they missed 3.6% of the deadlines instead of none, in one run of 1 s each |

The last one would be needed just while a replica is absent, which is the main figure. It also leaves the last step, because the checkpoint is signed after the setpoints.

**This limit is a cost, and no impossibility.** Two complete designs were not built:

- Each vote includes the digest of its state, and goes to the peers too. That costs one hash of each state in every period, and changes the signed statement.
- The sensor nodes keep their last frames, and send B those that A names, so that rule L can verify the steps. That needs a new message on the device links, and a rule that keeps the frames during a stall of any length. It fails if
  the sensor node restarts or is a foreign one, and if B also lacks A's certificate.

## An expiry that a shared clock error moves (k10)

The workstation and two replicas are an hour behind when a command for 2 hours is confirmed. After a power loss the clocks are right, and the command ends an hour early.

**No rule gives the right expiry.** With right clocks throughout and an outage that is an hour longer, the disks and the clocks after the boot can be the same, and there the command must end at that time.
A loop could only refuse every time after an epoch unless synchronized replicas had confirmed its commands' time. No timed command of a site without a time service would then survive a restart of two replicas.
An error in the other direction is already refused if the outage is shorter, because the time is then below the loop's lower bound.

`stated_limit_an_expiry_from_a_wrong_clock_moves_in_a_later_epoch` shows it.
