//! Divides a forged certificate into the messages of a state transfer.

use quorumloop_wire::{Body, CHECKPOINT_PART_SIZE, CheckpointId, CheckpointPart};

pub fn split_certificate(id: CheckpointId, certificate: &[u8]) -> impl Iterator<Item = Body<'_>> {
    let (parts, total_size) = (certificate.chunks(CHECKPOINT_PART_SIZE).enumerate(), certificate.len() as u16);
    parts.map(move |(index, bytes)| Body::Checkpoint(CheckpointPart { id, index: index as u8, total_size, bytes }))
}
