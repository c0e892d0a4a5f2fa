//! Applies a schedule's faults to the processes, the clocks and the adversary.

use super::{Event, Simulation, trace};
use crate::swarm::process::Process;
use crate::swarm::scenario::NodeFault;
use crate::swarm::schedule::{ACTUATOR, Fault, HOP};
use quorumloop_protocol::Actuator;
use quorumloop_wire::{Kind, ReplicaSet};

impl Simulation<'_> {
    pub(super) fn inject_fault(&mut self, fault: Fault) {
        trace!(self, "fault {fault:?}");
        match fault {
            Fault::Crash(replica) => self.processes[replica] = None,
            Fault::Restart(replica) => self.restart_process(replica),
            Fault::Pause { replica, until } => {
                self.processes[replica].iter_mut().for_each(|process| process.paused_until = until);
            }
            Fault::StepClock { node, error } => {
                self.clocks.errors[node] = error;
                self.disrupt_replicas(ReplicaSet::from_predicate(|replica| replica == node));
            }
            Fault::CorruptSteps(replica) | Fault::FailSteps(replica) => {
                let outbox = &mut self.processes[replica].as_mut().expect("the affected replica runs").outbox;
                for (state, control_loop) in outbox.loops.iter_mut().zip(&mut self.loops) {
                    let node_fault = control_loop.schedule.scenario.node_fault;
                    (state.fails_steps, state.corrupts_steps) =
                        (node_fault == NodeFault::FailedSteps, node_fault == NodeFault::Corruption);
                    if state.fails_steps || state.corrupts_steps {
                        control_loop.disrupted = control_loop.disrupted.add_replica(replica);
                    }
                    if state.corrupts_steps {
                        control_loop.safety.corrupted = ReplicaSet::from_replica(replica);
                    }
                }
            }
            Fault::RestartActuator => {
                let clock = self.clocks.restart_node(ACTUATOR, self.now);
                for control_loop in &mut self.loops {
                    control_loop.actuator = Actuator::new(&self.schedule.settings, clock);
                    control_loop.liveness.record_actuator_restart();
                }
            }
            Fault::RepairByzantine => self.repair_replica(),
            Fault::TurnByzantine(replica) => self.turn_byzantine(replica),
            Fault::ExpectRejoin(replica) => {
                self.loops.iter_mut().for_each(|control_loop| control_loop.liveness.expect_rejoin(self.now, replica));
            }
        }
    }

    fn disrupt_replicas(&mut self, replicas: ReplicaSet) {
        self.loops
            .iter_mut()
            .for_each(|control_loop| control_loop.disrupted = control_loop.disrupted.add_replicas(replicas));
    }

    fn repair_replica(&mut self) {
        let Some(replica) = self.processes.iter().position(Option::is_none) else { return };
        let (clock, random) = (self.clocks.restart_node(replica, self.now), self.random.fork_generator());
        self.processes[replica] = Some(Process::start_from_first_checkpoint(self.schedules, replica, clock, random));
        let period = self.schedule.settings.timing.get_period(self.now);
        for control_loop in &mut self.loops {
            control_loop.evicted_adversary = control_loop.adversary.take();
            control_loop.safety.repaired_in = control_loop.safety.repaired_in.min(period);
            control_loop.record_restart(replica);
        }
    }

    /// A repaired replica counts as faulty until it has caught up, so this does nothing before that.
    fn turn_byzantine(&mut self, replica: usize) {
        let is_behind = |process: &Process| {
            self.schedules.iter().any(|schedule| process.replica.has_forgotten_votes(schedule.loop_index))
        };
        if self.processes.iter().flatten().any(is_behind) {
            return;
        }
        for control_loop in &mut self.loops {
            control_loop.adversary = control_loop.evicted_adversary.take().map(|adversary| adversary.move_to(replica));
            control_loop.safety.liars = control_loop.safety.liars.add_replica(replica);
        }
        self.processes[replica] = None;
        self.events.retain(|_, event| !matches!(event, Event::Completion(owner, _) if *owner == replica));
    }

    /// The old process loses its jobs, and stops between any two sends of its last broadcasts.
    fn restart_process(&mut self, replica: usize) {
        let clock = self.clocks.restart_node(replica, self.now);
        self.processes[replica].iter_mut().for_each(|process| process.restart_from_disk(clock));
        self.loops.iter_mut().for_each(|control_loop| control_loop.record_restart(replica));
        self.events.retain(|_, event| match event {
            Event::Completion(owner, _) => *owner != replica,
            Event::Arrival { packet, .. } if packet.kind == Kind::EarlyOutputs => true,
            Event::Arrival { packet, .. } => packet.sender != replica || self.random.draw_chance(50),
            _ => true,
        });
    }

    /// May pause the replica. Returns how many packets it sends before that.
    pub(super) fn draw_stall(&mut self, replica: usize, effect_count: usize) -> usize {
        let rested_at = self.now - 2 * self.schedule.get_period_ns();
        let is_stalling = self.schedule.scenario.node_fault == NodeFault::Stalls
            && self.now + 20 * HOP < self.schedule.faults_end_at
            && self.processes.iter().flatten().all(|process| process.paused_until < rested_at)
            && self.random.draw_chance(4);
        if !is_stalling {
            return usize::MAX;
        }
        let until = self.now + self.random.draw_number(HOP / 2..=20 * HOP);
        self.inject_fault(Fault::Pause { replica, until });
        self.random.draw_index(3 * effect_count + 1)
    }
}
