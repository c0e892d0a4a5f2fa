//! Takes a running node to another generation of the configuration, or says why that needs a restart.

use super::running_node::{Exit, RunningNode};
use super::start_checks::{check_configuration, check_host, check_metrics_address};
use crate::preflight::probe::start_responder;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_configuration::apply::{ChangeAction, Transition, hash_file};
use quorumloop_configuration::settings::SettingsFile;
use quorumloop_configuration::stored::AppliedFile;
use quorumloop_configuration::{Configuration, NodeKind};
use quorumloop_engine::{Shard, Worker};
use quorumloop_node::{SystemHost, delete_join_certificates, open_successor};
use quorumloop_wire::NodeId;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, channel, sync_channel};
use std::time::{Duration, Instant};

/// In addition to 2 periods, in which the workers release the devices of masked loops.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(100);
/// For the threads that answer requests, which hold a host for milliseconds.
const HOST_RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// After the last change. By then the other threads have dropped the former generation too.
const TRIM_DELAY: Duration = Duration::from_secs(2);

pub struct ChangeRequest {
    pub file: AppliedFile,
    pub action: ChangeAction,
    pub response: SyncSender<Result<Transition>>,
}

/// Returns a function with which a management thread has the main thread answer a request, and that thread's end.
pub fn create_channel()
-> (impl Fn(AppliedFile, ChangeAction) -> Result<Transition> + Clone + Send + Sync, Receiver<ChangeRequest>) {
    let (sender, requests) = channel();
    let execute_change = move |file, action| {
        let (response, result) = sync_channel(1);
        _ = sender.send(ChangeRequest { file, action, response });
        result.recv().unwrap_or(Ok(Transition::Stopping))
    };
    (execute_change, requests)
}

enum Change {
    Live(Arc<Configuration>),
    Restart(String),
    Stop,
}

/// True if the file of this program has been replaced since its start.
fn is_program_replaced() -> bool {
    std::fs::metadata("/proc/self/exe").is_ok_and(|metadata| metadata.nlink() == 0)
}

