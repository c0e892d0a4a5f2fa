//! Which lane a worker serves next: its usual ones, then those that are unattended or whose work is overdue.

use crate::lane::Lane;
use crate::link::{Inbox, Sender};
use crate::{BlockWriter, Host, Node, Poll, Worker};
use crossbeam_utils::CachePadded;
use quorumloop_wire::Time;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};

/// How long a lane is left to its usual worker after that worker last looked at it.
const TAKEOVER_DELAY: Time = 50_000;
/// The usual worker renews its claim no more often, to spare the other cores' caches.
const ATTENDANCE_INTERVAL: Time = 10_000;
/// How soon to look again at a lane that another worker has locked.
const LOCK_RETRY_DELAY: Time = 20_000;

/// Work that a worker has taken out of a lane and not yet finished.
struct Assignment {
    lane_index: AtomicUsize,
    /// Monotonic; [`Time::MAX`] if the worker holds nothing.
    overdue_at: AtomicI64,
}

/// What the workers of a node share.
pub struct Board<State> {
    pub node: Node,
    pub lanes: Vec<Lane<State>>,
    assignments: Vec<CachePadded<Assignment>>,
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
        let assignment = &board.assignments[self.index];
        assignment.lane_index.store(lane_index, Relaxed);
        assignment.overdue_at.store(overdue_at, Relaxed);
        self.has_assignment = true;
    }

    /// Hands this worker's lanes to the others at once, because it is starting something long.
    pub fn leave_lanes<State>(&self, board: &Board<State>, host: &mut dyn Host) {
        self.usual_lanes.iter().for_each(|&index| board.lanes[index].attended_until.store(0, Relaxed));
        host.wake_workers();
    }

    /// The usual lanes, then those that their usual worker is not attending.
    pub fn get_open_lanes<State>(&self, board: &Board<State>, now: Time) -> impl Iterator<Item = usize> {
        let is_unattended = move |index: &&usize| now >= board.lanes[**index].attended_until.load(Relaxed);
        self.usual_lanes.iter().chain(self.other_lanes.iter().filter(is_unattended)).copied()
    }
}

/// What a role does with its lanes.
pub trait Service: Send + 'static {
    type State: Send;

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
    let create_assignment = |_| Assignment { lane_index: 0.into(), overdue_at: Time::MAX.into() }.into();
    let board = Arc::new(Board { assignments: (0..node.worker_count).map(create_assignment).collect(), node, lanes });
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
        let mut wake_at = Time::MAX;
        for position in 0..board.lanes.len() {
            let usual_count = station.duty.usual_lanes.len();
            if position == usual_count {
                wake_at = wake_at.min(request_overdue_work(board, now));
            }
            let usual_index = station.duty.usual_lanes.get(position).copied();
            let lane_index = usual_index.unwrap_or_else(|| station.duty.other_lanes[position - usual_count]);
            let lane = &board.lanes[lane_index];
            let attended_until = lane.attended_until.load(Relaxed);
            if usual_index.is_none() && now < attended_until {
                wake_at = wake_at.min(lane.wake_at.load(Relaxed).max(attended_until));
                continue;
            }
            if usual_index.is_some() && attended_until < now + TAKEOVER_DELAY - ATTENDANCE_INTERVAL {
                lane.attended_until.store(now + TAKEOVER_DELAY, Relaxed);
            }
            if lane.is_locked() {
                station.inbox.throttled_until = Some(now + LOCK_RETRY_DELAY);
            } else if service.serve_lane(station, lane_index, now, host) {
                return Ok(());
            } else {
                wake_at = wake_at.min(lane.wake_at.load(Relaxed));
            }
        }
        if station.duty.other_lanes.is_empty() {
            wake_at = wake_at.min(request_overdue_work(board, now));
        }
        service.serve_background(station, now, host).map_err(|background_at| background_at.min(wake_at))
    }
}

/// Marks the lanes whose work another worker has held for too long. Returns when to look again.
fn request_overdue_work<State>(board: &Board<State>, now: Time) -> Time {
    let mut wake_at = Time::MAX;
    for assignment in &board.assignments {
        let overdue_at = assignment.overdue_at.load(Relaxed);
        if now >= overdue_at && assignment.overdue_at.compare_exchange(overdue_at, Time::MAX, Relaxed, Relaxed).is_ok()
        {
            let lane = &board.lanes[assignment.lane_index.load(Relaxed)];
            lane.needs_repeat.fetch_or(lane.repeat_budget.try_spend_token(now), Relaxed);
        }
        wake_at = wake_at.min(overdue_at);
    }
    wake_at
}

impl<S: Service> Worker for ScheduledWorker<S> {
    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        let now = host.read_clock().monotonic;
        let result = self.serve_next(now, host);
        let duty = &mut self.station.duty;
        if duty.has_assignment && self.service.find_unfinished_lane().is_none() {
            duty.has_assignment = false;
            self.board.assignments[duty.index].overdue_at.store(Time::MAX, Relaxed);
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
