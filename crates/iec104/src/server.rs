//! The sockets and threads. One thread serves all connections, and never waits for a node.

use crate::alarm_reader::fetch_alarm_updates;
use crate::command_queue::{Batch, ConnectionId, JobResult, ScheduleSummary};
use crate::deployment::Deployment;
use crate::dispatcher::dispatch_batch;
use crate::measurement_reader::MeasurementReader;
use crate::point_table::Update;
use crate::settings::Settings;
use crate::station::{Now, Station};
use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use quorumloop_client::dispatch::Outcome;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::operators::Permission;
use quorumloop_files::toml_file::read_text;
use quorumloop_node::read_system_clock;
use quorumloop_wire::SecretKey;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{Builder, JoinHandle, sleep};
use std::time::{Duration, Instant};

const POLL_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
/// With the next two, it bounds the work that a flood can cause.
const ITERATION_PAUSE: Duration = Duration::from_millis(1);
/// Per connection and iteration.
const READ_SIZE_MAX: usize = 1024;
/// Per listening socket and iteration.
const ACCEPT_COUNT_MAX: usize = 4;
/// The replicas take one sample a second.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(400);
const ALARM_INTERVAL: Duration = Duration::from_secs(1);
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

type SharedDeployment = Arc<Mutex<Arc<Deployment>>>;

enum Message {
    /// With the schedules that have been read, by loop index.
    Updates(Vec<Update>, Vec<(usize, ScheduleSummary)>),
    Results(Arc<Batch>, Vec<JobResult>),
}

struct Server {
    settings: Arc<Settings>,
    deployment: SharedDeployment,
    key: Arc<SecretKey>,
    station: Station,
    listeners: Vec<(SocketAddr, TcpListener)>,
    streams: BTreeMap<ConnectionId, TcpStream>,
    sender: Sender<Message>,
    messages: Receiver<Message>,
}

fn read_clocks() -> Now {
    Now { instant: Instant::now(), time: read_system_clock().now }
}

/// Returns `None` if the call would have blocked.
fn check_transfer(result: io::Result<usize>) -> Result<Option<usize>> {
    match result {
        Ok(0) => bail!("the peer has closed it"),
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        result => Ok(Some(result?)),
    }
}

impl Server {
    fn wait_for_input(&self) {
        let listeners = self.listeners.iter().map(|(_, listener)| PollFd::new(listener, PollFlags::IN));
        let streams = self.streams.values().map(|stream| PollFd::new(stream, PollFlags::IN));
        _ = poll(&mut Vec::from_iter(listeners.chain(streams)), Some(&POLL_TIMEOUT));
        sleep(ITERATION_PAUSE);
    }

    fn accept_connections(&mut self, now: Now) {
        for (address, listener) in &self.listeners {
            for (stream, peer) in std::iter::from_fn(|| listener.accept().ok()).take(ACCEPT_COUNT_MAX) {
                let centre_index =
                    self.settings.control_centres.iter().position(|it| it.accepts_peer(*address, peer.ip()));
                match (centre_index, stream.set_nonblocking(true).and_then(|()| stream.set_nodelay(true))) {
                    (Some(index), Ok(())) => _ = self.streams.insert(self.station.open_connection(index, now), stream),
                    (_, Err(error)) => self.station.log_notice(now, format_args!("cannot serve {peer}: {error}")),
                    (None, _) => {
                        let text = format_args!("{} is refused: no [[control_centre]] on {address} has it", peer.ip());
                        self.station.log_notice(now, text)
                    }
                }
            }
        }
    }

    fn read_streams(&mut self, now: Now) {
        let mut buffer = [0; READ_SIZE_MAX];
        for (&id, stream) in &mut self.streams {
            let result = check_transfer(stream.read(&mut buffer)).and_then(|size| {
                self.station.receive_bytes(id, &buffer[..size.unwrap_or(0)], now);
                // After a pause of this process, a setpoint can be from a peer that has given up on it.
                size.map_or(Ok(None), |_| check_transfer(stream.peek(&mut [0])))
            });
            if let Err(error) = result {
                self.station.close_connection(id, &error, now);
            }
        }
    }

    fn write_streams(&mut self, now: Now) {
        for (&id, stream) in &mut self.streams {
            if let Some(output) = self.station.find_output(id).filter(|output| !output.is_empty()) {
                match check_transfer(stream.write(output)) {
                    Ok(size) => _ = output.drain(..size.unwrap_or(0)),
                    Err(error) => self.station.close_connection(id, &error, now),
                }
            }
        }
        self.streams.retain(|&id, _| self.station.find_output(id).is_some());
    }

    fn start_batch(&mut self, batch: Arc<Batch>, now: Now) {
        let (deployment, key, sender) = (self.deployment.lock().clone(), self.key.clone(), self.sender.clone());
        let thread_batch = batch.clone();
        let result = Builder::new().name("dispatch".into()).spawn(move || {
            let results = dispatch_batch(&deployment, &key, &thread_batch);
            _ = sender.send(Message::Results(thread_batch, results));
        });
        if let Err(error) = result {
            let outcome = Outcome::Refused { replies: vec![format!("cannot start a thread: {error}")] };
            self.station.finish_batch(&batch, &vec![outcome.into(); batch.jobs.len()], now);
        }
    }

