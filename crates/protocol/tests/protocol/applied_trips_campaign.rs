//! Random trips, resets, restores, old and empty disks, and outages of a pair of actuator nodes that keep their disks.

use crate::applied_trips::deliver_in_epoch;
use crate::fixture::{create_clock, create_settings};
use quorumloop_protocol::Actuator;
use quorumloop_wire::{Epoch, Period, TripHistory};

#[derive(Clone, Copy, Default)]
struct State {
    trip_count: u32,
    is_tripped: bool,
    tags: [u16; 2],
}

impl State {
    fn get_history(self) -> TripHistory {
        TripHistory::new(self.trip_count, self.is_tripped, self.tags)
    }
}

struct ActuatorNode {
    actuator: Actuator,
    is_connected: bool,
    /// The restore in its configuration.
    restored: Option<TripHistory>,
    partner_history: TripHistory,
    /// It has applied a new trip, and the operator has ended none since.
    has_open_trip: bool,
}

struct Site {
    seed: u64,
    state: State,
    epoch: Epoch,
    period: Period,
    last_tag: u16,
    restored: Option<TripHistory>,
    /// The replicas run the operator's last trip, and no snapshot of it.
    has_new_trip: bool,
    nodes: [ActuatorNode; 2],
}

impl Site {
    fn new(seed: u64) -> Self {
        let nodes = [(); _].map(|()| ActuatorNode {
            actuator: Actuator::new(&create_settings(), create_clock(1000, 0)),
            is_connected: true,
            restored: None,
            partner_history: TripHistory::default(),
            has_open_trip: false,
        });
        let state = State::default();
        Self { seed, state, epoch: 1, period: 1010, last_tag: 0, restored: None, has_new_trip: false, nodes }
    }

    fn trip_loop(&mut self) {
        self.last_tag += 1;
        let State { trip_count, tags, .. } = self.state;
        self.state = State { trip_count: trip_count + 1, is_tripped: true, tags: [self.last_tag, tags[0]] };
        self.has_new_trip = true;
    }

    fn reset_loop(&mut self) {
        if std::mem::take(&mut self.state.is_tripped) {
            self.has_new_trip = false;
            self.nodes.iter_mut().for_each(|node| node.has_open_trip = false);
        }
    }

    fn load_disks(&mut self, state: State) {
        (self.state, self.epoch, self.has_new_trip) = (state, self.period, false);
    }

    fn restore_backup(&mut self, state: State) {
        self.load_disks(state);
        self.trip_loop();
        self.restored = Some(self.state.get_history());
        (0..2).filter(|&index| self.nodes[index].is_connected).collect::<Vec<_>>().into_iter().for_each(|index| {
            self.restart_node(index);
        });
    }

    fn restart_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let (saved, is_restored) = (node.actuator.get_trips(), node.restored != self.restored);
        let trips = self.restored.filter(|_| is_restored).map_or(saved, |restored| saved.add_restore(restored));
        node.actuator = Actuator::new(&create_settings(), create_clock(self.period, 0)).with_saved_trips(trips);
        (node.is_connected, node.restored, node.partner_history) = (true, self.restored, TripHistory::default());
    }

    fn exchange_trips(&mut self) {
        let histories = [1, 0].map(|index| self.nodes[index].actuator.get_trips());
        if self.nodes[0].restored == self.nodes[1].restored {
            for (node, history) in self.nodes.iter_mut().zip(histories) {
                if std::mem::replace(&mut node.partner_history, history) != history {
                    node.actuator.add_partner_trips(history);
                }
            }
        }
    }

    /// Returns whether each node has applied the period.
    fn run_period(&mut self) -> [bool; 2] {
        self.period += 3;
        self.nodes.each_mut().map(|node| {
            let (position, quorums) = ((self.epoch, self.period), [self.state.get_history()]);
            let is_applied = node.is_connected && deliver_in_epoch(&mut node.actuator, position, &quorums).is_some();
            assert!(!is_applied || self.state.is_tripped || !node.has_open_trip, "seed={}: power in a trip", self.seed);
            assert!(is_applied || !node.is_connected || !self.state.is_tripped, "seed={}: a refused trip", self.seed);
            node.has_open_trip |= is_applied && self.has_new_trip;
            is_applied
        })
    }
}

#[test]
fn no_sequence_of_old_disks_ends_a_trip_and_a_trip_and_a_reset_always_recover() {
    let mut refusal_count = 0;
    for seed in 0..3000 {
        let (mut generator, mut site) = (fastrand::Rng::with_seed(seed), Site::new(seed));
        let mut snapshots = vec![State::default()];
        for _ in 0..60 {
            let (index, snapshot) = (generator.usize(..2), snapshots[generator.usize(..snapshots.len())]);
            match generator.u8(..16) {
                0..4 => site.trip_loop(),
                4..6 => site.reset_loop(),
                6..10 => site.load_disks(snapshot),
                10 => site.restore_backup(snapshot),
                11 => site.nodes[index].is_connected = false,
                12 | 13 => site.restart_node(index),
                _ => site.exchange_trips(),
            }
            snapshots.push(site.state);
            refusal_count += usize::from(!site.run_period()[0] && site.nodes[0].is_connected);
        }
        (0..2).for_each(|index| site.restart_node(index));
        for change_loop in [Site::trip_loop, Site::reset_loop, |site: &mut Site| site.load_disks(site.state)] {
            change_loop(&mut site);
            assert_eq!(site.run_period(), [true; 2], "seed={seed}");
            site.exchange_trips();
        }
    }
    assert!(refusal_count > 10_000, "refusal_count is {refusal_count}");
}

#[test]
fn no_outage_of_one_node_stops_its_partner_and_the_partner_tells_it_the_open_trip() {
    for seed in 0..3000 {
        let (mut generator, mut site) = (fastrand::Rng::with_seed(seed), Site::new(seed));
        let mut snapshots = vec![State::default()];
        for _ in 0..generator.usize(..40) {
            match generator.u8(..12) {
                0..3 => site.trip_loop(),
                3..6 => site.reset_loop(),
                6 => site.load_disks(site.state),
                7 => site.restore_backup(snapshots[generator.usize(..snapshots.len())]),
                8 => site.nodes[1].is_connected = false,
                9 => site.restart_node(generator.usize(..2)),
                _ => site.exchange_trips(),
            }
            snapshots.push(site.state);
            assert!(site.run_period()[0], "seed={seed}");
        }
        site.trip_loop();
        site.run_period();
        site.restart_node(1);
        site.exchange_trips();
        site.nodes[1].has_open_trip = true;
        for _ in 0..5 {
            site.load_disks(snapshots[generator.usize(..snapshots.len())]);
            site.run_period();
        }
    }
}

#[test]
#[should_panic(expected = "power in a trip")]
fn known_issue_a_node_that_cannot_reach_its_partner_refuses_a_state_without_that_ones_trip() {
    let mut site = Site::new(0);
    site.nodes[1].is_connected = false;
    site.trip_loop();
    site.run_period();
    site.restart_node(1);
    site.nodes[1].has_open_trip = true;
    site.load_disks(State::default());
    site.run_period();
}
