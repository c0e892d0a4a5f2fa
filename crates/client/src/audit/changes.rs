//! Describes a change of the configuration, in the same words on every replica.

use super::record::Record;
use super::{AuditResult, read_audit_log};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::keys::OPERATOR_NAME;
use quorumloop_engine::hash_state;
use quorumloop_wire::{PublicKey, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const ACTION_PREFIX: &str = "change the configuration: ";
const FORMER_KEY_PREFIX: &str = ", formerly ";
const GENERATION: &str = "generation";
const RESTORE: &str = "backup";
/// A description names at most this many items, which is enough for replacing every key.
const ITEM_COUNT_MAX: usize = 600;
/// A longer list of loop names is shown as its hash.
const NAMES_LENGTH_MAX: usize = 80;

/// What the audit log follows of a configuration, by the name of each item.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ConfigurationSummary(BTreeMap<String, String>);

fn format_hash(bytes: &[u8]) -> String {
    format!("hash {:08x}", hash_state(bytes) as u32)
}

fn format_key(key: &PublicKey) -> String {
    hex::encode(&key.signing[..6])
}

/// Returns those named keys of `configuration` that a start or a reload has removed or changed since the last generation, as 2
/// replicas have logged it.
pub fn list_revoked_keys(configuration: &Configuration) -> BTreeSet<String> {
    // Each name with the start of its public key. Release 0.5.0 has logged only the name, which then stands for any key.
    let mut revoked_keys = BTreeSet::<(String, Option<String>)>::new();
    let get_key = |description: &str| description.split(' ').next().map(String::from);
    for entry in read_audit_log(configuration, 0..Time::MAX).entries {
        let is_confirmed = entry.only_reporter.is_none() && entry.loops.is_empty();
        let Some(items) = entry.action.strip_prefix(ACTION_PREFIX).filter(|_| is_confirmed) else { continue };
        if entry.key == OPERATOR_NAME {
            revoked_keys.clear();
            continue;
        }
        for item in items.split("; ") {
            let (item, former_key) =
                item.rsplit_once(FORMER_KEY_PREFIX).map_or((item, None), |it| (it.0, get_key(it.1)));
            let (subject, description) = item.split_once(": ").unwrap_or((item, ""));
            match subject.split_once("key ") {
                Some(("added ", name)) => {
                    revoked_keys.retain(|(other, key)| other != name || key.is_some() && *key != get_key(description))
                }
                Some(("removed " | "", name)) => _ = revoked_keys.insert((name.into(), former_key)),
                _ => {}
            }
        }
    }
    let operators = configuration.operators.get_operators().iter().filter(|operator| {
        let keys = [None, Some(format_key(&operator.public_key))];
        keys.into_iter().any(|key| revoked_keys.contains(&(operator.name.clone(), key)))
    });
    operators.map(|operator| operator.name.clone()).collect()
}

impl ConfigurationSummary {
    pub fn new(configuration: &Configuration) -> Self {
        let (cluster, program) = (&configuration.cluster, &configuration.cluster.program);
        let (description, fingerprint) = (program.get_description(), program.get_fingerprint());
        let mut items = BTreeMap::from([
            (GENERATION.into(), configuration.plan.generation.to_string()),
            ("controller".into(), format!("{} version {} ({fingerprint:016x})", description.name, description.version)),
            ("period_us".into(), (cluster.settings.timing.period_ns / 1000).to_string()),
        ]);
        if let restore_id @ 1.. = configuration.plan.get_restore_id() {
            items.insert(RESTORE.into(), format!("{restore_id:016x}"));
        }
        for operator in configuration.operators.get_operators() {
            let actions = Vec::from_iter(operator.actions.iter().map(|action| action.get_name())).join(", ");
            let sites = operator.sites.as_ref().map_or("all sites".into(), |sites| sites.join(", "));
            items.insert(
                format!("key {}", operator.name),
                format!("{} ({actions} on {sites})", format_key(&operator.public_key)),
            );
        }
        for node in &configuration.nodes {
            let addresses = Vec::from_iter(node.list_addresses().map(ToString::to_string)).join("/");
            items.insert(format!("node {}", node.name), format!("{} at {addresses}", format_key(&node.public_key)));
        }
        for site in &configuration.sites {
            let names =
                Vec::from_iter(site.loops.iter().map(|&loop_id| cluster.get_loop_name(loop_id).name)).join(", ");
            let names = if names.len() <= NAMES_LENGTH_MAX { names } else { format_hash(names.as_bytes()) };
            items.insert(format!("site {}", site.name), format!("{} loops ({names})", site.loops.len()));
            let hashes = site.loops.iter().map(|&loop_id| program.get_profile(loop_id).parameter_set.get_hash());
            let hashes = Vec::from_iter(BTreeSet::from_iter(hashes).into_iter().flatten());
            items.insert(format!("parameters of {}", site.name), format_hash(&hashes));
        }
        for shard in &cluster.shards {
            let names = Vec::from_iter(shard.replicas.iter().map(|&node_id| &*configuration.get_node(node_id).name));
            items.insert(format!("shard {}", shard.id), names.join(", "));
        }
        Self(items)
    }

    /// Returns the record of the change from `previous` to this, if there is one.
    pub fn create_record(&self, previous: &Self, time: Time) -> Option<Record> {
        let is_same_generation = previous.0.get(GENERATION) == self.0.get(GENERATION);
        // No plan lists a key that a reload has revoked.
        let describe_former_key = |name: &String| match previous.0.get(name) {
            Some(old) if is_same_generation && name.starts_with("key ") => format!("{FORMER_KEY_PREFIX}{old}"),
            _ => String::new(),
        };
        let describe_item = |name: &String| match (previous.0.get(name), self.0.get(name)) {
            (old, new) if old == new => None,
            // An earlier release has left this item out, and a restore always starts a generation.
            (_, Some(_)) if name == RESTORE => {
                (!is_same_generation).then(|| "restored a backup, which replaces the loops' states".into())
            }
            (None, Some(new)) => Some(format!("added {name}: {new}")),
            (_, Some(new)) => Some(format!("{name}: {new}{}", describe_former_key(name))),
            (_, None) => Some(format!("removed {name}{}", describe_former_key(name))),
        };
        let mut items = Vec::from_iter(
            BTreeSet::from_iter(previous.0.keys().chain(self.0.keys())).into_iter().filter_map(describe_item),
        );
        if items.len() > ITEM_COUNT_MAX {
            let omitted_count = items.split_off(ITEM_COUNT_MAX).len();
            items.push(format!("{omitted_count} more"));
        }
        // Only the main key signs a generation.
        let key = if is_same_generation { "" } else { OPERATOR_NAME };
        (!items.is_empty()).then(|| Record {
            time,
            id: hash_state(format!("{:?}", self.0).as_bytes()),
            receipt_id: None,
            key: key.into(),
            action: format!("{ACTION_PREFIX}{}", items.join("; ")),
            loops: Vec::new(),
            result: AuditResult::Applied,
        })
    }
}
