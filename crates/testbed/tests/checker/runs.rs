//! Records in runs, and the hashes by which decisions name frames.

use crate::fixture::{Trace, create_registry, format_scenario};
use quorumloop_analysis::export::export_directory;
use quorumloop_engine::{Block, BlockWriter, Clock, Decision, Item, Milestones, Record};
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{RecordingReader, RecordingWriter, encode_entry};
use quorumloop_wire::{CheckpointId, Digest, ReplicaSet, Sample};
use serde_json::Value;
use std::collections::HashSet;

const NOW: i64 = 1 << 40;

/// Each field usually has the same value, so that records often share a run and each field sometimes ends one.
fn draw_record(random: &mut fastrand::Rng) -> Record<'static> {
    let (record_type, loop_id, hash) = (random.u8(..12), random.u32(..), random.u64(..));
    let mut draw = || u8::from(random.u8(..) < 24);
    let (period, epoch, replicas) = (i64::from(draw()), i64::from(draw()), ReplicaSet::from_bits(1 + draw()));
    let values = &[1, 2, 3, 4, 5, 6, 7, 8][..4 + 4 * usize::from(draw())];
    let [observed_at, committed_at, decided_at] = [(); 3].map(|()| NOW * i64::from(draw()));
    let decision = Decision {
        loop_id,
        position: CheckpointId { epoch, slot: loop_id.into() },
        period,
        frames: [(); _].map(|()| hash * u64::from(draw())),
        setpoints: values,
        state_hash: hash,
        is_output: draw() == 0,
        was_candidate: draw() == 0,
        execution_count: draw(),
        milestones: Milestones { observed_at, committed_at, decided_at, needed_recovery: draw() == 0 },
    };
    match record_type {
        0 => Record::Repeated,
        1 => Record::Carried(decision),
        2..4 => {
            Record::Frame { sample: Sample { loop_id, period, source: draw().into(), values }, recipients: replicas }
        }
        4..7 => Record::Applied { loop_id, epoch, period, voters: replicas, delay: loop_id.into(), setpoints: values },
        _ => Record::Decision(decision),
    }
}

#[test]
fn any_sequence_of_records_is_read_back() {
    let (random, mut writer, mut item_count) = (&mut fastrand::Rng::with_seed(1), BlockWriter::new(0), 0);
    for _ in 0..1000 {
        let records: Vec<_> = (0..20).map(|_| draw_record(random)).collect();
        writer.start_block(Clock { now: NOW, monotonic: 1 });
        records.iter().for_each(|record| writer.push_record(record));
        let block = Block::parse(writer.find_block().unwrap()).unwrap();
        assert_eq!(format!("{:?}", Vec::from_iter(block.map(Result::unwrap))), format!("{records:?}"));
        item_count += block.read_items().count();
    }
    assert!(item_count < 19_000, "20,000 records are in {item_count} items");
}

#[test]
fn the_loops_of_a_healthy_shard_share_their_runs() {
    let trace = Trace::simulate_text(&(format_scenario(100, 32, &[]) + "shard_count = 1\nworker_count = 1"));
    let mut row_counts = [(); 3].map(|()| Vec::new());
    for entry in trace.get_entries() {
        let Entry::Block { bytes, .. } = entry else { continue };
        for item in Block::parse(bytes).unwrap().read_items() {
            match item.unwrap() {
                Item::Frames(run) => row_counts[0].push(run.count()),
                Item::Decisions(run) => row_counts[1].push(run.count()),
                Item::Applications(run) => row_counts[2].push(run.count()),
                Item::Record(_) => {}
            }
        }
    }
    for counts in row_counts {
        assert!(counts.len() >= 50 && counts.iter().sum::<usize>() >= 16 * counts.len(), "{counts:?}");
    }
}

#[test]
fn the_export_has_the_digests_of_commands_and_of_slots_that_are_executed_after_a_long_pause() {
    let faults = ["at_ms = 30.4, duration_ms = 2200, kind = 'pause', node = 'replica1'"];
    let trace =
        Trace::simulate_text(&(format_scenario(2300, 1, &faults) + "command = [{ at_ms = 20, values = [0, 0, 0] }]"));
    let (mut commands, mut delayed) = (HashSet::new(), None);
    // A decision from just before the pause is repeated at its end.
    let trace = trace.rewrite_records(|origin, record, writer| {
        match record {
            Record::Command(Sample { period, source, values, .. }) => {
                commands.insert(hex::encode(&Digest::compute_for_frame(period, source, values).0[..8]));
            }
            Record::Decision(decision) if origin.period == 14 => {
                delayed = Some(Decision { setpoints: &[], ..decision })
            }
            Record::Decision(_) if origin.period > 1101 => {
                delayed.take().into_iter().for_each(|decision| writer.push_record(&Record::Decision(decision)))
            }
            _ => {}
        }
        writer.push_record(&record);
    });
    let mut output = Vec::new();
    export_directory(trace.write_directory().path(), &create_registry(), None, &mut output).unwrap();
    let lines: Vec<Value> = serde_json::Deserializer::from_slice(&output).into_iter().map(Result::unwrap).collect();
    let digests: HashSet<_> = lines.iter().filter_map(|line| line["digest"].as_str()).collect();
    let decisions = lines.iter().filter(|line| line["type"] == "decision");
    for decision in decisions.clone() {
        let mut frames = decision["frames"].as_array().unwrap().iter().filter_map(Value::as_str);
        assert!(frames.all(|digest| digests.contains(digest)), "{decision}");
        assert!(decision["command"].as_str().is_none_or(|digest| commands.contains(digest)), "{decision}");
    }
    assert!(decisions.clone().any(|line| line["command"].is_string()));
    assert!(
        decisions.clone().any(|line| line["period"].as_i64() < Some(100) && line["time_us"].as_i64() > Some(2_200_000))
    );
}

#[test]
fn damaged_runs_are_compressed_without_loss() {
    let trace = Trace::simulate_text(&format_scenario(200, 12, &["kind = 'divergent_sensor', loops = [5]"]));
    let (directory, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let (mut writer, mut expected) = (RecordingWriter::create(directory.path(), 64).unwrap(), Vec::new());
    for entry in trace.get_entries() {
        let Entry::Block { node, shard, bytes } = entry else { continue };
        let mut bytes = bytes.to_vec();
        let index = random.usize(..bytes.len());
        match random.u8(..4) {
            0 => bytes[index] = random.u8(..),
            1 => bytes[index % 64] ^= 1 << random.u8(..8),
            2 => bytes.truncate(index),
            _ => {}
        }
        let entry = Entry::Block { node, shard, bytes: &bytes };
        encode_entry(&entry, &mut expected);
        writer.push_entry(&entry).unwrap();
    }
    writer.flush_chunk().unwrap();
    let (mut reader, mut restored) = (RecordingReader::open(directory.path()).unwrap(), Vec::new());
    let mut append_entry = |entry: Entry| {
        encode_entry(&entry, &mut restored);
        Ok(())
    };
    while reader.read_chunk(&mut append_entry).unwrap() {}
    assert!(restored == expected);
}
