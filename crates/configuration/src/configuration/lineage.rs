//! What a plan knows of the generations before it. A generation's number alone does not show that it follows from another.

use quorumloop_engine::hash_state;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The generations of which a plan lists its ancestors. Every node parses the list at its start.
const GENERATION_COUNT_MAX: usize = 128;

/// It is signed with its plan, but is no part of that plan's digest, which the nodes of earlier releases compute without it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Lineage {
    /// By generation: a hash of the digest of each plan from which this one follows, or which it has superseded.
    ancestors: BTreeMap<u32, BTreeSet<u64>>,
    /// The names of the actuator nodes that a generation has removed, and that no later one has added again.
    pub removed_actuators: BTreeSet<String>,
    /// A hash of each table `[[operator]]` of the file when it was applied.
    pub operator_hashes: BTreeSet<u64>,
    /// Of the rest of the file when it was applied. The signature so covers its keys and addresses, until a host edits them.
    pub source_digest: Option<String>,
    /// The last generation under which `apply` has seen 3 members save a certificate of each loop. The nodes' files may lack it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settled_generation: Option<u32>,
}

/// Plans with one digest are equal.
impl PartialEq for Lineage {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Lineage {}

impl Lineage {
    pub fn is_empty(&self) -> bool {
        self.ancestors.is_empty()
            && self.removed_actuators.is_empty()
            && self.operator_hashes.is_empty()
            && self.source_digest.is_none()
            && self.settled_generation.is_none()
    }

    /// The list is complete from its first generation on.
    fn covers_generation(&self, generation: u32) -> bool {
        self.ancestors.first_key_value().is_some_and(|(&first, _)| first <= generation)
    }

    fn insert_hash(&mut self, generation: u32, hash: u64) {
        if self.ancestors.is_empty() || self.covers_generation(generation) {
            self.ancestors.entry(generation).or_default().insert(hash);
        }
        if self.ancestors.len() > GENERATION_COUNT_MAX {
            self.ancestors.pop_first();
        }
    }

    pub fn add_ancestor(&mut self, generation: u32, digest: &str) {
        self.insert_hash(generation, hash_state(digest.as_bytes()));
    }

    pub fn add_ancestors_of(&mut self, other: &Self) {
        for (&generation, hashes) in &other.ancestors {
            hashes.iter().for_each(|&hash| self.insert_hash(generation, hash));
        }
    }

    /// For a plan that replaces all earlier ones, known or not.
    pub fn clear_ancestors(&mut self) {
        self.ancestors.clear();
    }

    /// True if the plan with `digest`, which is of an earlier `generation`, is known to be no ancestor.
    pub fn excludes_plan(&self, generation: u32, digest: &str) -> bool {
        let is_listed = self.ancestors.get(&generation).is_some_and(|it| it.contains(&hash_state(digest.as_bytes())));
        self.covers_generation(generation) && !is_listed
    }
}
