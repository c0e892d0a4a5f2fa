//! Gives running replicas the programs of a backup.

use super::kinds::Kind;
use super::upload_to_shards;
use crate::fleet::probe_site;
use anyhow::{Result, anyhow};
use quorumloop_configuration::Configuration;
use quorumloop_wire::SecretKey;
use std::sync::Arc;

/// Uploads the controllers and then the programs among `artifacts` to every shard. A restored state names no schedule.
pub fn upload_programs<'a>(
    configuration: &Configuration,
    key: &SecretKey,
    artifacts: impl Iterator<Item = &'a [u8]>,
) -> Result<()> {
    let (mut controllers, mut programs) = (Vec::new(), Vec::new());
    for bytes in artifacts {
        let uploads = match Kind::detect_kind(bytes)? {
            Kind::Module | Kind::Library => &mut controllers,
            Kind::Program(_) => &mut programs,
            Kind::Schedule => continue,
        };
        let bytes = Arc::<[u8]>::from(bytes);
        uploads.extend(configuration.cluster.shards.iter().map(|shard| (bytes.clone(), shard)));
    }
    if programs.is_empty() {
        return Ok(());
    }
    probe_site(configuration)?.map_err(anyhow::Error::msg)?;
    let mut results = upload_to_shards(configuration, key, &controllers, |_| ())?;
    results.extend(upload_to_shards(configuration, key, &programs, |_| ())?);
    results.into_iter().try_for_each(|result| result.map_err(|replies| anyhow!(replies.join("; "))))
}
