//! A certificate whose signatures the caller has verified.

use quorumloop_wire::{Certificate, Checkpoint, DecodeError, ReplicaSet};

/// `checkpoint` and `state` are in the terms of the running loop. They differ from what `bytes` encode if the
/// certificate was stored under an earlier format or configuration.
#[derive(Clone, Copy, Debug)]
pub struct OpenedCertificate<'a> {
    pub checkpoint: Checkpoint,
    pub state: &'a [u8],
    pub signers: ReplicaSet,
    /// The signed encoding, which a replica saves and forwards but never reads.
    pub bytes: &'a [u8],
}

impl<'a> OpenedCertificate<'a> {
    /// Opens a certificate that needs no conversion.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let certificate = Certificate::parse(bytes)?;
        Ok(Self {
            checkpoint: certificate.checkpoint,
            state: certificate.state,
            signers: certificate.get_signers(),
            bytes,
        })
    }
}
