//! The names of the loops, and the table between names and ids.

use crate::Shard;
use quorumloop_wire::{LoopId, Time};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The site of a cluster that names none, such as a scenario's.
const DEFAULT_SITE_ID: &str = "site0";
/// All loop ids are below it. Some tables have an entry for each id, gaps included.
pub const LOOP_ID_END_MAX: LoopId = 1_000_000;

/// A loop's name, which no change of other loops affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[warn(missing_docs)]
pub struct LoopName<'a> {
    /// The `id` of the loop's site, which is its name unless the site has been renamed.
    pub site_id: &'a str,
    /// Within the site: an entry of `loops`, or a number below `loop_count`.
    pub name: &'a str,
    /// `name` as a number, or [`Self::NO_INDEX`] if it is not one.
    pub index: LoopId,
}

impl fmt::Display for LoopName<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.site_id, self.name)
    }
}

/// Returns the number whose shortest decimal form is `name`.
fn parse_index(name: &str) -> Option<LoopId> {
    name.parse().ok().filter(|_| name == "0" || !name.starts_with(['0', '+']))
}

#[warn(missing_docs)]
impl<'a> LoopName<'a> {
    /// The [`index`](Self::index) of a loop whose name is not a number. It is out of range for any list of devices.
    pub const NO_INDEX: LoopId = LoopId::MAX;

    /// Returns the name `site_id/name`.
    pub fn new(site_id: &'a str, name: &'a str) -> Self {
        Self { site_id, name, index: parse_index(name).unwrap_or(Self::NO_INDEX) }
    }

    /// Returns the hash with which the loop's state ends under this controller and period.
    #[doc(hidden)]
    pub fn compute_binding(&self, controller_fingerprint: u64, period_ns: Time) -> u64 {
        let name_word = if self.index == Self::NO_INDEX { xxh3_64(self.name.as_bytes()) } else { self.index.into() };
        let words = [name_word, controller_fingerprint, period_ns as u64].map(u64::to_le_bytes);
        xxh3_64_with_seed(self.site_id.as_bytes(), xxh3_64(words.as_flattened()))
    }
}

/// Loops of one site that have consecutive ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoopRun {
    pub site_id: String,
    pub loops: Range<LoopId>,
    /// One for each of `loops`.
    names: Vec<String>,
}

/// The name of each loop. It is serialized as runs, in which consecutive numbers take no space.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Vec<StoredRun>", into = "Vec<StoredRun>")]
pub struct Sites {
    /// In the order of the ids.
    runs: Vec<LoopRun>,
    /// Of the last `quorumloop restore`, or 0. It is part of each binding, so nothing that was signed before is valid.
    restore_id: u64,
    /// By `SITE/NAME`.
    loop_ids: OnceLock<HashMap<String, LoopId>>,
}

impl PartialEq for Sites {
    fn eq(&self, other: &Self) -> bool {
        self.runs == other.runs && self.restore_id == other.restore_id
    }
}

impl Eq for Sites {}

impl<'a> FromIterator<(LoopId, LoopName<'a>)> for Sites {
    /// The ids must be ascending.
    fn from_iter<Loops: IntoIterator<Item = (LoopId, LoopName<'a>)>>(loops: Loops) -> Self {
        let mut runs = Vec::<LoopRun>::new();
        for (loop_id, LoopName { site_id, name, .. }) in loops {
            match runs.last_mut().filter(|run| run.loops.end == loop_id && run.site_id == site_id) {
                Some(run) => {
                    run.loops.end += 1;
                    run.names.push(name.into());
                }
                None => runs.push(LoopRun {
                    site_id: site_id.into(),
                    loops: loop_id..loop_id + 1,
                    names: vec![name.into()],
                }),
            }
        }
        Self { runs, ..Self::default() }
    }
}

