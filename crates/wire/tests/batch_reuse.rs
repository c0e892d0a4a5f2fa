//! A builder reuses a signature only for the same statements and signer.

use quorumloop_wire::{BatchBuilder, DatagramBuffer, Keyring, Kind, SecretKey};

/// Returns the number of new signatures and the payloads.
fn sign_statements(builder: &mut BatchBuilder, bytes: &[u8], size: usize, keyring: &Keyring) -> (usize, Vec<Vec<u8>>) {
    let mut datagrams = DatagramBuffer::new(8);
    bytes.chunks(size).for_each(|statement| builder.add_statement(|output| output.extend(statement)));
    let signature_count = builder.sign_batch(Kind::Outputs, keyring, &mut datagrams);
    (signature_count, datagrams.get_payloads().map(|(_, payload)| payload.to_vec()).collect())
}

#[test]
fn a_used_builder_gives_the_datagrams_of_a_new_one() {
    let keyrings = [(1, 0, 1), (2, 0, 1), (2, 1, 1), (2, 1, 2)]
        .map(|(cluster, node_id, secret)| Keyring::new([cluster; 16], node_id, &SecretKey([secret; 32]), []).unwrap());
    let (original, mut changed) = ([1; 400], [1; 400]);
    changed[399] = 2;
    let mut builder = BatchBuilder::default();
    // Each case differs from an earlier one in at most one respect. 200 statements are 2 batches.
    for (case_index, (bytes, statement_size, keyring_index, expected_count)) in [
        (&original[..], 2, 0, 2),
        (&original, 2, 0, 0),
        (&original[256..], 2, 0, 0),
        (&changed, 2, 0, 1),
        (&changed[..100], 2, 0, 1),
        (&changed[..100], 4, 0, 1),
        (&changed[..100], 4, 1, 1),
        (&changed[..100], 4, 2, 1),
        (&changed[..100], 4, 3, 1),
    ]
    .into_iter()
    .enumerate()
    {
        let keyring = &keyrings[keyring_index];
        let (_, expected) = sign_statements(&mut BatchBuilder::default(), bytes, statement_size, keyring);
        let result = sign_statements(&mut builder, bytes, statement_size, keyring);
        assert_eq!(result, (expected_count, expected), "case_index={case_index}");
    }
}
