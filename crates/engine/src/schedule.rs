//! Which lane a worker serves next: its usual ones, then those that are unattended or whose work is overdue.

use crate::lane::Lane;
use crate::link::{Inbox, Sender};
use crate::{BlockWriter, Host, Node, Poll, Worker};
use crossbeam_utils::CachePadded;
use quorumloop_wire::Time;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};

/// A worker renews its attendance no more often, to spare the other cores' caches.
const ATTENDANCE_INTERVAL: Time = 20_000;
/// How soon to look again at a lane that another worker has locked.
const LOCK_RETRY_DELAY: Time = 20_000;

/// What a worker tells the others about itself. Times are monotonic.
struct Attendance {
    /// Until this time its usual lanes are left to it. Taking one over moves its state to a cold cache, so that
    /// happens only if the worker has stalled or asks for it.
    attended_until: AtomicI64,
    /// The lane from which it holds unfinished work.
    lane_index: AtomicUsize,
    /// [`Time::MAX`] if it holds nothing.
    overdue_at: AtomicI64,
}

/// What the workers of a node share.
pub struct Board<State> {
    pub node: Node,
    pub lanes: Vec<Lane<State>>,
    attendances: Vec<CachePadded<Attendance>>,
}

impl<State> Board<State> {
    #[inline]
    fn get_attended_time(&self, lane_index: usize) -> Time {
        self.attendances[self.node.get_usual_worker(lane_index)].attended_until.load(Relaxed)
    }
}

/// The part of a worker that is the same in every role.
pub struct Station<State> {
    pub board: Arc<Board<State>>,
    pub inbox: Inbox,
    pub sender: Sender,
    pub block: BlockWriter,
    pub duty: Duty,
}

/// A worker's identity on the [`Board`].
pub struct Duty {
    index: usize,
    /// The lanes that this worker usually serves.
    pub usual_lanes: Vec<usize>,
    other_lanes: Vec<usize>,
    has_assignment: bool,
}

impl Duty {
    /// Asks the other workers to repeat the lane's work unless this worker is done by `overdue_at`.
    #[inline]
    pub fn announce_work<State>(&mut self, board: &Board<State>, lane_index: usize, overdue_at: Time) {
        let attendance = &board.attendances[self.index];
        attendance.lane_index.store(lane_index, Relaxed);
        attendance.overdue_at.store(overdue_at, Relaxed);
        self.has_assignment = true;
    }

    /// Hands this worker's lanes to the others at once, because it is starting something long.
    pub fn leave_lanes<State>(&self, board: &Board<State>, host: &mut dyn Host) {
        board.attendances[self.index].attended_until.store(0, Relaxed);
        host.wake_workers();
    }

    /// The usual lanes, then those that their usual worker is not attending.
    pub fn get_open_lanes<State>(&self, board: &Board<State>, now: Time) -> impl Iterator<Item = usize> {
        let is_unattended = move |index: &&usize| now >= board.get_attended_time(**index);
        self.usual_lanes.iter().chain(self.other_lanes.iter().filter(is_unattended)).copied()
    }
}

/// What a role does with its lanes.
pub trait Service: Send + 'static {
    type State: Send;
    /// How long a worker may go without polling before others take over its lanes, in percent of the delay bound.
    const TAKEOVER_PERCENT: Time;

    /// Reads the lane's links, runs its timers and does its most urgent work. Returns false if there was none.
    fn serve_lane(
        &mut self,
        station: &mut Station<Self::State>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool;

    /// Returns the lane to which the last visit must deliver results.
    fn find_unfinished_lane(&self) -> Option<usize> {
        None
    }

    /// Does work that must not delay urgent work. If there is none, returns the time at which there will be.
    fn serve_background(&mut self, _: &mut Station<Self::State>, _now: Time, _: &mut dyn Host) -> Result<(), Time> {
        Err(Time::MAX)
    }
}

struct ScheduledWorker<S: Service> {
    station: Station<S::State>,
    service: S,
    /// The same as in `station`, which the service borrows.
    board: Arc<Board<S::State>>,
}

