//! Makes all nodes save the same seconds. Only one node may see the cause, and an explanation needs the records of all.
//!
//! A node tells its peers, and a replica passes that on within the site in question. The operator tells every node. A repeated notice saves
//! nothing more, and a faulty replica's notices cannot replace a trip or a request.

use super::notice_queue::{Announcement, NoticeQueue};
use super::{RecorderInput, RecordingClock, Severity, Trigger};
use anyhow::{Context, Result, anyhow, ensure};
use quorumloop_configuration::management::{Handlers, Request, repeat_request_while_busy, send_request};
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_wire::{ClusterId, Keyring, LoopId, NodeId, SecretKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop incident 2";
const CAUSE_LENGTH_MAX: usize = 200;
/// How far a sender's time may be ahead.
const CLOCK_TOLERANCE_S: i64 = 5;
const NOTICE_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause between notices, and the shortest between attempts.
const NOTICE_INTERVAL: Duration = Duration::from_millis(500);
/// Below the time for which a server keeps a connection.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_ATTEMPT_COUNT: usize = 20;
const REQUEST_THREAD_COUNT: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Notice {
    trigger: Trigger,
    /// From one replica to another: a loop of each site in question.
    #[serde(default)]
    loops: Vec<LoopId>,
    /// `None` for the operator.
    signer: Option<NodeId>,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl Request for Notice {
    const NAME: &'static str = "save_recording";
    /// True if the operator's request is on the disk.
    type Response = bool;
}

/// Asks for the time of a node's [`RecordingClock`].
#[derive(Serialize, Deserialize)]
struct RecordingTimeRequest;

impl Request for RecordingTimeRequest {
    const NAME: &'static str = "recording_time";
    type Response = i64;
}

/// `clock_node` is the node whose clock gave the trigger's time: the signer, or the recipient of the operator's request. So a
/// faulty node cannot get the operator to sign a request that is valid on another.
fn get_signed_bytes(cluster_id: &ClusterId, (trigger, loops): (&Trigger, &[LoopId]), clock_node: NodeId) -> Vec<u8> {
    let Trigger { severity, cause, time_s } = trigger;
    // A cause has no control character.
    let loops = String::from_iter(loops.iter().map(|loop_id| format!("\n{loop_id}")));
    [
        SIGNATURE_CONTEXT,
        cluster_id,
        &clock_node.to_le_bytes(),
        &[*severity as u8],
        &time_s.to_le_bytes(),
        cause.as_bytes(),
        loops.as_bytes(),
    ]
    .concat()
}

impl Notice {
    fn new(
        mut trigger: Trigger,
        loops: Vec<LoopId>,
        signer: Option<NodeId>,
        clock_node: NodeId,
        keyring: &Keyring,
    ) -> Self {
        trigger.cause = trigger.cause.chars().filter(|letter| !letter.is_control()).take(CAUSE_LENGTH_MAX).collect();
        Self {
            signature: keyring.sign_bytes(&get_signed_bytes(&keyring.cluster_id, (&trigger, &loops), clock_node)),
            loops,
            trigger,
            signer,
        }
    }

    fn verify_notice(&self, configuration: &Configuration, recipient: NodeId, now_s: i64) -> Result<()> {
        let Trigger { severity, ref cause, time_s } = self.trigger;
        let public_key = match self.signer {
            Some(signer) => &configuration.find_node(signer).context("the signer is unknown")?.public_key,
            None => &configuration.operator_public_key,
        };
        ensure!(self.signer.is_none() || severity != Severity::Request, "only the operator can make a request");
        let is_valid_cause = cause.chars().count() <= CAUSE_LENGTH_MAX && !cause.contains(char::is_control);
        ensure!(is_valid_cause, "the cause must have at most {CAUSE_LENGTH_MAX} printable characters");
        let latest_s = now_s + CLOCK_TOLERANCE_S;
        ensure!(
            (0..=latest_s).contains(&time_s),
            "the time is {time_s}, expected at most {latest_s}: the node has not joined the timeline"
        );
        let signed_bytes =
            get_signed_bytes(&configuration.cluster.id, (&self.trigger, &self.loops), self.signer.unwrap_or(recipient));
        let is_signed = VerifyingKey::new(0, public_key)?.verify_signature(&signed_bytes, &self.signature);
        ensure!(is_signed, "the signature does not verify: the key or cluster_id differs");
        Ok(())
    }
}

struct State {
    configuration: Arc<Configuration>,
    /// `None` if the node does not record, or is stopping.
    recorder: Option<SyncSender<RecorderInput>>,
    announcements: Vec<Announcement>,
    clock: RecordingClock,
}

/// Sends and receives one node's notices.
#[derive(Clone)]
pub struct NoticeExchange(Arc<Mutex<State>>);

impl NoticeExchange {
    /// Its thread ends when all clones are dropped.
    pub fn start_thread(
        configuration: Arc<Configuration>,
        clock: RecordingClock,
        recorder: Option<SyncSender<RecorderInput>>,
    ) -> io::Result<Self> {
        let state =
            Arc::new(Mutex::new(State { configuration, recorder, announcements: Vec::new(), clock: clock.clone() }));
        let weak_state = Arc::downgrade(&state);
        quorumloop_node::spawn_service_thread("notices", move || send_notices(&weak_state, &clock))?;
        Ok(Self(state))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn replace_configuration(&self, configuration: Arc<Configuration>) {
        self.lock_state().configuration = configuration;
    }

    pub fn disconnect_recorder(&self) {
        self.lock_state().recorder = None;
    }

    /// Does not block.
    pub fn announce_trigger(&self, mut announcement: Announcement) {
        let mut state = self.lock_state();
        let sites = state.configuration.cluster.get_sites();
        let mut site_ids = HashSet::new();
        announcement
            .loops
            .retain(|&loop_id| sites.find_name(loop_id).is_some_and(|name| site_ids.insert(name.site_id)));
        state.announcements.push(announcement);
    }

    pub fn read_time_s(&self) -> i64 {
        self.lock_state().clock.read_time_s()
    }

    pub fn add_handlers(&self, handlers: &mut Handlers) {
        let (exchange, clock) = (self.clone(), self.lock_state().clock.clone());
        handlers.add_handler(move |notice| exchange.receive_notice(notice));
        handlers.add_handler(move |RecordingTimeRequest| Ok(clock.read_time_s()));
    }

    fn receive_notice(&self, mut notice: Notice) -> Result<bool> {
        let (configuration, recorder, clock) = {
            let state = self.lock_state();
            (state.configuration.clone(), state.recorder.clone(), state.clock.clone())
        };
        let shift_s = notice.signer.map_or(0, |signer| clock.get_shared_shift_s(signer));
        notice.verify_notice(&configuration, clock.get_node().get_id(), clock.read_time_s() + shift_s)?;
        notice.trigger.time_s -= shift_s;
        match notice.signer.map(|signer| configuration.get_node(signer)) {
            Some(signer) if signer.kind == NodeKind::Replica => {
                notice.trigger.severity = notice.trigger.severity.min(Severity::Major)
            }
            // A device node speaks only for its own site.
            Some(signer) => {
                let sites =
                    configuration.sites.iter().filter(|site| site.to_device().get_nodes().any(|id| id == signer.id));
                notice.loops = sites.map(|site| site.loops[0]).collect();
            }
            None => notice.loops.clear(),
        }
        let recorder = recorder.context("the node does not record: recording_budget_mib is 0, or it is stopping")?;
        let send_input = |input| recorder.try_send(input).map_err(|_| anyhow!("the disk is too slow"));
        send_input(RecorderInput::Trigger { trigger: notice.trigger, loops: notice.loops, is_from_peer: true })?;
        if notice.signer.is_some() {
            return Ok(false);
        }
        let (sender, confirmation) = sync_channel(1);
        send_input(RecorderInput::Confirmation(sender))?;
        match confirmation.recv_timeout(CONFIRMATION_TIMEOUT) {
            Ok(Some(cause)) => Err(anyhow!(cause)),
            result => Ok(result.is_ok()),
        }
    }
}

fn send_notices(state: &Weak<Mutex<State>>, clock: &RecordingClock) {
    let (keyring, mut queue) = (&clock.get_node().keyring.clone(), NoticeQueue::default());
    while let Some(exchange) = state.upgrade().map(NoticeExchange) {
        let configuration = exchange.lock_state().configuration.clone();
        let announcements = std::mem::take(&mut exchange.lock_state().announcements);
        drop(exchange);
        announcements
            .into_iter()
            .for_each(|it| queue.add_announcement(it, &configuration, keyring.node_id, Instant::now()));
        let count_accepted = |(peer, announcements): &(NodeId, Vec<Arc<Announcement>>)| {
            let Some(node) = configuration.find_node(*peer) else { return announcements.len() };
            let is_accepted = |announcement: &&Arc<Announcement>| {
                let Announcement { trigger, loops, .. } = &***announcement;
                let trigger = Trigger { time_s: trigger.time_s + clock.get_shared_shift_s(*peer), ..trigger.clone() };
                let loops = if node.kind == NodeKind::Replica { loops.clone() } else { Vec::new() };
                let notice = Notice::new(trigger, loops, Some(keyring.node_id), keyring.node_id, keyring);
                repeat_request_while_busy(&configuration, node, &notice, NOTICE_TIMEOUT, NOTICE_TIMEOUT).is_ok()
            };
            announcements.iter().take_while(is_accepted).count()
        };
        let attempts = queue.list_attempts(Instant::now());
        // Concurrently, so that the timeout of an unreachable peer delays the others only once.
        let counts = if attempts.is_empty() {
            Vec::new()
        } else {
            map_in_parallel(&attempts, REQUEST_THREAD_COUNT, count_accepted)
        };
        attempts.iter().zip(counts).for_each(|((peer, _), count)| queue.note_attempt(*peer, count, Instant::now()));
        let expired = queue.drop_expired_notices(Instant::now());
        if let Some(NodeConfiguration { name, .. }) = expired.iter().find_map(|&peer| configuration.find_node(peer)) {
            let count = expired.len();
            tracing::warn!(
                "could not tell {count} peers, such as {name}, to save their recording: is their TCP port open?"
            );
        }
        std::thread::sleep(NOTICE_INTERVAL);
    }
}

/// Makes every node save its history, and waits until it is on the disks. Returns the nodes that failed, with the cause.
pub fn request_recordings<'a>(
    configuration: &'a Configuration,
    operator_key: &SecretKey,
    cause: String,
) -> Result<Vec<(&'a NodeConfiguration, anyhow::Error)>> {
    let keyring = Keyring::new(configuration.cluster.id, 0, operator_key, [(0, operator_key.derive_public_key())])?;
    let request_recording = |node: &NodeConfiguration| {
        // The node's own time covers all that it has in memory, and a repetition of the notice saves nothing later.
        let time_s = send_request(configuration, node, &RecordingTimeRequest, REQUEST_TIMEOUT)?;
        let trigger = Trigger { severity: Severity::Request, cause: cause.clone(), time_s };
        let notice = Notice::new(trigger, Vec::new(), None, node.id, &keyring);
        for _ in 0..REQUEST_ATTEMPT_COUNT {
            if send_request(configuration, node, &notice, REQUEST_TIMEOUT)? {
                return Ok(());
            }
        }
        Err(anyhow!("it is still writing"))
    };
    let results = map_in_parallel(&configuration.nodes, REQUEST_THREAD_COUNT, request_recording);
    Ok(configuration.nodes.iter().zip(results).filter_map(|(node, result)| Some((node, result.err()?))).collect())
}
