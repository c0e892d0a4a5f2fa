//! One slot of each loop of a block: what has been received and sent. The slots need not follow the same period.

use crate::frames::FrameRing;
use crate::mask::{Column, Mask, filter_loops, has_loop};
use crate::message::{Message, MessageHeader, MessageType, Outbox};
use crate::recovery::Recovery;
use crate::settings::{Context, PEERS, SOURCE_COUNT};
use crate::tally::{Masks, Tally};
use crate::value::{ABSENT, DECIDED, Row, Value};
use quorumloop_wire::{Ballot, Digest, Period, REPLICA_COUNT};
use zerocopy::{FromBytes, FromZeros};

/// The last readings that one peer sent. A frame is hashed only when a value needs it.
#[derive(FromZeros)]
struct PeerReadings {
    present: Mask,
    hashed: [Mask; SOURCE_COUNT],
    values: Column<Value>,
    rows: Column<Row>,
}

#[derive(FromZeros)]
pub struct Slots {
    pub block: u16,
    /// Input or a timer may have enabled a rule.
    pub needs_rules: bool,
    /// A rule may depend on a timer other than the tick.
    pub needs_timers: bool,
    pub active: Mask,
    pub contested: Mask,
    pub sent_contested: Mask,
    /// The earliest period is not in the future.
    pub may_propose: Mask,
    /// The observation is of the current period.
    pub observed_now: Mask,
    /// This replica has committed in the ballot of its last `STATUS`, or in ballot 0 if it has sent none.
    pub committed: Mask,
    pub decided: Mask,
    /// The decision is the observation. Otherwise it is in `decisions` and `decided_rows`.
    pub decided_observation: Mask,
    pub sent_decided: Mask,
    pub sent_readings: Masks,
    /// The sender has committed its observation in ballot 0.
    pub implicit_commits: Masks,
    pub implicit_decisions: Masks,
    /// The sender's vote in `commits` is a `DECIDED`.
    pub explicit_decisions: Masks,
    pub previous_periods: Column<Period>,
    pub earliest_periods: Column<Period>,
    pub observations: Tally,
    pub observed_rows: Column<Row>,
    pub commits: Tally,
    pub decisions: Column<Value>,
    pub decided_rows: Column<Row>,
    readings: [PeerReadings; REPLICA_COUNT - 1],
    pub recovery: Recovery,
}

impl Slots {
    /// Starts new slots. Only masks are cleared; the caller sets the previous and the earliest periods.
    pub fn reset_loops(&mut self, mask: Mask) {
        let single_masks = [
            &mut self.contested,
            &mut self.sent_contested,
            &mut self.may_propose,
            &mut self.observed_now,
            &mut self.committed,
            &mut self.decided,
            &mut self.decided_observation,
            &mut self.sent_decided,
        ];
        let replica_masks = [
            &mut self.sent_readings,
            &mut self.implicit_commits,
            &mut self.implicit_decisions,
            &mut self.explicit_decisions,
            &mut self.observations.present,
            &mut self.commits.present,
        ];
        single_masks.into_iter().chain(replica_masks.into_iter().flatten()).for_each(|stored| *stored &= !mask);
        self.readings.iter_mut().for_each(|readings| readings.present &= !mask);
        self.recovery.reset_loops(mask);
        self.active |= mask;
    }

    pub fn enter_period(&mut self, period: Period) {
        self.may_propose = filter_loops(self.active & !self.decided, |index| self.earliest_periods[index] <= period);
        (self.observed_now, self.recovery.in_current_ballot, self.needs_rules) = (0, 0, true);
    }

    pub fn select_slot(&self, mask: Mask, previous_period: Period) -> Mask {
        filter_loops(mask & self.active, |index| self.previous_periods[index] == previous_period)
    }

    pub fn get_observation(&self, index: usize) -> &Value {
        &self.observations.votes[0][index].value
    }

    pub fn get_decision(&self, index: usize) -> (&Value, &Row) {
        match has_loop(self.decided_observation, index) {
            true => (self.get_observation(index), &self.observed_rows[index]),
            false => (&self.decisions[index], &self.decided_rows[index]),
        }
    }

