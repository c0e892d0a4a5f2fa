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
    /// Of its configuration.
    restore_id: u64,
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
    restore_id: u64,
    /// The replicas run the operator's last trip, and no snapshot of it.
    has_new_trip: bool,
    nodes: [ActuatorNode; 2],
}

impl Site {
    fn new(seed: u64) -> Self {
        let nodes = [(); _].map(|()| ActuatorNode {
            actuator: Actuator::new(&create_settings(), create_clock(1000, 0)),
            is_connected: true,
            restore_id: 0,
            partner_history: TripHistory::default(),
            has_open_trip: false,
        });
        let state = State::default();
        Self { seed, state, epoch: 1, period: 1010, last_tag: 0, restore_id: 0, has_new_trip: false, nodes }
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
        self.restore_id = self.last_tag.into();
        (0..2).filter(|&index| self.nodes[index].is_connected).collect::<Vec<_>>().into_iter().for_each(|index| {
            self.restart_node(index);
        });
    }

    fn restart_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let (saved, is_restored) = (node.actuator.get_trips(), node.restore_id != self.restore_id);
        node.actuator = Actuator::new(&create_settings(), create_clock(self.period, 0))
            .with_saved_trips(if is_restored { saved.add_restore(self.restore_id) } else { saved })
            .with_tripped_epoch(node.actuator.find_tripped_epoch());
        (node.is_connected, node.restore_id, node.partner_history) = (true, self.restore_id, TripHistory::default());
    }

    fn restart_with_empty_disk(&mut self, index: usize) {
        self.nodes[index].actuator = Actuator::new(&create_settings(), create_clock(self.period, 0));
        (self.nodes[index].restore_id, self.nodes[index].has_open_trip) = (self.restore_id, false);
        self.restart_node(index);
    }

    /// Runs a period after each trip and each reset.
    fn trip_and_reset(&mut self, trip_count: usize) {
        for change_loop in [Site::trip_loop, Site::reset_loop].repeat(trip_count) {
            change_loop(self);
            self.run_period();
        }
    }

    /// Disconnects node 1 during a trip, which is then reset.
    fn stop_node_in_trip(&mut self) {
        self.trip_loop();
        self.run_period();
        self.nodes[1].is_connected = false;
        self.reset_loop();
        self.run_period();
    }

    fn exchange_trips(&mut self) {
        let histories = [1, 0].map(|index| self.nodes[index].actuator.get_trips());
        if self.nodes[0].restore_id == self.nodes[1].restore_id {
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
fn a_node_refuses_a_healthy_loop_only_if_it_has_stopped_during_a_trip_and_missed_two_more() {
    let mut return_count = 0;
    for seed in 0..10_000 {
        let (mut generator, mut site) = (fastrand::Rng::with_seed(seed), Site::new(seed));
        let mut snapshots = vec![State::default()];
        // Of node 1, since its last application.
        let (mut has_stopped_in_trip, mut missed_trip_count) = (false, 0);
        for _ in 0..40 {
            let last_tag = site.last_tag;
            match generator.u8(..14) {
                0..3 => site.trip_loop(),
                3..6 => site.reset_loop(),
                6 => site.load_disks(site.state),
                7 => site.restore_backup(snapshots[generator.usize(..snapshots.len())]),
                8 | 9 => site.nodes[1].is_connected = false,
                10 => site.restart_node(generator.usize(..2)),
                11 => site.restart_with_empty_disk(0),
                _ => {
                    site.exchange_trips();
                    // A node that only reaches its partner learns the trip from that.
                    has_stopped_in_trip |= site.state.is_tripped;
                }
            }
            snapshots.push(site.state);
            missed_trip_count += site.last_tag - last_tag;
            if has_stopped_in_trip && missed_trip_count >= 2 {
                break;
            }
            assert_eq!(site.run_period(), [true, site.nodes[1].is_connected], "seed={seed}");
            if site.nodes[1].is_connected {
                return_count += usize::from(missed_trip_count >= 2);
                (has_stopped_in_trip, missed_trip_count) = (site.state.is_tripped, 0);
            }
        }
    }
    assert!(return_count > 500, "return_count is {return_count}");
}

#[test]
fn a_node_that_has_missed_a_restore_of_any_backup_follows_the_restored_loop() {
    for (earlier_trip_count, abandoned_trip_count) in (0..4).flat_map(|count| (0..4).map(move |it| (count, it))) {
        for (is_stopped_in_trip, later_trip_count) in [(true, 0), (true, 1), (false, 0), (false, 2), (false, 3)] {
            let mut site = Site::new(0);
            site.trip_and_reset(earlier_trip_count);
            let backup = site.state;
            site.trip_and_reset(abandoned_trip_count);
            if is_stopped_in_trip {
                site.stop_node_in_trip();
            }
            site.nodes[1].is_connected = false;
            site.restore_backup(backup);
            site.run_period();
            site.reset_loop();
            site.trip_and_reset(later_trip_count);
            site.restart_node(1);
            let case = (earlier_trip_count, abandoned_trip_count, is_stopped_in_trip, later_trip_count);
            assert_eq!(site.run_period(), [true; 2], "case={case:?}");
        }
    }
}

#[test]
fn a_node_with_an_empty_disk_is_stopped_by_its_partners_trip_only_until_two_more_have_followed() {
    for earlier_trip_count in 0..3 {
        let mut site = Site::new(0);
        site.trip_and_reset(earlier_trip_count);
        let earlier_state = site.state;
        site.stop_node_in_trip();
        site.trip_and_reset(2);
        site.restart_node(1);
        assert_eq!(site.run_period(), [true, false]);
        site.restart_with_empty_disk(0);
        for (state, expected) in [(earlier_state, [false; 2]), (site.state, [true, false])] {
            (0..2).for_each(|_| site.exchange_trips());
            site.load_disks(state);
            assert_eq!(site.run_period(), expected, "earlier_trip_count={earlier_trip_count}");
        }
    }
}

/// Node 1 stops during a trip, runs during the second one after that, and misses its reset.
fn miss_required_reset() -> Site {
    let mut site = Site::new(0);
    site.stop_node_in_trip();
    site.trip_and_reset(1);
    site.restart_node(1);
    site.stop_node_in_trip();
    site.restart_node(1);
    site
}

#[test]
fn a_reset_in_the_epoch_of_its_trip_counts_although_the_node_has_missed_it() {
    assert_eq!(miss_required_reset().run_period(), [true; 2]);
}

#[test]
#[should_panic(expected = "a healthy loop is refused")]
fn known_issue_a_node_that_has_missed_a_required_reset_and_a_new_epoch_applies_the_loop() {
    let mut site = miss_required_reset();
    site.load_disks(site.state);
    assert!(site.run_period()[1], "a healthy loop is refused");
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
