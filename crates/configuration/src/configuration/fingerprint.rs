//! Loads a configuration with its controller's fingerprint, so that no rejoin or command waits for a long trial run.
//!
//! The trial run starts on a thread. If it takes long, the fingerprint comes from 2 running replicas of the same build,
//! of which at least one is correct. The run then goes on, to confirm it. Until then, the node passes it to no other,
//! and `status --safe-to-stop` does not count on the node. Such a replica may run another control law, so a shard has at
//! most one: its 3 peers must all have confirmed their fingerprints. A self-contained library needs no confirmation.

use super::{Configuration, RootTable, read_text};
use crate::management::{Handlers, Request, send_request};
use anyhow::{Context, Result, ensure};
use quorumloop_controller::{Program, Registration, Registry, TrialError};
use quorumloop_wire::{NodeId, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

/// The replicas are asked after this many of the 50 periods of a rejoin, or after [`TRIAL_WAIT_MAX`].
const TRIAL_WAIT_PERIODS: i64 = 5;
const TRIAL_WAIT_MAX: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A shorter wait for the trial run needs no explanation.
const LOG_DELAY: Duration = Duration::from_secs(3);

/// The fingerprints that this process took from replicas, and that its trial runs have not confirmed.
static UNCONFIRMED_FINGERPRINT_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns whether this process uses a fingerprint that its own trial run has not confirmed. A mismatch ends it.
pub fn has_unconfirmed_fingerprint() -> bool {
    UNCONFIRMED_FINGERPRINT_COUNT.load(Relaxed) > 0
}

#[derive(Serialize, Deserialize)]
struct BuildRequest;

impl Request for BuildRequest {
    const NAME: &'static str = "controller_build";
    type Response = Build;
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Build {
    /// From [`Program::compute_build_hash`].
    hash: u64,
    fingerprint: u64,
}

enum Event {
    TrialEnded(Result<u64, TrialError>),
    OwnBuildHash(u64),
    Response(NodeId, Build),
    RequestFailed(NodeId),
}

impl Configuration {
    /// Loads the `controller_library`, if the file names one. That runs its code, so the file is trusted like a program.
    pub fn read_file(path: &Path, registry: &Registry) -> Result<Self> {
        Self::load_file(path, registry, true, None)
    }

    /// Like [`read_file`](Self::read_file), in the process of the node `node_name`.
    pub fn read_file_for_node(path: &Path, registry: &Registry, node_name: &str) -> Result<Self> {
        Self::load_file(path, registry, true, Some(node_name))
    }

    /// Like [`read_file`](Self::read_file), but a library gets the fingerprint 0 without a trial run. Sign commands for
    /// the controller that the replicas report, which may be another build.
    pub fn read_file_for_operator(path: &Path, registry: &Registry) -> Result<Self> {
        Self::load_file(path, registry, false, None)
    }

    #[expect(unsafe_code, reason = "this is the C boundary")]
    fn load_file(
        path: &Path,
        registry: &Registry,
        needs_library_fingerprint: bool,
        node_name: Option<&str>,
    ) -> Result<Self> {
        let text = read_text(path)?;
        let convert_text = || {
            let table = RootTable::parse_text(&text)?;
            super::placement::check_site_names(&table)?;
            let registration = match &table.controller_library {
                Some(library) => {
                    // SAFETY: the operator has named this library as the controller.
                    &unsafe { Registration::load_library(&Path::new(".").join(path).with_file_name("").join(library)) }?
                }
                None => registry.get(&table.controller)?,
            };
            let convert_table = |table, fingerprint| {
                let mut registration = registration.clone();
                registration.program = registration.program.with_fingerprint(fingerprint);
                Self::convert_table(table, &text, path, &registration)
            };
            if table.controller_library.is_some() && !needs_library_fingerprint {
                return convert_table(table, 0);
            }
            let period_ns = table.convert_timing()?.period_ns;
            let convert_without_trial = || convert_table(RootTable::parse_text(&text)?, 0);
            let fingerprint =
                determine_fingerprint(&registration.program, period_ns, node_name, convert_without_trial)?;
            convert_table(table, fingerprint)
        };
        convert_text().with_context(|| path.display().to_string())
    }
}

impl Handlers {
    pub fn add_fingerprint_handler(&mut self, program: Program) {
        self.add_handler(move |BuildRequest| {
            ensure!(!has_unconfirmed_fingerprint(), "the trial run has not confirmed the fingerprint");
            Ok(Build { hash: program.compute_build_hash()?, fingerprint: program.get_fingerprint() })
        });
    }
}

fn start_task(
    sender: &Sender<Event>,
    task: impl FnOnce() -> Option<Event> + Send + 'static,
) -> Result<thread::JoinHandle<()>> {
    let sender = sender.clone();
    Ok(thread::Builder::new().spawn(move || _ = task().map(|event| sender.send(event)))?)
}

/// Returns the fingerprint of `program`. `create_configuration` supplies the replicas' addresses and keys.
fn determine_fingerprint(
    program: &Program,
    period_ns: i64,
    node_name: Option<&str>,
    create_configuration: impl FnOnce() -> Result<Configuration>,
) -> Result<u64> {
    let ((sender, events), trial_program) = (channel(), program.clone());
    let trial = start_task(&sender, move || {
        Some(Event::TrialEnded(trial_program.compute_revision().map(|revision| revision.fingerprint)))
    })?;
    let timeout = Duration::from_nanos((TRIAL_WAIT_PERIODS * period_ns) as u64).min(TRIAL_WAIT_MAX);
    if let Ok(Event::TrialEnded(result)) = events.recv_timeout(timeout) {
        _ = trial.join();
        return Ok(result?);
    }
    let configuration = Arc::new(create_configuration()?);
    let shards = &configuration.cluster.shards;
    let needs_confirmation = !program.is_self_contained();
    let own_id =
        node_name.filter(|_| needs_confirmation).and_then(|name| Some(configuration.get_node_by_name(name).ok()?.id));
    let own_shards = shards.iter().filter(|shard| own_id.is_some_and(|id| shard.replicas.contains(&id)));
    let peers: BTreeSet<_> = own_shards.flat_map(|shard| &shard.replicas).filter(|&&id| Some(id) != own_id).collect();
    let trial = Arc::new(trial);
    for &node_id in shards.iter().flat_map(|shard| &shard.replicas).collect::<BTreeSet<_>>() {
        let (configuration, trial, failure_sender) = (configuration.clone(), trial.clone(), sender.clone());
        start_task(&sender, move || {
            while !trial.is_finished() {
                match send_request(&configuration, configuration.get_node(node_id), &BuildRequest, REQUEST_TIMEOUT) {
                    Ok(build) => return Some(Event::Response(node_id, build)),
                    Err(_) => failure_sender.send(Event::RequestFailed(node_id)).ok()?,
                }
                thread::sleep(REQUEST_INTERVAL);
            }
            None
        })?;
    }
    let hashed_program = program.clone();
    start_task(&sender, move || hashed_program.compute_build_hash().ok().map(Event::OwnBuildHash))?;
    drop(sender);
    let started_at = Instant::now();
    let (mut own_hash, mut builds, mut unlogged_peers) = (None, BTreeMap::new(), peers.clone());
    loop {
        match events.recv().context("the thread of the trial run has panicked")? {
            Event::TrialEnded(result) => return Ok(result?),
            Event::OwnBuildHash(hash) => own_hash = Some(hash),
            Event::Response(node_id, build) => _ = builds.insert(node_id, build),
            Event::RequestFailed(node_id)
                if builds.len() >= WEAK_QUORUM_SIZE
                    && started_at.elapsed() > LOG_DELAY
                    && unlogged_peers.remove(&node_id) =>
            {
                let name = &configuration.get_node(node_id).name;
                tracing::info!(
                    "waiting for the controller's trial run, because {name} has not confirmed a fingerprint"
                );
            }
            Event::RequestFailed(_) => {}
        }
        let agreed = shards.iter().find_map(|shard| {
            let builds =
                shard.replicas.iter().filter_map(|id| builds.get(id)).filter(|build| Some(build.hash) == own_hash);
            builds.clone().find(|build| builds.clone().filter(|other| other == build).count() >= WEAK_QUORUM_SIZE)
        });
        if let Some(&Build { fingerprint, .. }) = agreed.filter(|_| peers.iter().all(|id| builds.contains_key(id))) {
            if needs_confirmation {
                UNCONFIRMED_FINGERPRINT_COUNT.fetch_add(1, Relaxed);
                thread::Builder::new().spawn(move || confirm_fingerprint(&events, fingerprint))?;
            }
            return Ok(fingerprint);
        }
    }
}

/// Ends the process if its trial run gives another fingerprint than `expected`.
fn confirm_fingerprint(events: &Receiver<Event>, expected: u64) {
    for event in events {
        if let Event::TrialEnded(Ok(fingerprint)) = event {
            if fingerprint == expected {
                UNCONFIRMED_FINGERPRINT_COUNT.fetch_sub(1, Relaxed);
                return;
            }
            eprintln!(
                "error: the controller's fingerprint is {fingerprint:016x}, but {expected:016x} on replicas with the same \
                 file. Its results depend on a value that is not in its parameter hash."
            );
            std::process::exit(2);
        }
    }
}
