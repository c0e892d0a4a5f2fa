//! Node identities. One 32-byte secret yields a signing key and, with each peer's public key, a MAC key per direction.

use crate::signing_key::SigningKey;
use crate::{KeyError, NodeId, PublicKey, VerifyingKey};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::{agreement, hkdf};
use std::sync::OnceLock;

/// Random per cluster. Signatures and MAC keys cover it, so nothing is valid in another cluster.
pub type ClusterId = [u8; 16];

/// A node's only secret.
#[derive(Clone)]
pub struct SecretKey(pub [u8; 32]);

/// HKDF-SHA-256 with a fixed salt.
fn derive_key(secret: &[u8], context: &[&[u8]]) -> [u8; 32] {
    let mut key = [0; 32];
    let pseudorandom_key = hkdf::Salt::new(hkdf::HKDF_SHA256, b"quorumloop 1").extract(secret);
    let result = pseudorandom_key.expand(context, hkdf::HKDF_SHA256).and_then(|output| output.fill(&mut key));
    result.expect("HKDF-SHA-256 can produce 32 bytes");
    key
}

impl SecretKey {
    fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&derive_key(&self.0, &[b"signing"]))
    }

    fn derive_exchange_key(&self) -> agreement::PrivateKey {
        agreement::PrivateKey::from_private_key(&agreement::X25519, &derive_key(&self.0, &[b"exchange"]))
            .expect("any 32 bytes are an X25519 key")
    }

    pub fn derive_public_key(&self) -> PublicKey {
        let exchange = self.derive_exchange_key().compute_public_key().expect("an X25519 key has a public key");
        PublicKey {
            signing: self.derive_signing_key().get_public_key(),
            exchange: exchange.as_ref().try_into().expect("X25519 keys have 32 bytes"),
        }
    }
}

/// The AES-128-GMAC key of one direction of a link.
pub struct LinkKey(LessSafeKey);

impl LinkKey {
    fn derive(shared_secret: &[u8], cluster_id: &ClusterId, sender: NodeId, recipient: NodeId) -> Self {
        let key = derive_key(shared_secret, &[b"link", cluster_id, &sender.to_le_bytes(), &recipient.to_le_bytes()]);
        Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key[..16]).expect("AES-128 keys have 16 bytes")))
    }

    pub(crate) fn compute_tag(&self, nonce: [u8; 12], bytes: &[u8]) -> [u8; 16] {
        let tag = self.0.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(bytes), &mut []);
        tag.expect("GMAC accepts any datagram").as_ref().try_into().expect("GMAC tags have 16 bytes")
    }
}

struct Peer {
    outgoing: LinkKey,
    incoming: LinkKey,
    verifying: VerifyingKey,
    /// The keys that have replaced these. Appending needs no lock, and frees nothing that a worker may be using.
    successor: OnceLock<Box<Peer>>,
}

impl Peer {
    fn new(
        cluster_id: &ClusterId,
        node_id: NodeId,
        exchange_key: &agreement::PrivateKey,
        peer_id: NodeId,
        public_key: &PublicKey,
    ) -> Result<Self, KeyError> {
        let peer_key = agreement::UnparsedPublicKey::new(&agreement::X25519, public_key.exchange);
        agreement::agree(exchange_key, peer_key, KeyError::InvalidPublicKey(peer_id), |secret| {
            Ok(Self {
                outgoing: LinkKey::derive(secret, cluster_id, node_id, peer_id),
                incoming: LinkKey::derive(secret, cluster_id, peer_id, node_id),
                verifying: VerifyingKey::new(peer_id, public_key)?,
                successor: OnceLock::new(),
            })
        })
    }
}

/// The keys that one node needs.
pub struct Keyring {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    signing: SigningKey,
    /// Indexed by node id.
    peers: Vec<Option<Box<Peer>>>,
}

impl Keyring {
    /// `public_keys` lists the node itself and its peers.
    pub fn new(
        cluster_id: ClusterId,
        node_id: NodeId,
        secret_key: &SecretKey,
        public_keys: impl IntoIterator<Item = (NodeId, PublicKey)>,
    ) -> Result<Self, KeyError> {
        let exchange_key = secret_key.derive_exchange_key();
        let mut peers = Vec::new();
        for (peer_id, public_key) in public_keys {
            if peer_id == node_id && public_key != secret_key.derive_public_key() {
                return Err(KeyError::WrongSecretKey(node_id));
            }
            let peer = Peer::new(&cluster_id, node_id, &exchange_key, peer_id, &public_key)?;
            peers.resize_with(peers.len().max(usize::from(peer_id) + 1), || None);
            peers[usize::from(peer_id)] = Some(Box::new(peer));
        }
        Ok(Self { cluster_id, node_id, signing: secret_key.derive_signing_key(), peers })
    }

    /// Adds the peers of `other`, which must be a keyring of the same node.
    pub fn merge_peers(mut self, other: Self) -> Self {
        self.peers.resize_with(self.peers.len().max(other.peers.len()), || None);
        self.peers.iter_mut().zip(other.peers).for_each(|(peer, other)| *peer = peer.take().or(other));
        self
    }

    /// Peer ids come from the configuration, never from a message.
    fn get_peer(&self, peer_id: NodeId) -> &Peer {
        let mut peer = self.peers[usize::from(peer_id)].as_ref().expect("the keyring holds every configured peer");
        while let Some(successor) = peer.successor.get() {
            peer = successor;
        }
        peer
    }

    /// From now on, only `public_key` is valid for the peer. Workers may use the keyring meanwhile.
    pub fn replace_public_key(
        &self,
        secret_key: &SecretKey,
        peer_id: NodeId,
        public_key: &PublicKey,
    ) -> Result<(), KeyError> {
        let exchange_key = secret_key.derive_exchange_key();
        let mut peer = Box::new(Peer::new(&self.cluster_id, self.node_id, &exchange_key, peer_id, public_key)?);
        peer.verifying.precompute_multiples();
        while let Err(refused) = self.get_peer(peer_id).successor.set(peer) {
            peer = refused;
        }
        Ok(())
    }

    pub fn get_outgoing_key(&self, peer_id: NodeId) -> &LinkKey {
        &self.get_peer(peer_id).outgoing
    }

    pub fn get_incoming_key(&self, peer_id: NodeId) -> &LinkKey {
        &self.get_peer(peer_id).incoming
    }

    pub fn get_verifying_key(&self, peer_id: NodeId) -> &VerifyingKey {
        &self.get_peer(peer_id).verifying
    }

    /// Everything besides the statements that determines a batch's signature.
    pub(crate) fn get_signer(&self) -> (ClusterId, NodeId, [u8; 32]) {
        (self.cluster_id, self.node_id, self.signing.get_public_key())
    }

    pub fn sign_bytes(&self, bytes: &[u8]) -> [u8; 64] {
        self.signing.sign_bytes(bytes)
    }
}
