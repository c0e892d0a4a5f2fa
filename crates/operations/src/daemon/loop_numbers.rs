//! Keeps device code that selects its hardware by loop number from driving another loop's, once the numbers have moved.

use crate::Configuration;
use crate::recording::list_version_1_layouts;
use quorumloop_node::write_atomically;
use quorumloop_wire::LoopId;
use std::path::{Path, PathBuf};

const FILE_NAME: &str = "first_loop";
/// Names the format and its version. The number of the site's first loop follows.
const FILE_HEADER: &str = "quorumloop-first-loop-1 ";

/// A site's loops have other numbers than in its device node's last run. A restart does not end this error.
#[derive(Debug, thiserror::Error)]
#[error(
    "loop_count or the order of the sites has changed, so the loops of {site_id} are numbered from {first_loop} \
     instead of {earlier_first_loop}, and this program opens its devices by loop number. Open them by name, with \
     run_named_sensor or run_named_actuator. Or adapt the program to the new numbers, and put this line at the top of \
     the configuration: carry_over.{} = \"everything\"",
    self.format_change_id()
)]
pub struct RenumberedLoops {
    site_id: String,
    earlier_first_loop: LoopId,
    first_loop: LoopId,
}

impl RenumberedLoops {
    fn format_change_id(&self) -> String {
        format!("{}-from-{}-to-{}", self.site_id, self.earlier_first_loop, self.first_loop)
    }
}

/// The number of the first loop of a device node's site, now and in the node's last run.
pub struct LoopNumbers {
    path: PathBuf,
    first_loop: LoopId,
    stored_first_loop: Option<LoopId>,
    unconfirmed_change: Option<RenumberedLoops>,
}

impl LoopNumbers {
    /// Without a valid file, the recording of version 0.1.0 gives the earlier number.
    pub fn read_from_directory(configuration: &Configuration, first_loop: LoopId, data_directory: &Path) -> Self {
        let (path, site_id) = (data_directory.join(FILE_NAME), configuration.cluster.get_loop_name(first_loop).site_id);
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let stored_first_loop = text.strip_prefix(FILE_HEADER).and_then(|number| number.trim().parse().ok());
        let earlier_first_loop = stored_first_loop.or_else(|| {
            let layouts = list_version_1_layouts(configuration, data_directory);
            layouts.first()?.sites.find_loop(configuration.cluster.get_loop_name(first_loop))
        });
        let unconfirmed_change = earlier_first_loop
            .filter(|&earlier| earlier != first_loop)
            .map(|earlier_first_loop| RenumberedLoops { site_id: site_id.into(), earlier_first_loop, first_loop })
            .filter(|change| !configuration.cluster.carry_over.contains_key(&change.format_change_id()));
        Self { path, first_loop, stored_first_loop, unconfirmed_change }
    }

    /// Makes the present numbers those of the last run, unless `uses_numbers` and they have moved.
    pub fn accept_numbers(self, uses_numbers: bool) -> Result<(), RenumberedLoops> {
        if let Some(change) = self.unconfirmed_change.filter(|_| uses_numbers) {
            return Err(change);
        }
        if self.stored_first_loop != Some(self.first_loop)
            && let Err(error) = write_atomically(&self.path, format!("{FILE_HEADER}{}\n", self.first_loop).as_bytes())
        {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
        Ok(())
    }
}
