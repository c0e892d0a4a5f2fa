//! The operator keys, and what each may do.

use crate::keys::{OPERATOR_NAME, deserialize_public_key};
use anyhow::{Context, Result, ensure};
use quorumloop_controller::commands::SignerId;
use quorumloop_wire::{PublicKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use std::fmt;

const OPERATOR_COUNT_MAX: usize = 256;
const NAME_LENGTH_MAX: usize = 64;

/// What a named key can be allowed. Changes of the configuration need the main key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Permission {
    /// `dispatch`. Values that latch need [`Self::Trip`].
    Dispatch,
    /// `schedule load` and `schedule clear`.
    Schedule,
    /// `trip`.
    Trip,
    /// `reset`.
    Reset,
    /// `set-time`.
    SetTime,
    /// `arm`.
    Arm,
    /// `set`, and a `rollback` that keeps the controller.
    Set,
    /// `deploy`, and a `rollback` to another controller.
    Deploy,
}

impl Permission {
    /// Every variant.
    pub const ALL: [Self; 8] =
        [Self::Dispatch, Self::Schedule, Self::Trip, Self::Reset, Self::SetTime, Self::Arm, Self::Set, Self::Deploy];

    /// Returns its name in the configuration file.
    pub fn get_name(self) -> &'static str {
        ["dispatch", "schedule", "trip", "reset", "set-time", "arm", "set", "deploy"][self as usize]
    }
}

impl fmt::Display for Permission {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// A table `[[operator]]`, or the main key.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// What the audit log calls it.
    pub name: String,
    /// It verifies the operator's commands.
    #[serde(deserialize_with = "deserialize_public_key")]
    pub public_key: PublicKey,
    /// The ids of the sites that it may command; `None` is all. The file may give names instead.
    pub sites: Option<Vec<String>>,
    /// What it may do there.
    pub actions: Vec<Permission>,
}

/// Returns the number by which commands name the operator's `key`: its first 4 bytes, with the lowest bit set.
pub fn get_signer_id(key: &PublicKey) -> SignerId {
    SignerId::from_le_bytes(std::array::from_fn(|index| key.signing[index])) | 1
}

impl Operator {
    /// See [`get_signer_id`].
    pub fn get_signer_id(&self) -> SignerId {
        get_signer_id(&self.public_key)
    }

    /// Identifies the key together with its rights.
    pub(crate) fn compute_hash(&self) -> u64 {
        let rights = serde_json::to_vec(&(&self.sites, &self.actions)).expect("lists of strings have a JSON encoding");
        quorumloop_engine::hash_state(&[&self.public_key.signing[..], &rights].concat())
    }

    /// True if this key has signed `bytes`.
    pub fn has_signed(&self, bytes: &[u8], signature: &[u8]) -> bool {
        let pair = VerifyingKey::new(0, &self.public_key).ok().zip(signature.try_into().ok());
        pair.is_some_and(|(key, signature)| key.verify_signature(bytes, signature))
    }

    /// Fails unless the key has `permission`, and for `site_id` if there is one.
    pub fn check_permission(&self, permission: Permission, site_id: Option<&str>) -> Result<()> {
        let Self { name, sites, actions, .. } = self;
        let action_names = Vec::from_iter(actions.iter().map(|action| action.get_name())).join(", ");
        ensure!(actions.contains(&permission), "the key {name} may not {permission}; its actions are: {action_names}");
        let Some((sites, site_id)) = sites.as_ref().zip(site_id) else { return Ok(()) };
        ensure!(
            sites.iter().any(|other| other == site_id),
            "the key {name} may not command the site {site_id}; its sites are: {}",
            sites.join(", ")
        );
        Ok(())
    }

    /// Replaces the names of sites by their ids. Each of `sites` is a name and an id.
    fn resolve_sites(mut self, sites: &[[&str; 2]]) -> Result<Self> {
        let is_name_letter = |letter: char| letter.is_ascii_alphanumeric() || "-_.@".contains(letter);
        ensure!(
            self.name.starts_with(|letter: char| letter.is_ascii_alphanumeric())
                && self.name.len() <= NAME_LENGTH_MAX
                && self.name.chars().all(is_name_letter),
            "expected a name of 1 to {NAME_LENGTH_MAX} ASCII letters, digits and - _ . @, which starts with a letter or a digit"
        );
        ensure!(!self.actions.is_empty(), "actions is empty; remove the table to revoke the key");
        ensure!(self.sites.as_ref().is_none_or(|sites| !sites.is_empty()), "sites is empty; omit it for all sites");
        for name in self.sites.iter_mut().flatten() {
            let site = sites.iter().find(|site| site.contains(&name.as_str()));
            *name = site.with_context(|| format!("sites has {name:?}, which is no site of this file"))?[1].into();
        }
        Ok(self)
    }
}

/// The keys that a configuration accepts. The first is the main one, `operator`, which may do everything.
#[derive(Clone, Debug, PartialEq)]
pub struct Operators(Vec<Operator>);

impl Operators {
    /// Each of `sites` is a name and an id, and each of `nodes` a name and a key.
    pub(crate) fn new(
        main_key: PublicKey,
        tables: &[Operator],
        sites: &[[&str; 2]],
        nodes: &[(&String, PublicKey)],
    ) -> Result<Self> {
        let count = tables.len();
        ensure!(
            count <= OPERATOR_COUNT_MAX,
            "there are {count} [[operator]] tables, expected at most {OPERATOR_COUNT_MAX}"
        );
        let (name, public_key) = (OPERATOR_NAME.into(), main_key);
        let mut operators = Self(vec![Operator { name, public_key, sites: None, actions: Permission::ALL.into() }]);
        for operator in tables {
            let result =
                operator.clone().resolve_sites(sites).and_then(|operator| operators.add_operator(operator, nodes));
            result.with_context(|| format!("[[operator]] {:?}", operator.name))?;
        }
        Ok(operators)
    }

    fn add_operator(&mut self, operator: Operator, nodes: &[(&String, PublicKey)]) -> Result<()> {
        let others = self.0.iter().map(|other| (&other.name, other.get_signer_id() == operator.get_signer_id()));
        let nodes = nodes.iter().map(|&(name, key)| (name, key.signing == operator.public_key.signing));
        for (name, has_same_key) in others.chain(nodes) {
            ensure!(*name != operator.name, "a node or another key has this name");
            ensure!(!has_same_key, "its public_key starts like that of {name}; create a new key");
        }
        self.0.push(operator);
        Ok(())
    }

    /// In the order of the file.
    pub fn get_operators(&self) -> &[Operator] {
        &self.0
    }

    /// Returns the key that has the number `signer`.
    pub fn find_operator(&self, signer: SignerId) -> Option<&Operator> {
        self.0.iter().find(|operator| operator.get_signer_id() == signer)
    }

    /// Lists the number of each key.
    pub fn list_signer_ids(&self) -> Vec<SignerId> {
        self.0.iter().map(Operator::get_signer_id).collect()
    }
}
