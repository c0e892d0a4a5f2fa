//! The example in `docs/wire-format.md` is what the code produces.

use quorumloop_controller::{Channel, Description, Setpoint, Source};
use quorumloop_engine::compute_interface_hash;
use quorumloop_wire::{
    DatagramBuffer, Fingerprint, Header, Keyring, Kind, NonceSequence, Sample, SecretKey, encode_floats,
};

const DOCUMENT: &str = include_str!("../../../../docs/wire-format.md");

#[test]
fn the_documented_keys_and_datagram_are_current() {
    let (sensor, replica) = (SecretKey([1; 32]), SecretKey([2; 32]));
    let keyring = Keyring::new([3; 16], 0, &sensor, [(2, replica.derive_public_key())]).unwrap();
    let (mut values, mut message, mut buffer) = (Vec::new(), Vec::new(), DatagramBuffer::new(1));
    encode_floats(&[1.0, 60.0], &mut values);
    Sample { loop_id: 7, period: 1000, source: 1, values: &values }.encode(&mut message);
    buffer.push_message(Kind::Frames, &message);
    let description = Description {
        channels: vec![
            Channel::new_feedback("applied", "kW", 0),
            Channel::new("voltage", "pu"),
            Channel::new("frequency", "Hz"),
        ],
        sources: vec![Source::new("feedback", [0]), Source::new("meter", [1, 2])],
        setpoints: vec![Setpoint::new("power", "kW", 0.0)],
        ..Description::default()
    };
    let fingerprint = Fingerprint::create_for_device(0, compute_interface_hash("east", 5, 2_000_000, &description));
    let header = Header { fingerprint, caused_at: 2_000_000_000, ..Header::default() };
    let datagram = buffer.seal_datagrams(&header, keyring.get_outgoing_key(2), &mut NonceSequence::new(0));

    let digits: String = DOCUMENT.chars().filter(|character| !character.is_whitespace()).collect();
    let keys = [sensor, replica].map(|key| key.derive_public_key());
    for bytes in [&keys[0].signing, &keys[0].exchange, &keys[1].exchange, datagram] {
        assert!(digits.contains(&hex::encode(bytes)), "the document lacks {}", hex::encode(bytes));
    }
}