    /// Stores the part of `message` that is in `mask`. The caller has checked the slot, the ballot and the origin.
    pub fn store_message(&mut self, sender: usize, message: &Message, mask: Mask) {
        let ballot = message.header.ballot.get();
        let rows = message.get_rows().filter(|&(index, _)| has_loop(mask, index));
        self.needs_rules = true;
        match message.header.message_type {
            MessageType::Prepare if ballot == 0 => _ = store_votes(&mut self.observations, sender, ballot, rows),
            MessageType::Prepare => _ = store_votes(&mut self.recovery.prepares, sender, ballot, rows),
            MessageType::Commit => {
                let stored = store_votes(&mut self.commits, sender, ballot, rows);
                self.explicit_decisions[sender] |= if ballot == DECIDED { stored } else { 0 };
            }
            MessageType::ImplicitCommit if ballot == DECIDED => self.implicit_decisions[sender] |= mask,
            MessageType::ImplicitCommit => self.implicit_commits[sender] |= mask,
            MessageType::Contested => self.contested |= mask,
            MessageType::Status | MessageType::NoStatus => {
                let origin = (sender + usize::from(message.header.origin)) % REPLICA_COUNT;
                self.contested |= if origin == sender { mask } else { 0 };
                self.recovery.store_statuses(origin, sender, ballot, rows);
            }
            MessageType::Readings => {
                let readings = &mut self.readings[sender - 1];
                for (index, row) in rows {
                    readings.rows[index].copy_from_slice(row);
                    readings.values[index].period = ballot.into();
                    readings.present |= 1 << index;
                }
                readings.hashed.iter_mut().for_each(|hashed| *hashed &= !mask);
            }
            MessageType::Fetch => {}
        }
    }

    /// Returns the readings of `value` if all are here.
    pub fn find_readings(&mut self, context: &Context, frames: &FrameRing, index: usize, value: &Value) -> Option<Row> {
        let mut row = [0; _];
        for (source, range) in context.frame_ranges.iter().enumerate() {
            let has_frame = |other: &Value| other.frames[source] == value.frames[source];
            if value.frames[source] == ABSENT {
                continue;
            }
            let local = frames.find_period(value.period.get()).filter(|local| has_frame(&local.values[index]));
            let holder = if has_loop(self.observations.present[0], index) && has_frame(self.get_observation(index)) {
                &self.observed_rows[index]
            } else if let Some(local) = local {
                &local.rows[index]
            } else {
                let peer = { PEERS }.find(|&peer| {
                    let readings = &mut self.readings[peer - 1];
                    if !has_loop(readings.present, index) || readings.values[index].period != value.period {
                        return false;
                    }
                    let tallies = [&self.observations, &self.commits];
                    let is_named = tallies.iter().any(|tally| has_frame(&tally.votes[peer][index].value));
                    if is_named && !has_loop(readings.hashed[source], index) {
                        let frame = &readings.rows[index][range.clone()];
                        readings.values[index].frames[source] =
                            Digest::compute_for_frame(value.period.get(), source, frame).0;
                        readings.hashed[source] |= 1 << index;
                    }
                    has_loop(readings.hashed[source], index) && has_frame(&readings.values[index])
                })?;
                &self.readings[peer - 1].rows[index]
            };
            row[range.clone()].copy_from_slice(&holder[range.clone()]);
        }
        Some(row)
    }

    /// Sends one message to each of `outboxes` per distinct slot and ballot in `mask`.
    #[inline]
    pub fn send_messages<'a>(
        &self,
        outboxes: &mut [Outbox],
        (message_type, origin): (MessageType, u8),
        mut mask: Mask,
        get_ballot: impl Fn(usize) -> Ballot,
        get_row: impl Fn(usize) -> &'a [u8],
    ) {
        let get_key = |index: usize| (self.previous_periods[index], get_ballot(index));
        while mask != 0 {
            let key = get_key(mask.trailing_zeros() as usize);
            let part = filter_loops(mask, |index| get_key(index) == key);
            let header = MessageHeader { origin, ..MessageHeader::new(message_type, self.block, key.0, key.1, part) };
            outboxes.iter_mut().for_each(|outbox| outbox.push_message(header, &get_row));
            mask &= !part;
        }
    }

    /// Sends a message without rows.
    pub fn send_mask(&self, outboxes: &mut [Outbox], message_type: MessageType, ballot: Ballot, mask: Mask) {
        self.send_messages(outboxes, (message_type, 0), mask, |_| ballot, |_| &[]);
    }
}

fn store_votes<'a>(
    tally: &mut Tally,
    sender: usize,
    ballot: Ballot,
    rows: impl Iterator<Item = (usize, &'a [u8])>,
) -> Mask {
    let stored = rows.fold(0, |stored, (index, row)| {
        stored | tally.store_vote(sender, index, ballot, Value::ref_from_bytes(row).expect("a vote's row is a value"))
    });
    tally.compare_votes(sender, stored);
    stored
}
