# `--safe-to-stop` approved a device node whose partner could not do the job

- **Found by:** an independent test of cd37a280.
- **Symptom:** the partner missed 40% of its deadlines, had no link for its feedback, read only NaN, or ran the simulated plant.
- **Cause:** a pair hides each of these, and no report had them.
- **Fix:** an actuator node reports the misses that only its partner covers. A sensor node reports its invalid readings, and which actuator nodes it hears. Links report their interruptions.
- **Test:** `control_continues_after_each_approved_stop_beside_random_faults`, `a_partner_that_cannot_do_the_job_alone_prevents_the_stop_and_has_a_warning`, `repeated_misses_that_only_the_partner_covers_are_reported_for_30_s`.
- **Cost:** the observer of a paired sensor node checks each reading. Beside two actuator nodes, a sensor node's worker compares one time per feedback datagram. Up to 4 short interruptions in 30 s still pass.