pub fn create_workers<S: Service>(
    node: Node,
    lanes: Vec<Lane<S::State>>,
    mut create_service: impl FnMut(&Node) -> S,
) -> Vec<Box<dyn Worker>> {
    // Enough for a visit in which every loop of a shard installs a checkpoint, or a full inbox of votes.
    let block_capacity = (1 << 17) + node.get_shard_size_max() * (2048 + node.cluster.settings.state_size);
    let create_attendance =
        |_| Attendance { attended_until: 0.into(), lane_index: 0.into(), overdue_at: Time::MAX.into() }.into();
    let board = Arc::new(Board { attendances: (0..node.worker_count).map(create_attendance).collect(), node, lanes });
    let create_worker = |index| -> Box<dyn Worker> {
        let (usual_lanes, mut other_lanes): (Vec<_>, Vec<_>) =
            (0..board.lanes.len()).partition(|&lane| board.node.get_usual_worker(lane) == index);
        // Idle workers start at different lanes, and from the end that the usual workers reach last.
        other_lanes.reverse();
        let rotation = index.min(other_lanes.len());
        other_lanes.rotate_left(rotation);
        let station = Station {
            board: board.clone(),
            inbox: Inbox::new(),
            sender: Sender::new(&board.node, index),
            block: BlockWriter::new(block_capacity),
            duty: Duty { index, usual_lanes, other_lanes, has_assignment: false },
        };
        Box::new(ScheduledWorker { station, service: create_service(&board.node), board: board.clone() })
    };
    (0..board.node.worker_count).map(create_worker).collect()
}

impl<S: Service> ScheduledWorker<S> {
    /// Returns the time of the next timer if there was nothing to do.
    fn serve_next(&mut self, now: Time, host: &mut dyn Host) -> Result<(), Time> {
        let Self { station, service, board } = self;
        if let Some(lane_index) = service.find_unfinished_lane() {
            service.serve_lane(station, lane_index, now, host);
            return Ok(());
        }
        let mut wake_at = request_overdue_work(board, now);
        for position in 0..board.lanes.len() {
            let Duty { usual_lanes, other_lanes, .. } = &station.duty;
            let lane_index =
                usual_lanes.get(position).copied().unwrap_or_else(|| other_lanes[position - usual_lanes.len()]);
            let (lane, attended_until) = (&board.lanes[lane_index], board.get_attended_time(lane_index));
            if position >= usual_lanes.len() && now < attended_until {
                wake_at = wake_at.min(attended_until);
            } else if lane.is_locked() {
                station.inbox.throttled_until = Some(now + LOCK_RETRY_DELAY);
            } else if service.serve_lane(station, lane_index, now, host) {
                return Ok(());
            } else {
                wake_at = wake_at.min(lane.wake_at.load(Relaxed));
            }
        }
        service.serve_background(station, now, host).map_err(|background_at| background_at.min(wake_at))
    }
}

/// Marks the lanes whose work another worker has held for too long. Returns when to look again.
fn request_overdue_work<State>(board: &Board<State>, now: Time) -> Time {
    let mut wake_at = Time::MAX;
    for attendance in &board.attendances {
        let overdue_at = attendance.overdue_at.load(Relaxed);
        if now >= overdue_at && attendance.overdue_at.compare_exchange(overdue_at, Time::MAX, Relaxed, Relaxed).is_ok()
        {
            let lane = &board.lanes[attendance.lane_index.load(Relaxed)];
            lane.needs_repeat.fetch_or(lane.repeat_budget.try_spend_token(now), Relaxed);
        }
        wake_at = wake_at.min(overdue_at);
    }
    wake_at
}

impl<S: Service> Worker for ScheduledWorker<S> {
    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        let now = host.read_clock().monotonic;
        let attended_until = &self.board.attendances[self.station.duty.index].attended_until;
        let renewed_until = now + self.board.node.cluster.settings.timing.delay_bound_ns * S::TAKEOVER_PERCENT / 100;
        if renewed_until > attended_until.load(Relaxed) + ATTENDANCE_INTERVAL {
            attended_until.store(renewed_until, Relaxed);
        }
        let result = self.serve_next(now, host);
        let duty = &mut self.station.duty;
        if duty.has_assignment && self.service.find_unfinished_lane().is_none() {
            duty.has_assignment = false;
            self.board.attendances[duty.index].overdue_at.store(Time::MAX, Relaxed);
        }
        let throttled_until = self.station.inbox.throttled_until.take();
        match result {
            Ok(()) => Poll::Busy,
            Err(wake_at) => Poll::Idle {
                wake_at: throttled_until.map_or(wake_at, |time| time.min(wake_at)),
                is_throttled: throttled_until.is_some(),
            },
        }
    }
}
