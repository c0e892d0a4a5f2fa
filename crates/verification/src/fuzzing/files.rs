//! The decoders of recordings and checkpoint files.

use quorumloop_engine::Block;
use quorumloop_files::compression::{COLUMN_COUNT, Compressor, Decompressor};
use quorumloop_files::entry::{Entry, encode_entry};
use quorumloop_files::recording::decode_entries;
use quorumloop_node::CheckpointFile;
use xxhash_rust::xxh3::xxh3_64;

/// In a checkpoint file, after the magic and the version.
const CLUSTER_ID_OFFSET: usize = 12;

/// Runs every decoder on `bytes`. Panics if one does, or if compression changes an entry.
pub fn exercise_file_decoders(bytes: &[u8]) {
    let decompressor = &mut Decompressor::default();
    exercise_entries(bytes, decompressor);
    _ = decompressor.decompress_chunk(bytes);
    _ = decompressor.decompress_chunk(&create_chunk(bytes));
    if let Some(cluster_id) = bytes.get(CLUSTER_ID_OFFSET..).and_then(<[u8]>::first_chunk)
        && let Ok(file) = CheckpointFile::decode(&[bytes, &xxh3_64(bytes).to_le_bytes()].concat(), cluster_id)
    {
        assert!(CheckpointFile::decode(&file.encode(cluster_id), cluster_id).is_ok_and(|decoded| decoded == file));
    }
}

/// Reads `bytes` as one block, and as a sequence of entries.
fn exercise_entries(bytes: &[u8], decompressor: &mut Decompressor) {
    let (mut compressor, mut encoded) = (Compressor::new(0), Vec::new());
    let mut visit_entry = |entry| {
        if let Entry::Block { bytes, .. } = entry {
            assert!(Block::parse(bytes).into_iter().flatten().count() <= bytes.len());
        }
        encode_entry(&entry, &mut encoded);
        compressor.push_entry(&entry);
        Ok(())
    };
    _ = visit_entry(Entry::Block { node: 0, shard: 0, bytes });
    _ = decode_entries(bytes, visit_entry);
    assert!(decompressor.decompress_chunk(&compressor.finish_chunk()).is_ok_and(|restored| restored == encoded));
}

/// Returns a chunk whose columns and noise are equal parts of `bytes`. Arbitrary bytes would seldom be Zstandard frames.
fn create_chunk(bytes: &[u8]) -> Vec<u8> {
    let (stream, is_restart, entries_size, checksum) = ([0; 2], [1], (16 * bytes.len() as u32).to_le_bytes(), [0; 8]);
    let (mut chunk, mut noise) = ([&stream[..], &is_restart, &entries_size, &checksum].concat(), bytes);
    for _ in 0..COLUMN_COUNT {
        let column = noise.split_off(..bytes.len() / (COLUMN_COUNT + 1)).expect("a part remains");
        let frame = zstd::bulk::compress(column, 1).expect("the output has room");
        chunk.extend([column.len(), frame.len()].map(|size| (size as u32).to_le_bytes()).as_flattened());
        chunk.extend(frame);
    }
    [&chunk, noise].concat()
}
