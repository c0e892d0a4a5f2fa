//! Tags and signatures cover every byte that a recipient acts on, and a signature has one valid encoding.

use quorumloop_wire::{
    BatchBuilder, Certificate, Checkpoint, CheckpointId, DatagramBuffer, DecodeError, Digest, Header, Keyring, Kind,
    MerkleTree, NodeId, NonceSequence, PublicKey, SecretKey, SignedBatch, VerifyingKey, open_datagram,
};

const STATE: &[u8] = b"replicated state";
/// The order of the Ed25519 base point, little-endian.
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";
/// Encodings of points of order 1, 2, 4 and 8, and a non-canonical encoding of the identity.
const SMALL_ORDER_POINTS: [&str; 5] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "0000000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

fn create_keyrings(cluster_id: [u8; 16]) -> [Keyring; 4] {
    let secret_keys = [0, 1, 2, 3].map(|seed| SecretKey([seed; 32]));
    let public_keys = [0, 1, 2, 3].map(|id: NodeId| (id, secret_keys[usize::from(id)].derive_public_key()));
    public_keys.map(|(id, _)| Keyring::new(cluster_id, id, &secret_keys[usize::from(id)], public_keys).unwrap())
}

fn create_checkpoint(slot: i64) -> Checkpoint {
    Checkpoint { loop_id: 5, id: CheckpointId { epoch: 64, slot }, period: 80, state_digest: Digest::compute(&[STATE]) }
}

/// Signs `checkpoint` in a batch with 2 others, and returns its own proof.
fn sign_checkpoint(checkpoint: Checkpoint, keyring: &Keyring) -> Vec<u8> {
    let (mut builder, mut datagrams) = (BatchBuilder::default(), DatagramBuffer::new(1));
    for loop_id in checkpoint.loop_id - 1..=checkpoint.loop_id + 1 {
        builder.add_statement(|bytes| Checkpoint { loop_id, ..checkpoint }.encode(bytes));
    }
    builder.sign_batch(Kind::Checkpoints, keyring, &mut datagrams);
    let batch = SignedBatch::parse(datagrams.get_payloads().next().unwrap().1).unwrap();
    let (mut tree, mut proof) = (MerkleTree::default(), Vec::new());
    batch.compute_root(&mut tree).unwrap();
    batch.select_range(1..2, &tree, |single| single.proof.encode(&mut proof));
    proof
}

fn encode_certificate(checkpoint: Checkpoint, proofs: [&[u8]; 4]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Certificate::encode(&checkpoint, proofs, STATE, &mut bytes);
    bytes
}

fn verify_certificate(bytes: &[u8], keyring: &Keyring) -> bool {
    let Ok(certificate) = Certificate::parse(bytes) else { return false };
    (0..).zip(certificate.proofs).all(|(signer, proof)| {
        proof.is_none_or(|proof| {
            let root = proof.compute_root([certificate.statement].into_iter(), &mut MerkleTree::default());
            root.is_ok_and(|root| root.verify_signature(&keyring.cluster_id, signer, keyring.get_verifying_key(signer)))
        })
    })
}

fn flip_each_bit(bytes: &[u8]) -> impl Iterator<Item = (usize, Vec<u8>)> {
    (0..8 * bytes.len()).map(|bit| {
        let mut altered = bytes.to_vec();
        altered[bit / 8] ^= 1 << (bit % 8);
        (bit, altered)
    })
}

#[test]
fn no_bit_of_a_certificate_can_change() {
    let (keyrings, checkpoint) = (create_keyrings([1; 16]), create_checkpoint(16));
    let proofs = [1, 2].map(|signer| sign_checkpoint(checkpoint, &keyrings[signer]));
    let certificate = encode_certificate(checkpoint, [&[], &proofs[0], &proofs[1], &[]]);
    assert!(verify_certificate(&certificate, &keyrings[0]));
    assert!(!verify_certificate(&certificate, &create_keyrings([2; 16])[0]), "another cluster accepts it");
    for (bit, altered) in flip_each_bit(&certificate) {
        assert!(!verify_certificate(&altered, &keyrings[0]), "bit={bit}");
    }
}

#[test]
fn a_repeated_signer_does_not_make_a_quorum() {
    let (keyrings, checkpoint) = (create_keyrings([1; 16]), create_checkpoint(16));
    let proof = sign_checkpoint(checkpoint, &keyrings[3]);
    assert!(!verify_certificate(&encode_certificate(checkpoint, [&[], &[], &proof, &proof]), &keyrings[0]));
    for (checkpoint, proofs, signer_count) in
        [(checkpoint, [&[][..], &[], &[], &proof], 1), (create_checkpoint(0), [&[], &[], &proof, &proof], 2)]
    {
        let error = Certificate::parse(&encode_certificate(checkpoint, proofs)).err();
        assert_eq!(error, Some(DecodeError::InvalidField { name: "signer_count", value: signer_count }));
    }
}

#[test]
fn every_verifier_rejects_a_non_canonical_or_small_order_signature() {
    let keyrings = create_keyrings([1; 16]);
    let signature = keyrings[0].sign_bytes(STATE);
    let (mut unreduced, mut carry) = (signature, 0);
    for (byte, addend) in unreduced[32..].iter_mut().zip(hex::decode(GROUP_ORDER).unwrap()) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    let small_order = SMALL_ORDER_POINTS.into_iter().flat_map(|point| {
        [&signature[32..], &[0; 32]].map(|scalar| [&hex::decode(point).unwrap(), scalar].concat().try_into().unwrap())
    });
    for forged in small_order.chain([unreduced]) {
        for key in keyrings.iter().map(|keyring| keyring.get_verifying_key(0)) {
            assert!(key.verify_signature(STATE, &signature) && !key.verify_signature(STATE, &forged));
        }
    }
}

/// Anyone can sign for such a key, so one faulty replica could cast a second vote in its owner's name.
#[test]
fn a_small_order_public_key_is_rejected() {
    let valid = SecretKey([0; 32]).derive_public_key();
    for point in SMALL_ORDER_POINTS {
        let key = PublicKey { signing: hex::decode(point).unwrap().try_into().unwrap(), ..valid };
        assert!(VerifyingKey::new(0, &key).is_err(), "point={point}");
    }
}

#[test]
fn no_bit_of_a_datagram_can_change_and_it_is_valid_on_one_link_only() {
    let (keyrings, mut buffer) = (create_keyrings([1; 16]), DatagramBuffer::new(1));
    let header = Header { sender: 0, shard: 3, caused_at: 99, ..Header::default() };
    buffer.push_message(Kind::Messages, STATE);
    let datagram = buffer.seal_datagrams(&header, keyrings[0].get_outgoing_key(1), &mut NonceSequence::new(0));
    let key = keyrings[1].get_incoming_key(0);
    assert_eq!(open_datagram(datagram, key), Ok((header, Kind::Messages, STATE)));
    for other_key in [keyrings[2].get_incoming_key(0), keyrings[0].get_incoming_key(1)] {
        assert_eq!(open_datagram(datagram, other_key), Err(DecodeError::InvalidTag));
    }
    flip_each_bit(datagram).for_each(|(bit, altered)| assert!(open_datagram(&altered, key).is_err(), "bit={bit}"));
    (0..datagram.len()).for_each(|size| assert!(open_datagram(&datagram[..size], key).is_err(), "size={size}"));
}