impl Sites {
    /// Names the loops of each site from 0. The ranges must be ascending.
    pub fn new_numbered<'a>(sites: impl IntoIterator<Item = (&'a str, Range<LoopId>)>) -> Self {
        let create_run = |(site_id, loops): (&str, _)| StoredRun(site_id.into(), loops, StoredNames::default(), None);
        Self { runs: sites.into_iter().map(create_run).map(LoopRun::from).collect(), ..Self::default() }
    }

    pub(crate) fn new_single(shards: &[Shard]) -> Self {
        Self::new_numbered([(DEFAULT_SITE_ID, 0..shards.last().map_or(0, |shard| shard.loops.end))])
    }

    #[must_use]
    pub fn with_restore_id(self, restore_id: u64) -> Self {
        Self { restore_id, ..self }
    }

    pub fn get_restore_id(&self) -> u64 {
        self.restore_id
    }

    /// Returns [`LoopName::compute_binding`] for the time since the last restore.
    pub(crate) fn compute_binding(&self, name: LoopName, controller_fingerprint: u64, period_ns: Time) -> u64 {
        name.compute_binding(controller_fingerprint, period_ns) ^ self.restore_id
    }

    pub fn get_runs(&self) -> &[LoopRun] {
        &self.runs
    }

    /// In the order of the ids.
    pub fn get_names(&self) -> impl Iterator<Item = (LoopId, LoopName<'_>)> + Clone {
        let runs = self.runs.iter();
        runs.flat_map(|run| run.loops.clone().zip(run.names.iter().map(|name| LoopName::new(&run.site_id, name))))
    }

    /// Returns the table of only `loops`.
    pub fn select_loops(&self, loops: Range<LoopId>) -> Self {
        Self::from_iter(loops.filter_map(|id| Some((id, self.find_name(id)?)))).with_restore_id(self.restore_id)
    }

    /// Returns the present names of the loops of `shards` that are not masked. This table has their bound names.
    pub fn list_present_names<'a>(&'a self, shards: impl Iterator<Item = &'a Shard>) -> Self {
        let list_names = |shard: &'a Shard| {
            shard.get_active_loops().filter_map(|loop_id| {
                let LoopName { site_id, name, .. } = self.find_name(loop_id)?;
                Some((loop_id, LoopName::new(site_id, shard.renamed_loops.get(&loop_id).map_or(name, String::as_str))))
            })
        };
        Self::from_iter(shards.flat_map(list_names)).with_restore_id(self.restore_id)
    }

    /// By loop id; 0 in a gap.
    pub(crate) fn compute_bindings(&self, controller_fingerprint: u64, period_ns: Time) -> Arc<[u64]> {
        let mut bindings = vec![0; self.runs.last().map_or(0, |run| run.loops.end as usize)];
        for (loop_id, name) in self.get_names() {
            bindings[loop_id as usize] = self.compute_binding(name, controller_fingerprint, period_ns);
        }
        bindings.into()
    }

    pub fn find_name(&self, loop_id: LoopId) -> Option<LoopName<'_>> {
        let run = self.runs.get(self.runs.partition_point(|run| run.loops.end <= loop_id))?;
        Some(LoopName::new(&run.site_id, &run.names[loop_id.checked_sub(run.loops.start)? as usize]))
    }

    pub fn find_loop(&self, name: LoopName) -> Option<LoopId> {
        let list_ids = || self.get_names().map(|(loop_id, name)| (name.to_string(), loop_id)).collect();
        self.loop_ids.get_or_init(list_ids).get(&name.to_string()).copied()
    }
}

/// The last field is [`Sites::restore_id`].
#[derive(Serialize, Deserialize)]
struct StoredRun(
    String,
    Range<LoopId>,
    #[serde(default)] StoredNames,
    #[serde(default, skip_serializing_if = "Option::is_none")] Option<u64>,
);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredNames {
    FirstNumber(LoopId),
    List(Vec<String>),
}

impl Default for StoredNames {
    fn default() -> Self {
        Self::FirstNumber(0)
    }
}

impl From<StoredRun> for LoopRun {
    fn from(StoredRun(site_id, loops, names, _): StoredRun) -> Self {
        let names = match names {
            StoredNames::FirstNumber(first) => (u64::from(first)..).take(loops.len()).map(|n| n.to_string()).collect(),
            StoredNames::List(names) => names,
        };
        Self { site_id, loops, names }
    }
}

impl From<Sites> for Vec<StoredRun> {
    fn from(sites: Sites) -> Self {
        let restore_id = Some(sites.restore_id).filter(|&id| id != 0);
        let store_run = |LoopRun { site_id, loops, names }| {
            let has_numbers_from = |&first: &LoopId| {
                (u64::from(first)..).zip(&names).all(|(number, name)| parse_index(name).map(u64::from) == Some(number))
            };
            let first_number = names.first().and_then(|name| parse_index(name)).filter(has_numbers_from);
            StoredRun(
                site_id,
                loops,
                first_number.map_or(StoredNames::List(names), StoredNames::FirstNumber),
                restore_id,
            )
        };
        sites.runs.into_iter().map(store_run).collect()
    }
}

impl TryFrom<Vec<StoredRun>> for Sites {
    type Error = String;

    fn try_from(runs: Vec<StoredRun>) -> Result<Self, String> {
        let mut end = 0;
        for StoredRun(site_id, loops, names, _) in &runs {
            let has_names = !matches!(names, StoredNames::List(names) if names.len() != loops.len());
            if loops.start < end || loops.is_empty() || loops.end > LOOP_ID_END_MAX || !has_names {
                return Err(format!(
                    "the sites do not hold the loops in order: site {site_id:?} has the loop ids {loops:?}, expected a \
                     range within {end}..{LOOP_ID_END_MAX} with a name for each"
                ));
            }
            end = loops.end;
        }
        let restore_id = runs.first().and_then(|run| run.3).unwrap_or(0);
        Ok(Self { runs: runs.into_iter().map(LoopRun::from).collect(), restore_id, loop_ids: OnceLock::new() })
    }
}
