//! `check`, `export` and `replay` on small recordings whose lengths, counts and times ask for gigabytes.

use quorumloop_engine::Block;
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_files::recording::{RecordingReader, RecordingWriter, decode_entries, encode_entry};
use std::fs;
use std::process::Command;
use tempfile::TempDir;

const COMMANDS: [&str; 3] = ["check .", "export .", "replay . --loop 0 --period 3"];
const LIMIT_MESSAGE: &str = "pass a higher --memory-limit-mib";

struct Recording {
    directory: TempDir,
    /// Each is encoded.
    entries: Vec<Vec<u8>>,
}

impl Recording {
    fn simulate_scenario() -> Self {
        let mut recording = Self { directory: tempfile::tempdir().unwrap(), entries: Vec::new() };
        let scenario = "controller = 'droop'\nloop_count = 1\nduration_ms = 20\n";
        fs::write(recording.directory.path().join("scenario.toml"), scenario).unwrap();
        assert_eq!(recording.run_command("simulate scenario.toml --output-directory .").0, 0);
        let mut reader = RecordingReader::open(recording.directory.path()).unwrap();
        let mut push_entry = |entry: Entry| {
            recording.entries.push(encode_to_bytes(&entry));
            Ok(())
        };
        while reader.read_chunk(&mut push_entry).unwrap() {}
        recording
    }

    fn write_entries(&self, entries: &[u8]) {
        let mut writer = RecordingWriter::create(self.directory.path(), 1).unwrap();
        decode_entries(entries, |entry| writer.push_entry(&entry)).unwrap();
        writer.flush_chunk().unwrap();
    }

    fn edit_manifest(&self, old: &str, new: &str) {
        let path = self.directory.path().join("manifest.json");
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(old), "{text}");
        fs::write(path, text.replace(old, new)).unwrap();
    }

    /// Returns the exit status and the error stream. A panic or an allocation beyond 1 GiB fails the test.
    #[track_caller]
    fn run_command(&self, arguments: &str) -> (i32, String) {
        let script = format!("ulimit -d 1048576 && exec \"$0\" {arguments} >/dev/null");
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_quorumloop")]).current_dir(&self.directory);
        let output = command.output().unwrap();
        let text = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(matches!(output.status.code(), Some(0..=2)), "{arguments}: {}: {text}", output.status);
        (output.status.code().unwrap(), text)
    }

    #[track_caller]
    fn expect_refusal(&self, arguments: &str, expected: &str) {
        let (status, text) = self.run_command(arguments);
        assert!(status == 2 && text.contains(expected), "{arguments}: {status}: {text}");
    }
}

fn encode_to_bytes(entry: &Entry) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_entry(entry, &mut bytes);
    bytes
}

#[test]
fn frames_that_claim_more_bytes_than_their_entries_have_are_refused() {
    let recording = Recording::simulate_scenario();
    // A block header, and a frame of another loop each time that ends after its size of 65,535.
    let create_entry = |loop_id: u32| {
        let bytes = &[&[0; 16][..], &[16], &loop_id.to_le_bytes(), &[0; 9], &[255; 2]].concat();
        encode_to_bytes(&Entry::Block { node: 0, shard: 0, bytes })
    };
    recording.write_entries(&Vec::from_iter((0..4000).flat_map(create_entry)));
    COMMANDS.iter().for_each(|arguments| recording.expect_refusal(arguments, LIMIT_MESSAGE));
    recording.expect_refusal("check . --memory-limit-mib 1000", "malformed block");
}

#[test]
fn a_manifest_cannot_ask_for_the_state_of_100_000_loops() {
    let recording = Recording::simulate_scenario();
    recording.edit_manifest("loop_count = 1", "loop_count = 100000");
    recording.edit_manifest("\"shard_size\": 64", "\"shard_size\": 2");
    recording.expect_refusal("check .", LIMIT_MESSAGE);
    COMMANDS[1..].iter().for_each(|arguments| _ = recording.run_command(arguments));
}

#[test]
fn a_start_that_follows_a_much_later_time_allocates_nothing_for_the_time_between() {
    let recording = Recording::simulate_scenario();
    recording.edit_manifest("duration_ms = 20", "duration_ms = 2000000");
    let mut entries = Vec::new();
    decode_entries(&recording.entries.concat(), |entry| {
        if let Entry::Block { bytes, .. } = entry
            && entries.is_empty()
        {
            let (now, node) = (Block::parse(bytes)?.clock.now, 2);
            let at = now + 1_900_000_000_000;
            encode_entry(&Entry::Process { node, change: ProcessChange::Killed, at }, &mut entries);
            encode_entry(&Entry::Start { first_period: now / 2_000_000 }, &mut entries);
            encode_entry(&Entry::Process { node, change: ProcessChange::Created, at }, &mut entries);
        }
        Ok(())
    })
    .unwrap();
    recording.write_entries(&entries);
    COMMANDS.iter().for_each(|arguments| assert!(!recording.run_command(arguments).1.contains(LIMIT_MESSAGE)));
}

#[test]
fn extreme_numbers_in_records_cause_no_panic_and_no_large_allocation() {
    let (recording, random) = (Recording::simulate_scenario(), &mut fastrand::Rng::with_seed(1));
    let blocks = Vec::from_iter((0..recording.entries.len()).filter(|&index| recording.entries[index][0] == 1));
    let mut refusal_count = 0;
    for _ in 0..40 {
        let mut entries = recording.entries.clone();
        let bytes = &mut entries[*random.choice(&blocks).unwrap()][9..];
        let number = random.choice([i64::MAX, i64::MIN, -1, 1 << 61, 1 << 40, u32::MAX.into(), 255]).unwrap();
        let (offset, size) = (random.usize(..bytes.len().min(100)), random.choice([1, 2, 4, 8, 8]).unwrap());
        bytes[offset..].iter_mut().zip(&number.to_le_bytes()[..size]).for_each(|(byte, value)| *byte = *value);
        recording.write_entries(&entries.concat());
        refusal_count += COMMANDS.iter().filter(|arguments| recording.run_command(arguments).0 == 2).count();
    }
    assert!(refusal_count > 10, "{refusal_count}");
}

#[test]
fn a_shard_takes_no_memory_for_the_periods_in_which_it_does_not_exist() {
    let directory = tempfile::tempdir().unwrap();
    let format_change =
        |index| format!("{{ at_ms = {}, add_loop_count = 1, remove_loops = [{index}] }},", 8000 + index);
    let changes = String::from_iter((0..100).map(format_change));
    let scenario = format!("controller = 'droop'\nloop_count = 1\nduration_ms = 8400\nchange = [{changes}]");
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    for command in ["simulate scenario.toml --output-directory .", "check . --memory-limit-mib 512"] {
        let text = crate::fixture::run_binary(directory.path(), command, 0);
        assert!(text.contains("changes    100; "), "{text}");
    }
}