    fn serve_connections(mut self) {
        loop {
            self.wait_for_input();
            let now = read_clocks();
            self.accept_connections(now);
            self.read_streams(now);
            for message in self.messages.try_iter() {
                match message {
                    Message::Updates(updates, schedules) => {
                        updates.into_iter().for_each(|it| self.station.store_update(it, now));
                        schedules
                            .into_iter()
                            .for_each(|(index, schedule)| self.station.store_schedule(index, schedule));
                    }
                    Message::Results(batch, results) => self.station.finish_batch(&batch, &results, now),
                }
            }
            let deployment = self.deployment.lock().clone();
            for batch in self.station.take_batches(&deployment.shard_ids, now) {
                self.start_batch(batch.into(), now);
            }
            self.station.send_frames(now);
            self.write_streams(now);
        }
    }

    fn start_reader(
        &self,
        name: &str,
        interval: Duration,
        mut fetch_updates: impl FnMut(&Deployment) -> (Vec<Update>, Vec<(usize, ScheduleSummary)>) + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let (shared, sender) = (self.deployment.clone(), self.sender.clone());
        Builder::new().name(name.into()).spawn(move || {
            loop {
                let (deployment, started_at) = (shared.lock().clone(), Instant::now());
                let (updates, schedules) = fetch_updates(&deployment);
                _ = sender.send(Message::Updates(updates, schedules));
                sleep(interval.saturating_sub(started_at.elapsed()));
            }
        })
    }
}

/// The gateway faces another network, so its key must be worth no more than its points.
fn check_key(configuration: &Configuration, key: &SecretKey) -> Result<()> {
    let operator = configuration.operators.get_operators().iter().find(|it| it.public_key == key.derive_public_key());
    let operator = operator.context("the configuration does not have the key")?;
    ensure!(
        operator.actions.iter().all(|action| matches!(action, Permission::Dispatch | Permission::Trip)),
        "the key {} may do more than dispatch and trip; create one with `quorumloop key add iec104 --actions dispatch,trip`",
        operator.name
    );
    Ok(())
}

fn bind_listener(address: SocketAddr) -> Result<(SocketAddr, TcpListener)> {
    let listener = TcpListener::bind(address).and_then(|listener| listener.set_nonblocking(true).map(|()| listener));
    Ok((address, listener.with_context(|| format!("cannot listen on {address}"))?))
}

/// Runs until the process ends. It calls `read_configuration` when the configuration's file has changed.
/// An [`io::Error`] can end with a restart.
pub fn run_gateway(
    settings: Settings,
    configuration: Configuration,
    key: SecretKey,
    read_configuration: impl Fn() -> Result<Configuration>,
) -> Result<Infallible> {
    check_key(&configuration, &key)?;
    let (settings, path, (sender, messages)) = (Arc::new(settings), configuration.path.clone(), channel());
    let addresses =
        BTreeSet::from_iter(settings.control_centres.iter().flat_map(|centre| centre.listen.iter().copied()));
    let deployment = Arc::new(Mutex::new(Arc::new(Deployment::new(settings.clone(), configuration))));
    let server = Server {
        settings: settings.clone(),
        deployment: deployment.clone(),
        key: key.into(),
        station: Station::new(settings.clone(), read_clocks()),
        listeners: addresses.iter().copied().map(bind_listener).collect::<Result<_>>()?,
        streams: BTreeMap::new(),
        sender,
        messages,
    };
    tracing::info!("serving {} points on {addresses:?}", settings.count_points());
    let mut reader = MeasurementReader::default();
    let threads = [
        server.start_reader("measurements", MEASUREMENT_INTERVAL, move |deployment| {
            (reader.fetch_updates(deployment), Vec::new())
        })?,
        server.start_reader("alarms", ALARM_INTERVAL, fetch_alarm_updates)?,
        Builder::new().name("iec104".into()).spawn(|| server.serve_connections())?,
    ];
    let (mut settled_text, mut last_error) = (None, String::new());
    while !threads.iter().any(JoinHandle::is_finished) {
        sleep(FILE_CHECK_INTERVAL);
        let Some(text) = read_text(&path).ok().filter(|text| Some(text) != settled_text.as_ref()) else { continue };
        let current = deployment.lock().clone();
        // It has another text while the nodes run an earlier generation.
        let follow_revision = |revision: Configuration| Ok((revision.text == text, current.follow_revision(revision)?));
        match read_configuration().and_then(follow_revision).map_err(|error| format!("{error:#}")) {
            Ok((is_settled, revised)) => {
                settled_text = is_settled.then_some(text);
                let list_keys =
                    |it: &Deployment| Vec::from_iter(it.configuration.nodes.iter().map(|node| node.public_key));
                let generation = revised.configuration.plan.generation;
                if generation != current.configuration.plan.generation {
                    tracing::info!("using generation {generation} of the configuration");
                } else if list_keys(&revised) != list_keys(&current) {
                    tracing::info!("using the nodes' new keys and addresses");
                }
                *deployment.lock() = revised.into();
            }
            Err(error) if error == last_error => {}
            Err(error) => {
                tracing::warn!("keeping the previous configuration: {error}");
                last_error = error;
            }
        }
    }
    Err(anyhow!(io::Error::other("a thread has failed")))
}
