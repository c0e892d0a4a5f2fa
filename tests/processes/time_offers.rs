//! The nodes of a run share one clock, so its replicas offer their time whatever the kernel says about that clock.

use crate::fixture::Workspace;
use quorumloop_engine::{Block, Record};
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::RecordingReader;

/// A replica with a fault offers it. If it were the only one, each of its offers would contest a slot.
#[test]
fn replicas_without_a_fault_offer_their_time() {
    let workspace = Workspace::new(2000, &[]);
    workspace.run_scenario();
    let (mut reader, mut offer_count) = (RecordingReader::open(&workspace.get_path().join("output")).unwrap(), 0);
    // The scenario has no command, so each command frame is an offer.
    let mut count_offers = |entry: Entry| {
        if let Entry::Block { bytes, .. } = entry {
            offer_count += Block::parse(bytes)?.filter(|record| matches!(record, Ok(Record::Command(_)))).count();
        }
        Ok(())
    };
    while reader.read_chunk(&mut count_offers).unwrap() {}
    assert!(offer_count > 0);
}
