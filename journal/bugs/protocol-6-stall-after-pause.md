# A pause, a crash and a restart stalled a loop until an operator acted

Independent tests of the data path and of the core found it with signals alone. The swarm had shown it before, and excused it.

**Cause.** The paused replica lacks the frames of the slots that it missed, so it cannot verify the state of the only peer that remembers
them. With three replicas, no attempt can leave out either.

**Fix.** Rule Y. After 56 periods of attempts beside one silent and one restarted replica, each of the other two signs what both its peers propose. After 40 more,
it proposes the newest certificate, which has every confirmed command. The swarm now excuses a stall only beside a liar.

**Failed attempts.** At first the lagging replica restarted its loop. One replica could then be made to forget its steps, by a false lead or by a lasting link failure
(`restart-many-links` 248 and 463, `restart-byzantine-long` 245), and one unverifiable commit cost every step since the certificate. Now nothing is lost until 3 replicas
sign. Keeping the backlog's frames would cover only pauses of 16 slots, and no partition.

**Tests.** `outages::three_replicas_resume_after_a_pause_a_crash_and_a_restart`, the two tests of unverifiable commits beside it,
`later_states::a_false_lead_does_not_make_a_replica_forget_its_steps` and `no_replica_gives_up_its_votes_for_a_lasting_link_failure`.

**Cost.** 125 to 200 missed periods, and the uncertified steps that one replica cannot verify, usually at most 16; the controller gets `is_state_lost`.

**What no rule can avoid.** A liar that claims a restart, beside a replica that is cut off, sends the same messages as the real sequence. The lagging replica can then
stall, trust its peer's state, or give that state up. The first is this bug. `scripts/check-model` shows that the second admits a forged value, and that the third
can lose a decided slot without a restart, but no certified one. `known_issue_a_false_restart_beside_a_lagging_and_a_silent_replica_loses_uncertified_steps` shows it on the code.

**Beside a liar.** One more attempt applied rule Y however many peers claim to remember their votes. One of 1,500 schedules of `leader-restart-byzantine` stalled with it as without it, so it was undone. It would also let a
false restart beside one failed link lose steps, though 15,000 schedules of other scenarios did not show that. A liar can support the commit towards its holder and stay silent towards the other replica, exactly as a correct replica behind a failed link does. Only
signed reports that the holder passes on would tell the two apart; that has not been built. The stall can end if the restarted replica can verify the commit; see [protocol-34](protocol-34-stall-beside-two-proposers.md).
