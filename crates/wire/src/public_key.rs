//! A node's public keys, and why a key is refused.

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("the public key of node {0} is not a valid key")]
    InvalidPublicKey(NodeId),
    #[error("the secret key does not belong to the public key of node {0}")]
    WrongSecretKey(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey {
    /// Ed25519.
    pub signing: [u8; 32],
    /// X25519.
    pub exchange: [u8; 32],
}

impl PublicKey {
    /// Fills the gaps of a table that is indexed by node id. Both parts are valid, and nobody knows a secret key for
    /// them, because they are text.
    pub const ABSENT: Self =
        Self { signing: *b"quorumloop: the key of no node 4", exchange: *b"quorumloop: the key of no node 4" };
}
