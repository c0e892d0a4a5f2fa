//! The file `applied.toml` in a node's data directory: the newest configuration that the node has run or received.

use super::file::{NodeTable, RootTable};
use super::nodes::{NodeConfiguration, list_nodes};
use super::plan::{AppliedTable, Plan, has_initial_table};
use super::{Configuration, read_text};
use anyhow::{Context, Result, bail, ensure};
use quorumloop_engine::hash_state;
use quorumloop_node::{CheckpointFile, create_directory_durably, write_atomically};
use quorumloop_wire::{ClusterId, PublicKey};
use std::borrow::Cow;
use std::path::{Path, PathBuf};

/// Starts the last line of a node's copy. No signature covers the keys and addresses in it, so only this shows their damage.
const CHECKSUM_PREFIX: &str = "\n# checksum ";

fn append_checksum(text: &str) -> String {
    format!("{text}{CHECKSUM_PREFIX}{:016x}\n", hash_state(text.as_bytes()))
}

/// Returns the node's copy without its checksum, unless it is missing or damaged. Earlier releases wrote no checksum.
pub fn read_stored_text(data_directory: &Path) -> Option<String> {
    let contents = read_text(&AppliedFile::get_path(data_directory)).ok()?;
    match contents.rsplit_once(CHECKSUM_PREFIX).filter(|(_, checksum)| checksum.lines().count() <= 1) {
        Some((text, _)) => (append_checksum(text) == contents).then(|| text.into()),
        None => Some(contents),
    }
}

/// True if both paths name one directory.
pub(crate) fn is_same_directory(left: &Path, right: &Path) -> bool {
    left == right || left.canonicalize().is_ok_and(|left| right.canonicalize().is_ok_and(|right| left == right))
}

/// A configuration file that has the table `applied`.
#[derive(Clone)]
pub struct AppliedFile {
    pub text: String,
    pub plan: Plan,
    pub table: AppliedTable,
    pub cluster_id: ClusterId,
    pub operator_public_key: PublicKey,
    /// As the file gives it.
    pub controller_library: Option<PathBuf>,
}

impl AppliedFile {
    pub const FILE_NAME: &str = "applied.toml";

    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join(Self::FILE_NAME)
    }

    /// Returns `None` if `text` has no table `applied`.
    pub fn parse_text(text: &str) -> Result<Option<Self>> {
        let RootTable { applied, cluster_id, operator_public_key, controller_library, .. } =
            RootTable::parse_text(text)?;
        let create_file = |table: AppliedTable| {
            Ok(Self {
                text: text.into(),
                plan: table.parse_plan()?,
                table,
                cluster_id,
                operator_public_key,
                controller_library,
            })
        };
        applied.map(create_file).transpose()
    }

    /// A damaged copy counts as none. The checkpoint file has the generation too.
    pub fn read_from_directory(data_directory: &Path, cluster_id: &ClusterId) -> Option<Self> {
        let file = Self::parse_text(&read_stored_text(data_directory)?).ok()??;
        (file.cluster_id == *cluster_id).then_some(file)
    }

    /// True if the node's copy is this file, and has a checksum.
    pub fn is_in_directory(&self, data_directory: &Path) -> bool {
        read_text(&Self::get_path(data_directory)).is_ok_and(|contents| contents == append_checksum(&self.text))
    }

    pub fn write_to_directory(&self, data_directory: &Path) -> Result<()> {
        let (path, contents) = (Self::get_path(data_directory), append_checksum(&self.text));
        let result =
            create_directory_durably(data_directory).and_then(|()| write_atomically(&path, contents.as_bytes()));
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the settings of the node `name`, which need no controller. Its id is not that of the plan.
    pub fn parse_node(&self, name: &str) -> Result<NodeConfiguration> {
        let node = list_nodes(&RootTable::parse_text(&self.text)?)?.into_iter().find(|node| node.name == name);
        node.with_context(|| format!("the file lacks node {name}"))
    }

    /// True if the plan has `node`, and the file gives it the same key and address.
    pub fn has_node(&self, node: &NodeConfiguration) -> Result<bool> {
        let is_same = |table: &NodeTable| {
            (&table.name, table.public_key, &table.address) == (&node.name, node.public_key, &node.address)
                && table.second_address == node.second_address
        };
        let has_table =
            RootTable::parse_text(&self.text)?.list_node_tables().into_iter().any(|(_, table)| is_same(table));
        Ok(has_table && self.plan.node_ids.contains_key(&node.name))
    }

    /// Refuses `self` unless it is the plan of `stored` or a later one.
    pub fn check_succession(&self, stored: &Self) -> Result<()> {
        let (generation, stored_generation) = (self.plan.generation, stored.plan.generation);
        ensure!(
            generation >= stored_generation,
            "it is of generation {generation}, and this node has {stored_generation}"
        );
        ensure!(
            generation > stored_generation || generation == 0 || self.plan == stored.plan,
            "this node has other descriptors of generation {generation}: run `quorumloop apply --supersede`"
        );
        Ok(())
    }
}

