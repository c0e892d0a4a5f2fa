//! A state that a descriptor gives a loop to start with.

use anyhow::{Context, Result};
use quorumloop_controller::STATE_SIZE_MAX;
use serde::{Deserialize, Serialize};

/// Compressed, because most of a state is zeros and every node parses all descriptors at its start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartState(#[serde(with = "hex")] Vec<u8>);

impl StartState {
    pub fn compress_state(state: &[u8]) -> Result<Self> {
        Ok(Self(zstd::bulk::compress(state, 0)?))
    }

    pub fn decompress_state(&self, state_size: usize) -> Result<Vec<u8>> {
        let capacity = state_size.min(2 * STATE_SIZE_MAX);
        zstd::bulk::decompress(&self.0, capacity).context("a start state of the table `applied` is damaged")
    }
}
