//! How a replica tells a peer what its history holds.

use crate::query::{Query, SamplesRequest, SamplesResponse};
use crate::segment::{Batch, Layout, SegmentName, SegmentReader, Tier};
use crate::series::Series;
use anyhow::{Context, Result};
use quorumloop_configuration::management::Request;
use quorumloop_wire::{ClusterId, LoopId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::PathBuf;
use xxhash_rust::xxh3::Xxh3Default;
use zerocopy::IntoBytes;

/// The history of one replica.
pub trait LocalHistory {
    fn get_cluster_id(&self) -> ClusterId;
    /// Of the segments.
    fn get_directory(&self) -> PathBuf;
    /// Calls `visit` with each batch that is still in memory.
    fn visit_batches(&self, visit: &mut dyn FnMut(&Batch));
}

/// Needs no key, like an export.
#[derive(Debug, Serialize, Deserialize)]
pub enum RepairRequest {
    Hours,
    Index { tier: Tier, hour: i64 },
    Digest(SamplesRequest),
    Samples(SamplesRequest),
}

#[derive(Serialize, Deserialize)]
pub enum RepairResponse {
    /// Those with samples.
    Hours(Vec<(Tier, i64)>),
    Index(HourIndex),
    /// From [`compute_digest`].
    Digest(u64),
    Samples(SamplesResponse),
}

impl Request for RepairRequest {
    const NAME: &'static str = "compare_history";
    type Response = RepairResponse;
}

/// What one tier holds of one hour.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct HourIndex {
    pub loops: Vec<LoopId>,
    pub column_names: Vec<String>,
    pub first_slot: i64,
    /// After the last slot on the disk.
    pub saved_end_slot: i64,
    pub end_slot: i64,
}

/// Returns the sorted rows of each requested loop.
pub fn read_local_series(history: &dyn LocalHistory, request: &SamplesRequest) -> Result<Vec<Series>> {
    Ok(run_query(history, request)?.list_series())
}

pub fn run_query<'a>(history: &dyn LocalHistory, request: &'a SamplesRequest) -> Result<Query<'a>> {
    let mut query = Query::new(request, history.get_cluster_id())?;
    // In this order, a batch that is written meanwhile is found.
    history.visit_batches(&mut |batch| query.add_batch(batch));
    query.add_segments(&history.get_directory()).context("cannot read the history")?;
    Ok(query)
}

/// It only saves transfers: a peer that forges a digest could as well withhold its rows.
pub fn compute_digest(all_series: &[Series]) -> u64 {
    let mut hasher = Xxh3Default::new();
    for series in all_series {
        hasher.update(series.list_rows().len().as_bytes());
        series.list_rows().for_each(|row| hasher.update(row.as_bytes()));
    }
    hasher.digest()
}

fn create_index(history: &dyn LocalHistory, tier: Tier, hour: i64) -> Result<HourIndex> {
    let (mut loops, mut slots, mut saved_end_slot) = (BTreeSet::new(), BTreeSet::new(), 0);
    let mut column_names = Vec::new();
    let mut add_columns = |layout: &Layout| {
        let new_names =
            Vec::from_iter(layout.column_names.iter().filter(|name| !column_names.contains(*name)).cloned());
        column_names.extend(new_names);
    };
    history.visit_batches(&mut |batch| {
        if (batch.tier, batch.get_hour()) == (tier, hour) {
            add_columns(&batch.layout);
            loops.extend(batch.series.keys());
            slots.insert(batch.slot);
        }
    });
    let directory = history.get_directory();
    for name in SegmentName::list_segments(&directory)?.iter().filter(|name| (name.tier, name.hour) == (tier, hour)) {
        let reader = SegmentReader::open_file(&name.get_path(&directory)).ok();
        let Some(mut reader) = reader.filter(|reader| reader.layout.cluster_id == history.get_cluster_id()) else {
            continue;
        };
        add_columns(&reader.layout);
        while let Some(batch) = reader.find_next_batch() {
            let Ok(batch_loops) = reader.list_loops(&batch) else { continue };
            loops.extend(batch_loops);
            slots.insert(batch.get_slot());
            saved_end_slot = saved_end_slot.max(batch.get_slot() + 1);
        }
    }
    Ok(HourIndex {
        loops: loops.into_iter().collect(),
        column_names,
        first_slot: slots.first().copied().unwrap_or(i64::MAX),
        saved_end_slot,
        end_slot: slots.last().map_or(0, |slot| slot + 1),
    })
}

impl RepairRequest {
    pub fn create_response(&self, history: &dyn LocalHistory) -> Result<RepairResponse> {
        Ok(match self {
            Self::Hours => {
                let mut hours = BTreeSet::new();
                history.visit_batches(&mut |batch| _ = hours.insert((batch.tier, batch.get_hour())));
                let names = SegmentName::list_segments(&history.get_directory())?;
                hours.extend(names.iter().map(|name| (name.tier, name.hour)));
                RepairResponse::Hours(hours.into_iter().collect())
            }
            &Self::Index { tier, hour } => RepairResponse::Index(create_index(history, tier, hour)?),
            Self::Digest(request) => RepairResponse::Digest(compute_digest(&read_local_series(history, request)?)),
            Self::Samples(request) => RepairResponse::Samples(run_query(history, request)?.create_response()),
        })
    }
}