impl RunningNode<'_> {
    /// Call it after a generation or a program has been dropped.
    pub fn schedule_trim(&mut self) {
        self.trim_at = Some(Instant::now() + TRIM_DELAY);
    }

    /// A restart executes the program that is installed, of which only this one can be asked for its controllers.
    fn check_controller(&self, file: &AppliedFile) -> Result<()> {
        let controller = &file.plan.get_program().controller;
        let registration = self.reloader.registry.get(&controller.name);
        ensure!(
            file.controller_library.is_some()
                || registration.is_ok_and(|it| it.program.get_identity() == *controller)
                || is_program_replaced(),
            "its program lacks the controller {controller}: install the new program on its host"
        );
        Ok(())
    }

    /// Fails if another process has one of the UDP ports that the node needs in `new`.
    fn check_ports(&self, new: &Configuration) -> Result<()> {
        let (old, node_id) = (&self.peers.configuration, self.peers.node_id);
        let addresses = self.peers.list_node_addresses(node_id);
        let list_offsets = |configuration: &Configuration| {
            let offsets = configuration.cluster.get_shards_of(node_id).map(|shard| shard.port_offsets[&node_id]);
            Vec::from_iter(offsets.chain([configuration.cluster.count_ports_of(node_id) as u16]))
        };
        let own_offsets = list_offsets(old);
        for offset in list_offsets(new).into_iter().filter(|it| !own_offsets.contains(it)) {
            for (ip, port) in addresses.iter().map(|address| (address.ip(), address.port() + offset)) {
                let result = quorumloop_node::bind_udp_socket((ip, port).into(), addresses.len() > 1);
                result.with_context(|| format!("cannot use the UDP port {port}"))?;
            }
        }
        Ok(())
    }

    /// Fails if a restart would not find the library of `file`. `apply` compares a new library with its own.
    fn check_library(&self, file: &AppliedFile) -> Result<()> {
        let old = &self.peers.configuration;
        let Some(path) = file.controller_library.as_ref().map(|it| old.get_directory().join(it)) else { return Ok(()) };
        let hash = hash_file(&path).context("install the controller_library on its host")?;
        let is_loaded = old.controller_library.as_ref() == Some(&path)
            && file.plan.get_program().controller == old.plan.get_program().controller;
        ensure!(
            !is_loaded || self.reloader.library_hash == Some(hash),
            "{} has changed since its start: restore that file, or install the library under a new name",
            path.display()
        );
        Ok(())
    }

    /// `next` is `None` if the node cannot parse the file without its controller.
    fn check_start(&self, file: &AppliedFile, next: Option<&Configuration>) -> Result<()> {
        let old = &self.peers.configuration;
        let node = old.get_node(self.peers.node_id);
        let new_node = &file.parse_node(&node.name)?;
        ensure!(new_node.kind == node.kind, "it runs as a {}, and the file has it as a {}", node.kind, new_node.kind);
        check_host(new_node)?;
        check_metrics_address(node, new_node)?;
        // The installed program has devices of its own.
        if !is_program_replaced() {
            self.program_checks.device_checks.iter().try_for_each(|check| check(new_node))?;
        }
        let Some(next) = next else { return Ok(()) };
        if new_node.list_addresses().eq(node.list_addresses()) && file.plan.node_ids[&node.name] == node.id {
            self.check_ports(next)?;
        }
        self.program_checks.change_checks.iter().try_for_each(|check| check(old, next))
    }

    /// Fails if the node would not start with `file`, as far as it can tell.
    fn plan_change(&self, file: &AppliedFile) -> Result<Change> {
        let old = &self.peers.configuration;
        let node = old.get_node(self.peers.node_id);
        let Some(&node_id) = file.plan.node_ids.get(&node.name) else { return Ok(Change::Stop) };
        let change = if file.plan.get_program().controller == old.plan.get_program().controller {
            let new = old.parse_revision(&file.text)?;
            new.check_descriptors()?;
            check_configuration(&new, node.kind)?;
            self.check_start(file, Some(&new))?;
            self.select_change(new, node_id)?
        } else {
            self.check_controller(file)?;
            self.check_start(file, Configuration::parse_without_controller(&file.text, &old.path).ok().as_ref())?;
            Change::Restart("the controller changes".into())
        };
        if matches!(change, Change::Restart(_)) {
            self.check_library(file)?;
        }
        Ok(change)
    }

    /// Decides whether the node can take `new`, in which it has `node_id`, while it runs.
    fn select_change(&self, new: Configuration, node_id: NodeId) -> Result<Change> {
        let old = &self.peers.configuration;
        let node = old.get_node(self.peers.node_id);
        let list_names = |configuration: &Configuration| {
            let loops = configuration.cluster.get_shards_of(node.id).flat_map(Shard::get_active_loops);
            Vec::from_iter(loops.map(|loop_id| (loop_id, configuration.get_loop_name(loop_id).to_string())))
        };
        let (followed_table, revision) = (self.followed_table.as_ref(), SettingsFile::parse_text(&new.text)?);
        let setting = SettingsFile::parse_text(&old.text)?.find_restart_setting(
            &revision,
            node,
            followed_table.map(|it| it.key),
        )?;
        let causes = [
            (node_id != node.id).then(|| "it has been removed and added again".into()),
            old.cluster.find_restart_cause(&new.cluster, node.id),
            setting.map(|name| format!("{name} changes")),
            (node.kind != NodeKind::Replica && !self.allows_loop_changes && list_names(old) != list_names(&new))
                .then(|| "its loops change, and its program opens devices only at the start".into()),
            followed_table.and_then(|table| (table.check_change)(old, &new).err()).map(|error| format!("{error:#}")),
        ];
        Ok(causes.into_iter().flatten().next().map_or_else(|| Change::Live(new.into()), Change::Restart))
    }

    /// Does all that can fail, and changes nothing that the workers use.
    fn prepare_successor(&mut self, new: &Arc<Configuration>) -> Result<(SystemHost, Vec<Box<dyn Worker>>)> {
        let (host, addresses) = (self.runtime.get_current_host().get_host(), self.peers.list_addresses_in(new));
        let mut successor = open_successor(&host, &new.cluster, &self.reloader.secret_key, &addresses)?;
        let node = successor.get_node().clone();
        let workers =
            self.role.create_workers(&node, self.device_kind, &mut successor, &self.reloader.data_directory)?;
        Ok((successor, workers))
    }

    /// Passes `configuration` to the request handlers and to the functions that create devices.
    fn publish_configuration(&self, configuration: &Arc<Configuration>) {
        let host = self.runtime.get_current_host().get_host();
        host.get_node().command_mailbox.set_signers(configuration.operators.list_signer_ids());
        *self.reloader.current_configuration.lock() = configuration.clone();
    }

    fn start_generation(&mut self, new: Arc<Configuration>) -> Result<()> {
        let (old, node_id) = (self.peers.configuration.clone(), self.peers.node_id);
        // A new shard may need the responder's port, and a new device the name and the parameters of its loop.
        self.responder.take().into_iter().for_each(|responder| responder.stop_thread());
        self.publish_configuration(&new);
        self.telemetry.suspend_generation();
        let former_host = self.runtime.get_current_host().get_host();
        let result = self.prepare_successor(&new).map(|(host, workers)| {
            self.reloader.adopt_keys(&old, &new, &host, || ());
            self.runtime.replace_workers(&host, workers);
            self.role.close_removed_devices(Instant::now() + 2 * new.get_period() + RELEASE_TIMEOUT);
            delete_join_certificates(host.get_node(), &self.reloader.data_directory);
            self.peers.replace_configuration(new.clone());
            self.peers.refresh_addresses(&host);
            if host.get_node().get_new_shards().next().is_some() {
                self.started_at = Instant::now();
            }
        });
        let (current, host) = (self.peers.configuration.clone(), self.runtime.get_current_host().get_host());
        self.publish_configuration(&current);
        let settings = SettingsFile::parse_text(&current.text)?.list_settings(current.get_node(node_id));
        self.telemetry.replace_host(&host, &current, settings);
        if result.is_ok() {
            // The responder or the next change may need the port of a shard that has stopped.
            former_host.release_resources(HOST_RELEASE_TIMEOUT);
            self.schedule_trim();
        }
        let responder = start_responder(&self.peers.list_probe_addresses(node_id), self.peers.create_host_filter());
        self.responder = responder.inspect_err(|error| tracing::warn!("{error:#}")).ok();
        result.inspect(|()| tracing::info!("runs generation {} of the configuration", new.plan.generation))
    }

    /// Sets [`Self::exit`] if the node is to restart or stop.
    pub fn execute_change(&mut self, file: &AppliedFile, action: ChangeAction) -> Result<Transition> {
        let running = &self.peers.configuration.plan;
        if file.plan == **running {
            return Ok(Transition::Live);
        }
        let generation = file.plan.generation;
        ensure!(generation > running.generation, "it runs another file, of generation {}", running.generation);
        let change = self.plan_change(file)?;
        let ChangeAction::Activate { allows_restart } = action else { return Ok(change.into_transition()) };
        match &change {
            Change::Live(new) => self.start_generation(new.clone())?,
            Change::Restart(cause) if !allows_restart => bail!("it must restart, because {cause}"),
            Change::Restart(cause) => {
                tracing::info!("restarting with generation {generation}, because {cause}");
                self.exit = Some(Exit::Restart);
            }
            Change::Stop => {
                tracing::info!("stopping, because generation {generation} does not have this node");
                self.exit = Some(Exit::Stop);
            }
        }
        Ok(change.into_transition())
    }
}

impl Change {
    fn into_transition(self) -> Transition {
        match self {
            Self::Live(_) => Transition::Live,
            Self::Restart(cause) => Transition::Restart(cause),
            Self::Stop => Transition::Stop,
        }
    }
}
