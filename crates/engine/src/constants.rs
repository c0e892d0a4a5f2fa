//! Every limit and interval of the engine, with its reason. Times are in nanoseconds. The limits from which ports
//! follow are in `placement.rs`.

use quorumloop_protocol::{FRAME_PERIODS, Timing};
use quorumloop_wire::{Period, Time};

// Workers

/// A visit holds the lock for tens of microseconds. A holder that takes this long has been descheduled.
pub const LOCK_TIMEOUT: Time = 1_000_000;
/// How soon to look again at a lane that another worker is using. This is about the duration of a visit.
pub const LOCK_RETRY_DELAY: Time = 20_000;
/// The shortest time between renewals of a lease. Each renewal invalidates a cache line on the other cores.
pub const LEASE_RENEWAL_INTERVAL: Time = 20_000;
/// A lane that has had no visit for this long precedes the others of its worker. Checkpoints that have waited as long precede all replies.
pub const STARVATION_PERIODS: Period = 2;
/// A worker that is never idle spends one in this many parts of its time on waiting background work, and at least one piece per
/// period. With less, its replies to the requests of many shards miss those of the other peers; see `journal/rejoin-under-load.md`.
pub const BACKGROUND_SHARE_DIVISOR: Time = 4;
/// A worker is busy if urgent work takes over this part of a period. A ballot in every loop can then outlast the period.
pub const BUSY_SHARE_DIVISOR: Time = 4;
/// It stays busy for this long, which covers its idle periods while it waits for a slower peer.
pub const BUSY_PERIODS: Period = 32;
/// A worker is saturated if urgent work has left it less than a period divided by this, in one of the last [`SATURATED_PERIODS`].
pub const SATURATED_IDLE_DIVISOR: Time = 8;
/// They span the periods that the late loops of an overload skip.
pub const SATURATED_PERIODS: Period = 3;
/// On a busy worker, a late shard counts as this many more loops for the others, because it needs system calls and signatures of
/// its own. A higher value would let fewer stalled loops hold back a late one.
pub const SHARD_OVERHEAD_LOOP_COUNT: usize = 8;
/// The steps per second and worker up to which a replica keeps a second copy of its shards: 70 loops at 500 Hz. Beyond that,
/// a period has too little idle time to replay the visits, or to copy the state.
pub const STANDBY_STEP_RATE_MAX: f64 = 35_000.0;
/// The visits of about 10 periods. A takeover must first replay them, so a standby that lags by more is detached.
pub const REPLAY_LAG_MAX: usize = 128;
/// For this long others substitute for a worker that has stalled with an actuator node's lock. They cannot follow the timeline.
pub const SUBSTITUTION_PERIODS: Period = quorumloop_protocol::CLOCK_REQUEST_PERIODS;
/// The bytes of their records that wait for that worker: those periods of the largest shard.
pub const WAITING_BLOCK_SIZE_MAX: usize = 1 << 20;

// Input

/// Datagrams read from one link per visit, so that a busy link cannot delay the others.
pub const VISIT_DATAGRAM_COUNT: usize = 32;
/// Visits in a row that may only store input, while a backlog is read. Rules that ran on a part of it would act on periods
/// that have passed. The limit keeps continuous input from blocking them.
pub const DEFERRAL_COUNT_MAX: u32 = 64;
/// The periods of a stall for which a replica's link saves up its lead. That covers the readings of the largest shard, and a flood gets no more.
pub const BACKLOG_CREDIT_PERIODS_MAX: Period = 12;
/// Reads that empty a full socket buffer.
pub const DISCARD_READ_COUNT_MAX: usize = 4096;
/// Periods for which a challenge is valid. A peer renews it with each clock request, and asks again if one is lost.
pub const CHALLENGE_LIFETIME_PERIODS: Period = 40;
/// Different clock requests of one link that one visit answers. A correct node sends at most 2 per period.
pub const CLOCK_ANSWER_COUNT_MAX: usize = 4;
/// Sending an answer takes about as long as receiving this many datagrams, which it costs of a device's share.
pub const CLOCK_ANSWER_DATAGRAM_COST: usize = 2;

// Steps

