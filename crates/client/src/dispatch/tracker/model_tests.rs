//! Runs concurrent trackers against the real command rules in virtual time, and compares each outcome with the executed steps.
//!
//! A seed chooses the requests, retries and killed clients, the disks' delays, a key that the replicas learn late, pauses and power
//! losses, which often follow a tracker's transition. The last replica replays every frame that it has seen.

use super::*;
use fastrand::Rng;
use std::collections::BTreeMap;

const TIMING: Timing = Timing { period_ns: 20_000_000, delay_bound_ns: 200_000, sensor_delay_ns: 0 };
const FIRST_PERIOD: Period = 1_000_000;
const CERTIFICATE_INTERVAL: Period = 16;
const LATE_SIGNER: SignerId = 2;
const LIAR: usize = 3;

#[derive(Clone, Default)]
struct Snapshot {
    period: Period,
    time: LoopTime,
    commands: CommandState,
    /// The id of each request that this state's steps have accepted.
    history: Vec<u64>,
}

#[derive(Default)]
struct Replica {
    saved: Snapshot,
    mailbox: Vec<Command>,
    last_executed_change: Option<Period>,
}

struct Client {
    tracker: Tracker,
    signer: SignerId,
    started_at: Instant,
    /// When it has got its outcome, or is killed.
    end_period: Period,
}

struct Model {
    generator: Rng,
    start: Instant,
    period: Period,
    head: Snapshot,
    certified: Snapshot,
    replicas: [Replica; REPLICA_COUNT],
    seen_frames: Vec<Command>,
    /// The ends of a power loss, of a pause, and of a fault of all disks.
    down_until: Period,
    paused_until: Period,
    disks_fail_until: Period,
    starts_epoch: bool,
    has_late_key: bool,
    clients: Vec<Client>,
    /// By id: the periods of the steps that have accepted it, also of lost ones.
    acceptances: BTreeMap<u64, Vec<Period>>,
    /// By period: the value that the step has got, and whether the loop was tripped.
    outputs: BTreeMap<Period, (Option<f32>, bool)>,
}

impl Model {
    fn new(seed: u64) -> Self {
        Self {
            generator: Rng::with_seed(seed),
            start: Instant::now(),
            period: FIRST_PERIOD,
            head: Snapshot::default(),
            certified: Snapshot::default(),
            replicas: Default::default(),
            seen_frames: Vec::new(),
            down_until: 0,
            paused_until: 0,
            disks_fail_until: 0,
            starts_epoch: true,
            has_late_key: false,
            clients: Vec::new(),
            acceptances: BTreeMap::new(),
            outputs: BTreeMap::new(),
        }
    }

    fn get_instant(&self) -> Instant {
        self.start + to_duration(TIMING.get_tick(self.period - FIRST_PERIOD))
    }

    /// The value of a command is the index of its client.
    fn start_client(&mut self) {
        let generator = &mut self.generator;
        let command = request::Command {
            values: [self.clients.len() as f32].into_iter().collect(),
            activation: Activation::Delay(Duration::from_millis(generator.choice([250, 250, 3000]).unwrap())),
            duration: generator.bool().then(|| Duration::from_millis(generator.u64(100..3000))),
            ..Default::default()
        };
        let request = match generator.u8(..12) {
            0 => Request::Trip,
            1..4 => Request::Reset,
            4 => Request::CancelPending,
            _ => Request::Command(command),
        };
        let is_retry = request != Request::Reset && generator.u8(..4) == 0;
        let issued_at = TIMING.get_tick(self.period - if is_retry { generator.i64(0..200) } else { 0 });
        let id = ((issued_at as u64 / 1_000_000) << RANDOM_ID_BIT_COUNT) + self.clients.len() as u64;
        let end_period = if generator.u8(..10) == 0 { self.period + generator.i64(1..40) } else { Period::MAX };
        let signer = if generator.u8(..5) == 0 { LATE_SIGNER } else { 1 };
        let (started_at, is_ordered) = (self.get_instant(), is_retry || request == Request::Reset);
        let mut tracker = Tracker::new(request, id, TIMING, Default::default(), started_at);
        tracker.issued_at = is_ordered.then_some(issued_at);
        self.clients.push(Client { tracker, signer, started_at, end_period });
    }

