//! Loads a configuration file together with its controller.

use super::stored::select_node_table;
use super::{Configuration, RootTable, read_text};
use anyhow::{Context, Result};
use quorumloop_controller::{Registration, Registry};
use std::path::Path;

impl Configuration {
    /// Loads the `controller_library`, if the file names one. A native one runs its code, so the file is trusted like a program.
    pub fn read_file(path: &Path, registry: &Registry) -> Result<Self> {
        Self::load_text(&read_text(path)?, path, registry)
    }

    /// Like [`read_file`](Self::read_file), in the process of the node `name`, which may have stored a later generation.
    pub fn read_file_for_node(
        path: &Path,
        registry: &Registry,
        name: &str,
        data_directory: Option<&Path>,
    ) -> Result<Self> {
        let (text, table) = select_node_table(path, name, data_directory)?;
        let configuration = Self::load_table(table, &text, path, registry)?;
        configuration.check_loop_ids(data_directory.unwrap_or(&configuration.data_directory.join(name)))?;
        configuration.check_descriptors().map(|()| configuration)
    }

    /// As [`Self::read_file`], for a file `path` that has `text`.
    pub fn load_text(text: &str, path: &Path, registry: &Registry) -> Result<Self> {
        Self::load_table(RootTable::parse_text(text).with_context(|| path.display().to_string())?, text, path, registry)
    }

    fn load_table(table: RootTable, text: &str, path: &Path, registry: &Registry) -> Result<Self> {
        let registration = load_registration(&table, path, registry);
        let result = registration.and_then(|registration| Self::convert_table(table, text, path, &registration));
        result.with_context(|| path.display().to_string())
    }
}

/// Returns the controller of the file `path`, whose root table is `table`.
#[expect(unsafe_code, reason = "this is the C boundary")]
pub(crate) fn load_registration(table: &RootTable, path: &Path, registry: &Registry) -> Result<Registration> {
    super::check_site_names(table)?;
    let Some(library) = &table.controller_library else { return Ok(registry.get(&table.controller)?.clone()) };
    // SAFETY: the operator has named this library as the controller.
    Ok(unsafe { registry.load_library(&Path::new(".").join(path).with_file_name("").join(library)) }?)
}