/// The expected execution time at which a batch is full. A worker polls its links between batches, so input waits at most
/// a tenth of the default Δ.
pub const STEP_BATCH_DURATION: Time = 20_000;
/// The steps for which a worker has buffers. This many steps of 0.3 us fill [`STEP_BATCH_DURATION`].
pub const STEP_BATCH_SIZE_MAX: usize = 64;
/// The undecided steps of a shard run in this many batches, so that the rounds of agreement go on between them.
pub const STEP_BATCH_COUNT: usize = 3;
/// Overrides [`STEP_BATCH_COUNT`] in a small shard, because each batch costs a visit.
pub const STEP_BATCH_SIZE_MIN: usize = 8;
/// Claiming a step and returning its result costs about this much.
pub const SHORT_STEP_DURATION: Time = 1_200;
/// A step that takes longer runs alone, and only on a worker that has nothing urgent to do. It would delay a round of
/// agreement by more than a batch does.
pub const SLOW_STEP_DURATION: Time = 30_000;
/// The steps that a batch has deferred count as slow, until this many of them in a row have been quick.
pub const QUICK_RESULT_COUNT_MIN: usize = 8;
/// The shortest time slice of an undecided step. Pausing a step process and continuing it takes about a third of this.
pub const CANDIDATE_SLICE_MIN: Time = 100_000;
/// From this time slice on, the pauses cost a step too little to be worth avoiding.
pub const CHEAP_SLICE_MIN: Time = 500_000;
/// About the processor time of killing a step process, forking another and touching its pages. A discarded step that needs less may finish.
pub const PROCESS_REPLACEMENT_DURATION: Time = 1_500_000;
/// Per worker: the discarded steps that go on beyond their estimate, because they may be computing a table on first use.
pub const RETAINED_STEP_COUNT_MAX: usize = 4;
/// After such a step has hung or crashed instead, none is retained for this long.
pub const UNRETAINED_PERIODS: Period = 1_000;
/// The part of Δ that a worker needs per loop in a round of a recovery ballot: 50 loops at the default Δ.
pub const LOOP_ROUND_DURATION: Time = 4_000;
/// The default processor time of a step. One that needs more is of no use, and only delays the recovery of its loop.
pub const STEP_TIMEOUT_PERIODS: Period = 4;
/// After a crash or a timeout, a quick loop executes only decided values for this long: a minute at the default period.
pub const UNSPECULATED_PERIODS: Period = 30_000;

// Catching up

/// After two copies of all large states, a peer gets one more in this many periods. It needs a third only if replies are lost,
/// or fill a queue that this host does not see. Two such waits must fit into the 50 periods of a rejoin.
pub const COPY_PERIODS: Period = 16;
/// The peers whose keys one thread derives at the start. That takes about 5 ms of the rejoin.
pub const THREAD_KEY_COUNT: usize = 110;
/// Loops that are answered at once. They share their groups.
pub const REPLY_LOOP_COUNT: usize = 64;

// Votes

/// Batches of outputs per period that a replica signs as soon as they are ready: those of ballot 0 and of a recovery ballot, each
/// in two parts. Later ones share a signature for as long as their deadline allows.
pub const IMMEDIATE_BATCH_COUNT: usize = 4;
/// Merkle roots that a worker of an actuator node keeps: one per datagram of the largest shard, with up to 8 setpoints
/// per loop.
pub const DIGEST_CACHE_ENTRY_COUNT: usize = 32;

// Simulated sensor nodes

/// How long an announcement is in force. It names its period, so a delayed or repeated one changes nothing.
pub const REFUSAL_PERIODS: Period = 32;
/// Periods for which a new actuator node waits for an announcement: twice the time for which a simulated sensor node goes on
/// without feedback. A simulated one waits too, so that it predicts the misses of a real one.
pub const REFUSAL_STARTUP_PERIODS: Period = 2 * FRAME_PERIODS;

// Trips

/// Returns for how long a new actuator node that applies nothing leaves the equipment alone, before it holds the unknown-state
/// setpoints. Its process needs up to 1 s, and its first application several periods: the clock's answers, then a whole period of votes.
pub fn get_silent_start_duration(timing: Timing) -> Time {
    timing.get_tick(12).max(1_000_000_000)
}
// A sensor node forwards feedback of the last `FRAME_PERIODS`, and a frame with an unconfirmed time can be taken as that much newer.
const _: () = assert!(quorumloop_controller::FEEDBACK_AGE_MAX >= 2 * FRAME_PERIODS);

// Commands and records

/// The most commands that wait to enter one loop's state, and the most trips. It covers a replica's 64 connections.
pub const SUBMITTED_COMMAND_COUNT_MAX: usize = 64;
/// The interval at which a node records evidence that its peers are working. Recording it in every period would add
/// a record per link and the votes of 2 more replicas.
pub const WITNESS_PERIODS: Period = 8;
/// One in this many of a loop's checkpoints is recorded. `journal/replay.md` has the cost.
pub const RECORDED_CHECKPOINT_STRIDE: i64 = 32;
/// The recorded bytes of a failed step's cause. A panic's message has any length, and recording it must not allocate.
pub const CAUSE_SIZE_MAX: usize = 240;
/// For this long a worker that has a successor waits for an idle moment without suspended steps.
pub const RETIREMENT_PERIODS: Period = 16;