    fn submit_command(&mut self, index: usize, command: &Command) -> Option<Refusal> {
        if command.signer == LATE_SIGNER && !self.has_late_key {
            return Some(Refusal::default());
        }
        let replica = &mut self.replicas[index];
        if !replica.mailbox.contains(command) {
            replica.mailbox.push(command.clone());
            replica.last_executed_change = replica.last_executed_change.max(Some(self.period));
        }
        None
    }

    /// The loop resumes from the newest state that 2 disks have.
    fn lose_power(&mut self) {
        let mut states = Vec::from_iter(self.replicas.iter().map(|replica| replica.saved.clone()));
        states.sort_by_key(|state| state.period);
        (self.head, self.certified) = (states[2].clone(), states[2].clone());
        self.replicas = std::array::from_fn(|_| Replica { saved: self.head.clone(), ..Replica::default() });
        (self.down_until, self.starts_epoch) = (self.period + self.generator.i64(2..120), true);
    }

    fn execute_step(&mut self) {
        let (period, head) = (self.period, &mut self.head);
        let step = StepTime { period, period_ns: TIMING.period_ns };
        let is_new_epoch = std::mem::take(&mut self.starts_epoch);
        head.time.advance(period, step.period_ns, is_new_epoch);
        if is_new_epoch {
            head.commands.epoch = period;
            head.time.accept_offer(quorumloop_controller::TimeOffer::new(0, 1), period, step.period_ns, false);
        }
        // The liar offers whatever one correct replica does.
        let mut offers = Vec::from_iter(self.replicas[..LIAR].iter().flat_map(|replica| &replica.mailbox));
        offers.retain(|command| command.periods.contains(&period));
        offers.sort_by_key(|command| !command.is_immediate_trip());
        match offers.into_iter().find(|command| head.commands.apply_command(command, &mut head.time, step).is_ok()) {
            Some(&Command { id, .. }) => {
                head.history.push(id);
                self.acceptances.entry(id).or_default().push(period);
                self.replicas.iter_mut().for_each(|replica| replica.last_executed_change = Some(period));
            }
            None => head.commands.advance_to(&head.time, step),
        }
        let value = head.commands.find_values_in_force(head.time.get_interval()).map(|values| values[0]);
        self.outputs.insert(period, (value, head.commands.is_tripped));
        head.period = period;
        if period % CERTIFICATE_INTERVAL == 0 {
            self.certified = head.clone();
        }
        for replica in self.replicas.iter_mut().filter(|_| period >= self.disks_fail_until) {
            if self.generator.u8(..8) == 0 {
                replica.saved = self.certified.clone();
            }
        }
    }

    /// Does what a session does in one period. Returns true if the tracker has made a transition.
    fn advance_client(&mut self, index: usize) -> bool {
        let (now, wall_time) = (self.get_instant(), TIMING.get_tick(self.period));
        let describe_progress =
            |it: &Tracker| (it.attempt_count, it.is_reading(), it.views[0].verdict, it.result.is_some());
        let former_progress = describe_progress(&self.clients[index].tracker);
        for replica in 0..REPLICA_COUNT {
            if self.period < self.down_until {
                self.clients[index]
                    .tracker
                    .store_failure(replica, Failure { is_port_closed: true, ..Failure::default() });
                continue;
            }
            if let Some(command) = self.clients[index].tracker.find_submission(replica).cloned() {
                let answer = self.submit_command(replica, &command);
                self.clients[index].tracker.store_answer(replica, answer);
                self.seen_frames.extend((replica == LIAR).then_some(command));
            }
            let (tracker, Snapshot { period, time, commands, .. }) =
                (&mut self.clients[index].tracker, &self.certified);
            if tracker.needs_poll(replica, now) {
                let Replica { saved, last_executed_change, .. } = &self.replicas[replica];
                // The liar claims to have saved every state, and to have executed no command.
                let view = LoopView {
                    period: *period,
                    time: *time,
                    certified: commands.clone(),
                    saved: (replica != LIAR).then(|| saved.commands.clone().into()),
                    is_epoch_start: false,
                    member_generation: 0,
                    saved_epochs: Vec::from_iter((replica != LIAR).then_some(saved.commands.epoch)),
                    last_executed_change: if replica == LIAR { Some(1) } else { *last_executed_change },
                };
                tracker.store_state(replica, Some(view), now);
            }
        }
        let Client { tracker, signer, started_at, end_period } = &mut self.clients[index];
        tracker.update_result(now);
        if tracker.is_reading() {
            let (started_at, utc) = (*started_at, Some(wall_time));
            let time =
                SigningTime { timing: TIMING, started_at, now, loop_time: wall_time, is_precise: true, wall_time, utc };
            tracker.start_attempt(&time, *signer, false);
        }
        if tracker.result.is_some() {
            *end_period = self.period;
        }
        describe_progress(tracker) != former_progress
    }