/// Earlier releases ran in `stored_directory`, which the copy in `data_directory` names, so either can have the newest state.
fn check_single_directory(data_directory: &Path, stored_directory: &Path) -> Result<()> {
    let has_state =
        AppliedFile::get_path(stored_directory).exists() || CheckpointFile::get_path(stored_directory).exists();
    ensure!(
        !has_state,
        "both {} and {} are data directories of this node. Set data_directory to the one in which it has run last, and rename \
         the other",
        data_directory.display(),
        stored_directory.display()
    );
    Ok(())
}

fn replace_data_directory(text: &str, directory: Option<&Path>) -> Result<String> {
    let mut document: toml_edit::DocumentMut = text.parse()?;
    match directory {
        Some(directory) => document["data_directory"] = toml_edit::value(&*directory.to_string_lossy()),
        None => _ = document.remove("data_directory"),
    }
    Ok(document.to_string())
}

/// Returns the text with which the node `name` runs: that of the file `path`, unless the node has stored a later generation.
pub fn select_node_text(path: &Path, name: &str, data_directory: Option<&Path>) -> Result<String> {
    select_node_table(path, name, data_directory).map(|(text, _)| text)
}

/// As [`select_node_text`], with the parsed text.
pub(super) fn select_node_table(path: &Path, name: &str, data_directory: Option<&Path>) -> Result<(String, RootTable)> {
    let text = read_text(path)?;
    let select_text = || {
        let table = RootTable::parse_text(&text)?;
        let has_own_directory = data_directory.is_some();
        let data_directory = data_directory.map_or_else(|| table.get_data_directory(path).join(name), Into::into);
        // A rejoin waits for this, so the usual cases parse no more.
        let stored_text = read_stored_text(&data_directory).unwrap_or_default();
        if stored_text == text || table.applied.is_none() && has_initial_table(&stored_text) {
            return Ok((text.clone(), table));
        }
        let stored = AppliedFile::read_from_directory(&data_directory, &table.cluster_id);
        let file = table.applied.as_ref().map(|_| AppliedFile::parse_text(&text)).transpose()?.flatten();
        let generation = file.as_ref().map_or(0, |file| file.plan.generation);
        match (file, stored) {
            (_, Some(stored)) if stored.plan.generation > generation => {
                tracing::warn!(
                    "ignoring {}, which is of generation {generation}: {} has generation {}",
                    path.display(),
                    AppliedFile::get_path(&data_directory).display(),
                    stored.plan.generation
                );
                let stored_table = RootTable::parse_text(&stored.text)?;
                let stored_directory = stored_table.get_data_directory(path).join(name);
                if has_own_directory || is_same_directory(&data_directory, &stored_directory) {
                    return Ok((stored.text, stored_table));
                }
                // The node's state is where it has found this copy.
                check_single_directory(&data_directory, &stored_directory)?;
                let text = replace_data_directory(&stored.text, table.data_directory.as_deref())?;
                return RootTable::parse_text(&text).map(|table| (text, table));
            }
            // The operator's key may have been replaced since.
            (Some(file), Some(stored)) if stored.plan.generation == generation => file.check_succession(&stored)?,
            // So it may for a node that has missed this generation. The former key has then signed it.
            (Some(file), stored) if generation > 0 => {
                let verify = |key| file.table.verify_signature(&file.cluster_id, key);
                let former_key = stored.as_ref().map(|stored| &stored.operator_public_key);
                verify(&file.operator_public_key).or_else(|error| former_key.map_or(Err(error), verify))?
            }
            _ => {}
        }
        anyhow::Ok((text.clone(), table))
    };
    select_text().with_context(|| path.display().to_string())
}

impl Configuration {
    /// Refuses a file without descriptors in which an id belongs to another loop than in the node's last run. A program may
    /// select its devices by that id.
    pub(super) fn check_loop_ids(&self, data_directory: &Path) -> Result<()> {
        let path = AppliedFile::get_path(data_directory);
        let stored_text = read_stored_text(data_directory).unwrap_or_default();
        if self.plan.generation > 0 || stored_text.starts_with(self.text.trim_end()) {
            return Ok(());
        }
        let Some(stored) = AppliedFile::read_from_directory(data_directory, &self.cluster.id) else { return Ok(()) };
        for (loop_id, former) in stored.plan.list_sites().get_names() {
            if let Some(name) = self.cluster.get_sites().find_name(loop_id).filter(|&name| name != former) {
                bail!(
                    "{} gives loop {name} the id {loop_id}, which {former} had when this node last ran. Restore the former \
                     settings, or run `quorumloop apply`. If the replicas run with this file, or the loops have never run, \
                     delete {}",
                    self.path.display(),
                    path.display()
                );
            }
        }
        Ok(())
    }

    /// Returns the text with its descriptors, which for generation 0 are unsigned.
    pub(crate) fn format_applied_text(&self) -> Result<Cow<'_, str>> {
        match self.plan.generation {
            0 => Ok(AppliedTable::new(&self.plan, &self.cluster.id, None)?.insert_into(&self.text)?.into()),
            _ => Ok(self.text.as_str().into()),
        }
    }

    /// Returns the file with its descriptors.
    #[doc(hidden)]
    pub fn create_applied_file(&self) -> Result<AppliedFile> {
        AppliedFile::parse_text(&self.format_applied_text()?)?.context("the file has no table `applied`")
    }
}
