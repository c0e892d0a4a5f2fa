//! Finds the layout of a version 1 checkpoint file, which names only its cluster.

use crate::release::{MigrationError, ReleaseContext, ReleaseLayout};
use quorumloop_controller::ControllerIdentity;
use quorumloop_engine::Node;
use quorumloop_wire::{Certificate, LoopId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

/// 2027-01-06, before which no version 1 file was written on a host with a true clock.
const RELEASE_TIME_S: f64 = 1_799_193_600.0;
/// Far more than a clock's error, and far less than the 20 days by which 0.1% in the period moves a period number.
const TIME_TOLERANCE_S: f64 = 86_400.0;
/// Loops that ran until the same stop differ by less in the time of their last checkpoint.
const ABANDONED_AGE_S: f64 = 20.0;

/// Returns the layouts under which `stored` may have been written, which differ only in keys, and removes the loops that
/// the node did not hold under them.
///
/// A recording in the same directory has the configurations of that time. Without one, the present configuration must
/// account for the file's loops and period numbers.
pub fn infer_layouts(
    stored: &mut BTreeMap<LoopId, Vec<u8>>,
    written_at: SystemTime,
    node: &Node,
    context: ReleaseContext,
) -> Result<Vec<ReleaseLayout>, MigrationError> {
    let certificates: Vec<_> = stored.values().filter_map(|bytes| Certificate::parse(bytes).ok()).collect();
    let (current, Some(newest)) = (
        ReleaseLayout::from(&*node.cluster),
        certificates.iter().max_by_key(|certificate| certificate.checkpoint.period),
    ) else {
        return Ok(vec![ReleaseLayout::from(&*node.cluster)]);
    };
    let written_at_s = written_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    let period = newest.checkpoint.period as f64;
    // A copy of the file has a later modification time.
    let has_period = |layout: &ReleaseLayout| {
        let time_s = period * layout.period_ns as f64 / 1e9;
        (RELEASE_TIME_S.min(written_at_s - TIME_TOLERANCE_S)..written_at_s + TIME_TOLERANCE_S).contains(&time_s)
    };
    let list_loops = |layout: &ReleaseLayout| -> BTreeSet<_> {
        let shards = layout.shards.iter().filter(|(_, replicas)| replicas.contains(&node.get_id()));
        shards.flat_map(|(loops, _)| loops.clone()).collect()
    };
    // Version 0.1.0 kept the last certificate of a loop that the node no longer held.
    let has_loops = |layout: &ReleaseLayout| {
        let (loops, checkpoints) = (list_loops(layout), certificates.iter().map(|certificate| certificate.checkpoint));
        let is_abandoned = |stored: i64| (period - stored as f64) * layout.period_ns as f64 / 1e9 > ABANDONED_AGE_S;
        loops.iter().all(|loop_id| stored.contains_key(loop_id))
            && checkpoints.into_iter().all(|it| loops.contains(&it.loop_id) || is_abandoned(it.period))
    };

    let assumed =
        ReleaseLayout { controller: ControllerIdentity { revision: None, ..current.controller.clone() }, ..current };
    let mut layouts: Vec<_> = (context.list_recorded_layouts)().into_iter().chain([assumed.clone()]).collect();
    layouts.retain(|layout| has_period(layout) && has_loops(layout));
    layouts.iter_mut().for_each(|layout| layout.state_size = newest.state.len());
    let Some(newest_layout) = layouts.first().cloned() else {
        let cause = if has_period(&assumed) {
            let (stored_count, count) = (stored.len(), list_loops(&assumed).len());
            format!("it has {stored_count} loops, and loop_count and the placement give this replica {count} or others")
        } else {
            let (period_us, stored_period_us) = (assumed.period_ns as f64 / 1e3, written_at_s * 1e6 / period);
            format!(
                "period_us is {period_us}, but the file's period numbers and modification time suggest {stored_period_us:.0}"
            )
        };
        return Err(MigrationError::Refused(format!(
            "quorumloop 0.1.0 wrote it under other settings: {cause}. Start all replicas once with those settings and \
             change them afterwards, or delete the file to discard its state and commands"
        )));
    };
    layouts.retain(|layout| {
        ReleaseLayout { signing_keys: layout.signing_keys.clone(), ..newest_layout.clone() } == *layout
    });
    let loops = list_loops(&layouts[0]);
    stored.retain(|loop_id, _| loops.contains(loop_id));
    Ok(layouts)
}
