//! Passes what a replica sends and executes to the network, the adversary and the checkers.

use super::{Event, Simulation, trace};
use crate::swarm::outbox::Effect;
use crate::swarm::packet::Packet;
use crate::swarm::scenario::NodeFault;
use crate::swarm::schedule::{ACTUATOR, HOP, NODE_COUNT};
use crate::violation::{Violation, check_property};
use quorumloop_wire::Time;
use xxhash_rust::xxh3::xxh3_64_with_seed;

impl Simulation<'_> {
    pub(super) fn apply_effect(
        &mut self,
        index: usize,
        replica: usize,
        effect: Effect,
        send_count: &mut usize,
    ) -> Result<(), Violation> {
        let (loop_id, control_loop) = (self.schedules[index].get_loop_id(), &mut self.loops[index]);
        match effect {
            Effect::Send(recipients, packet) => {
                trace!(self, "send to={recipients:?} {packet:?}");
                let scenario = self.schedule.scenario;
                let has_true_timeline = scenario.has_timeline() && scenario.node_fault != NodeFault::AnyClockSteps;
                control_loop.check_packet(&packet, has_true_timeline || self.clocks.errors[replica] == 0)?;
                let paused_until = self.processes[replica].as_ref().map_or(0, |process| process.paused_until);
                for recipient in recipients.iter() {
                    self.send_packet(
                        index,
                        recipient,
                        &packet,
                        if *send_count == 0 { paused_until - self.now } else { 0 },
                    );
                    *send_count = send_count.saturating_sub(1);
                }
                self.run_adversary(index, |adversary, view| adversary.observe_packet(view, recipients, &packet));
            }
            Effect::Vote(vote) => {
                self.send_packet(index, ACTUATOR, &vote, 0);
                self.run_adversary(index, |adversary, view| adversary.observe_vote(view, &vote));
            }
            Effect::EarlyVote(vote) => self.send_early_vote(index, vote)?,
            Effect::Claimed(proposal) => {
                trace!(self, "step replica={replica} loop={loop_id} {proposal:?}");
                control_loop.safety.check_frames(proposal)?;
            }
            Effect::Executed(executed) => {
                trace!(self, "execute replica={replica} loop={loop_id} {executed:?}");
                control_loop.safety.check_execution(self.now + self.clocks.shift_max, replica, executed)?;
                control_loop.liveness.record_execution(self.now, replica, executed);
                if executed.is_output {
                    control_loop.safety.check_output_shift(executed, self.clocks.read_shift(replica, self.now))?;
                    self.clocks.note_output(replica, executed.proposal.period, self.now);
                }
            }
            Effect::Carried(executed) => {
                trace!(self, "carry replica={replica} loop={loop_id} {executed:?}");
                control_loop.safety.check_frames(executed.proposal)?;
                control_loop.safety.epochs.record_carried_step(executed);
            }
            Effect::Installed(checkpoint, state_hash) => {
                trace!(self, "install replica={replica} loop={loop_id} {checkpoint:?}");
                control_loop.safety.epochs.check_installation(checkpoint, state_hash)?;
                control_loop.liveness.record_advance(self.now, replica);
            }
            Effect::Restarted(cause) => {
                trace!(self, "restart replica={replica} loop={loop_id} cause={cause:?}");
                control_loop.check_restart(replica, cause)?;
            }
            Effect::Stalled => control_loop.liveness.record_alarm(self.now),
        }
        Ok(())
    }

    fn hash_packet(&mut self, recipient: usize, packet: &Packet) {
        let route = (self.now as u64) << 8 | (packet.sender * NODE_COUNT + recipient) as u64;
        self.packet_hash = xxh3_64_with_seed(&packet.bytes, self.packet_hash ^ route);
    }

    pub(super) fn send_packet(&mut self, index: usize, recipient: usize, packet: &Packet, extra_delay: Time) {
        self.hash_packet(recipient, packet);
        if recipient == ACTUATOR || self.processes[recipient].is_some() {
            for delay in self.loops[index].network.draw_delays(self.now, recipient, packet).into_iter().flatten() {
                self.push_event(
                    self.now + delay + extra_delay,
                    Event::Arrival { index, recipient, packet: packet.clone() },
                );
            }
        }
    }

    fn send_early_vote(&mut self, index: usize, vote: Packet) -> Result<(), Violation> {
        let loop_index = self.schedules[index].loop_index;
        let is_voting =
            self.processes[vote.sender].as_ref().is_some_and(|process| process.replica.is_voting(loop_index));
        check_property!(is_voting, "no early vote before rejoin", "{vote:?}");
        self.hash_packet(ACTUATOR, &vote);
        trace!(self, "send to=actuator {vote:?}");
        let byzantine = self.loops[index].adversary.as_ref().map(|adversary| adversary.index);
        for (delay, packet) in self.loops[index].early_traffic.draw_arrivals(vote, byzantine) {
            self.push_event(self.now + delay, Event::Arrival { index, recipient: ACTUATOR, packet });
        }
        Ok(())
    }
}
