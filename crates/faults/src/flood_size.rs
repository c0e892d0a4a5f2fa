//! Sizes a flood by the work that it causes, so that every type of input takes about equally long. One unit is about 10 ns.
//! `journal/link-budget.md` has the measurements.

use quorumloop_wire::{Kind, MessageGroup, MessageType, SignedBatch};

/// The system call that reads a replica's datagrams, and the visit that follows.
pub const READ_COST: usize = 200;
/// Copying a datagram and checking its MAC.
pub const DATAGRAM_COST: usize = 32;
const GROUP_COST: usize = 8;
/// Each loop in the mask of a group without rows.
const MASK_BIT_COST: usize = 1;
const ROW_COST: usize = 10;
/// A `LOGGED` or a checkpoint statement, which must be hashed.
const HASH_COST: usize = 32;
const HASHED_SIZE_PER_UNIT: usize = 8;
pub const VERIFICATION_COST: usize = 3000;
/// What a flood adds if it does not come in every period.
pub const SAVED_COST: usize = 8000;

/// A batch of checkpoint signatures, and the first rounds of a contested period.
pub fn get_flood_cost(loop_count: usize) -> usize {
    6000 + 48 * loop_count
}

/// Returns the cost of storing a replica's payload, without a verification.
pub fn compute_payload_cost(kind: Kind, payload: &[u8]) -> usize {
    let get_group_cost = |group: MessageGroup| {
        let message_count = group.mask.count_ones() as usize;
        GROUP_COST
            + match group.header.message_type {
                _ if group.rows.is_empty() => MASK_BIT_COST * message_count,
                MessageType::Logged => HASH_COST * message_count + group.rows.len() / HASHED_SIZE_PER_UNIT,
                _ => ROW_COST * message_count,
            }
    };
    match kind {
        Kind::Messages => MessageGroup::decode_all(payload).map(get_group_cost).sum(),
        Kind::Checkpoints => SignedBatch::parse(payload).map_or(0, |batch| HASH_COST * batch.get_statements().len()),
        _ => 0,
    }
}