    fn run_period(&mut self, has_events: bool) {
        self.period += 1;
        match self.generator.u32(..1000) {
            _ if !has_events => {}
            0..25 => self.start_client(),
            25..35 => self.has_late_key = !self.has_late_key,
            35 => self.paused_until = self.period + self.generator.i64(10..300),
            36 => self.disks_fail_until = self.period + self.generator.i64(10..500),
            _ => {}
        }
        if self.period >= self.down_until {
            let replays =
                Vec::from_iter(self.seen_frames.iter().filter(|it| it.periods.contains(&self.period)).cloned());
            replays.iter().for_each(|command| _ = self.submit_command(0, command));
        }
        if self.period >= self.down_until.max(self.paused_until) {
            self.execute_step();
        }
        for index in 0..self.clients.len() {
            let has_transition = self.period < self.clients[index].end_period && self.advance_client(index);
            if has_transition && has_events && self.generator.u8(..25) == 0 {
                self.lose_power();
            }
        }
    }

    /// Returns the name of the outcome, or `None` if the client was killed first.
    fn check_client(&self, index: usize) -> Option<String> {
        let Client { tracker, end_period, .. } = &self.clients[index];
        let acceptances = self.acceptances.get(&tracker.id).map_or(&[][..], Vec::as_slice);
        assert!(tracker.is_repeatable() || acceptances.len() <= 1, "accepted in the periods {acceptances:?}");
        let position = self.head.history.iter().position(|&id| id == tracker.id);
        if let Some(position) =
            position.filter(|_| tracker.issued_at.is_some() && matches!(tracker.request, Request::Command(_)))
        {
            let is_later = |&id: &u64| id >> RANDOM_ID_BIT_COUNT > tracker.id >> RANDOM_ID_BIT_COUNT;
            assert!(!self.head.history[..position].iter().any(is_later), "a retry has followed a later request");
        }
        let outcome = &tracker.result.as_ref()?.outcome;
        let has_value = |(_, output): (_, &(Option<f32>, bool))| output.0 == Some(index as f32);
        let is_true = match *outcome {
            Outcome::InEffect { period } => {
                let (value, is_tripped) = self.outputs[&period];
                position.is_some()
                    && match tracker.request {
                        Request::Command(_) => value == Some(index as f32),
                        Request::Trip => is_tripped,
                        Request::Reset => !is_tripped,
                        _ => acceptances.contains(&period),
                    }
            }
            Outcome::Pending { .. } | Outcome::Scheduled { .. } => position.is_some(),
            Outcome::Expired | Outcome::Cancelled => !self.outputs.range(end_period + 1..).any(has_value),
            Outcome::Refused { .. } | Outcome::Unreachable { .. } => acceptances.is_empty(),
            Outcome::Unsaved { period, .. } => acceptances.first().is_some_and(|&first| first <= period),
            Outcome::Unconfirmed { .. } => true,
        };
        assert!(is_true, "{:?}: {outcome:?}, accepted in the periods {acceptances:?}", tracker.request);
        Some(serde_json::json!(outcome)["outcome"].as_str()?.into())
    }
}

#[test]
fn every_outcome_holds_through_power_losses_replays_and_concurrent_requests() {
    let mut counts = BTreeMap::<String, usize>::new();
    for seed in 0..300 {
        println!("seed {seed}");
        let mut model = Model::new(seed);
        (0..3000).for_each(|index| model.run_period((50..1500).contains(&index)));
        for name in (0..model.clients.len()).filter_map(|index| model.check_client(index)) {
            *counts.entry(name).or_default() += 1;
        }
        assert!(model.clients.iter().all(|client| client.end_period < model.period), "a client has no outcome");
    }
    println!("{counts:?}");
    let names = ["in_effect", "unsaved", "expired", "cancelled", "refused", "unreachable", "unconfirmed"];
    assert!(names.iter().all(|&name| counts.get(name) >= Some(&5)), "{counts:?}");
    assert!(counts["in_effect"] > 2 * counts["unconfirmed"], "{counts:?}");
}
