//! Decides whether a GOOSE message fits the sequence of its publisher.

use crate::subscriber::MILLISECOND;
use quorumloop_wire::Time;
use std::collections::VecDeque;

/// The messages whose repetition is recognized.
const RECENT_MESSAGE_COUNT: usize = 16;
/// For how long a message may arrive after one that has overtaken it.
const REORDERING_DELAY_MAX: Time = 50 * MILLISECOND;

/// The position of a message in its publisher's sequence.
#[derive(Clone, Copy, PartialEq)]
pub struct Position {
    pub changed_at_ns: u64,
    pub state_number: u32,
    pub sequence_number: u32,
}

impl Position {
    fn is_after(self, last: Self) -> bool {
        // A restart sets `stNum` back, and a step of the publisher's clock sets `t` back.
        self.changed_at_ns > last.changed_at_ns || self.has_later_numbers(last)
    }

    fn has_later_numbers(self, last: Self) -> bool {
        let is_later = |number: u32, last_number: u32| number.wrapping_sub(last_number) as i32 > 0;
        is_later(self.state_number, last.state_number)
            || self.state_number == last.state_number && is_later(self.sequence_number, last.sequence_number)
    }

    /// True if neither `t` nor the numbers have gone back since `last`.
    fn is_continuation_of(self, last: Self) -> bool {
        self.changed_at_ns >= last.changed_at_ns && self.has_later_numbers(last)
    }

    /// True if it retransmits the state of `last`, or has the next one.
    fn is_successor_of(self, last: Self) -> bool {
        let state_count = self.state_number.wrapping_sub(last.state_number);
        self.is_continuation_of(last)
            && (state_count == 1 || state_count == 0 && self.changed_at_ns == last.changed_at_ns)
    }
}

#[derive(Clone, Copy)]
pub struct Message {
    pub position: Position,
    pub data_hash: u64,
    pub arrived_at: Time,
    /// By its `timeAllowedToLive`.
    pub expires_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MessageClass {
    /// Its values are the publisher's present ones.
    Current,
    /// A copy of a recent message.
    Duplicate,
    /// A later message has just overtaken it.
    Reordered,
    /// It does not fit the sequence, or another sequence with this identity has yet to expire.
    Conflicting,
}

pub struct Sequence {
    /// Oldest first.
    recent_messages: VecDeque<Message>,
    /// The last message before the latest restart, step of the clock or change of the sender.
    former_message: Option<Message>,
    conflict_ends_at: Time,
}

impl Sequence {
    pub fn new() -> Self {
        let recent_messages = VecDeque::with_capacity(RECENT_MESSAGE_COUNT);
        Self { recent_messages, former_message: None, conflict_ends_at: Time::MIN }
    }

    fn is_reordered(&self, Message { position, arrived_at, .. }: Message) -> bool {
        let mut pairs = self.recent_messages.iter().zip(self.recent_messages.iter().skip(1));
        arrived_at >= self.conflict_ends_at
            && pairs.any(|(earlier, later)| {
                let is_between =
                    position.is_continuation_of(earlier.position) && later.position.is_continuation_of(position);
                is_between && arrived_at - later.arrived_at < REORDERING_DELAY_MAX
            })
    }

    /// Returns false if `message` shows that the sequence of `last` may be another sender's, or may not have ended.
    fn follow_message(&mut self, last: Message, Message { position, arrived_at, .. }: Message) -> bool {
        let live_former = self.former_message.filter(|former| arrived_at < former.expires_at);
        let has_returned = live_former.is_some_and(|former| position.is_successor_of(former.position))
            && !position.is_successor_of(last.position);
        if position.is_continuation_of(last.position) && !has_returned {
            return true;
        }
        // A replay from before a restart looks like a step of the clock, and the reverse.
        let mut predecessors = self.former_message.replace(last).into_iter().chain([last]);
        // Two senders whose numbers interleave look like a clock that steps back again and again.
        let is_repeated_step = live_former.is_some() && position.changed_at_ns < last.position.changed_at_ns;
        !has_returned && !is_repeated_step && predecessors.all(|predecessor| position.is_after(predecessor.position))
    }

    pub fn classify_message(&mut self, message: Message) -> MessageClass {
        let is_copy = |other: &Message| (other.position, other.data_hash) == (message.position, message.data_hash);
        if self.recent_messages.iter().any(is_copy) {
            return MessageClass::Duplicate;
        } else if self.is_reordered(message) {
            return MessageClass::Reordered;
        }
        let abandoned = self.recent_messages.back().copied().filter(|&last| !self.follow_message(last, message));
        if let Some(abandoned) = abandoned {
            self.conflict_ends_at = self.conflict_ends_at.max(abandoned.expires_at);
        }
        if self.recent_messages.len() == RECENT_MESSAGE_COUNT {
            self.recent_messages.pop_front();
        }
        self.recent_messages.push_back(message);
        let has_conflict = abandoned.is_some() || message.arrived_at < self.conflict_ends_at;
        if has_conflict { MessageClass::Conflicting } else { MessageClass::Current }
    }
}
