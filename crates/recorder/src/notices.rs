//! Makes all nodes save the same seconds. Only one node may see the cause, and an explanation needs the records of all.
//!
//! A node tells its peers, and a replica passes that on to its own. The operator tells every node. A repeated notice saves
//! nothing more, and a faulty replica's notices cannot replace a trip or a request.

use super::{RecorderInput, RecordingClock, Severity, Trigger};
use anyhow::{Context, Result, anyhow, ensure};
use quorumloop_configuration::management::{Handlers, Request, send_request, send_requests};
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_wire::{ClusterId, Keyring, NodeId, SecretKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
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
/// The next attempt follows after this share of a notice's age, so that many unreachable peers cost few connections.
const RETRY_AGE_SHARE: f64 = 0.25;
/// A peer that is paused or cut off keeps its history, so it is told again for this long.
const RETRY_DURATION: Duration = Duration::from_secs(120);
/// Notices that wait for an unreachable peer. Further ones replace the newest.
const PENDING_NOTICE_COUNT_MAX: usize = 8;
/// Below the time for which a server keeps a connection.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_ATTEMPT_COUNT: usize = 20;
const REQUEST_THREAD_COUNT: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Notice {
    trigger: Trigger,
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
fn get_signed_bytes(cluster_id: &ClusterId, trigger: &Trigger, clock_node: NodeId) -> Vec<u8> {
    let Trigger { severity, cause, time_s } = trigger;
    [
        SIGNATURE_CONTEXT,
        cluster_id,
        &clock_node.to_le_bytes(),
        &[*severity as u8],
        &time_s.to_le_bytes(),
        cause.as_bytes(),
    ]
    .concat()
}

impl Notice {
    fn new(mut trigger: Trigger, signer: Option<NodeId>, clock_node: NodeId, keyring: &Keyring) -> Self {
        trigger.cause = trigger.cause.chars().filter(|letter| !letter.is_control()).take(CAUSE_LENGTH_MAX).collect();
        Self {
            signature: keyring.sign_bytes(&get_signed_bytes(&keyring.cluster_id, &trigger, clock_node)),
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
        let signed_bytes = get_signed_bytes(&configuration.cluster.id, &self.trigger, self.signer.unwrap_or(recipient));
        let is_signed = VerifyingKey::new(0, public_key)?.verify_signature(&signed_bytes, &self.signature);
        ensure!(is_signed, "the signature does not verify: the key or cluster_id differs");
        Ok(())
    }
}

struct PendingNotice {
    trigger: Trigger,
    recipients: Vec<NodeId>,
    created_at: Instant,
    due_at: Instant,
}

struct State {
    configuration: Arc<Configuration>,
    /// `None` if the node does not record, or is stopping.
    recorder: Option<SyncSender<RecorderInput>>,
    new_triggers: Vec<Trigger>,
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
            Arc::new(Mutex::new(State { configuration, recorder, new_triggers: Vec::new(), clock: clock.clone() }));
        let weak_state = Arc::downgrade(&state);
        std::thread::Builder::new().name("notices".into()).spawn(move || send_notices(&weak_state, &clock))?;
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
    pub fn announce_trigger(&self, trigger: Trigger) {
        self.lock_state().new_triggers.push(trigger);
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
        notice.verify_notice(&configuration, clock.0.get_id(), clock.read_time_s() + shift_s)?;
        notice.trigger.time_s -= shift_s;
        if notice.signer.is_some_and(|signer| configuration.get_node(signer).kind == NodeKind::Replica) {
            notice.trigger.severity = notice.trigger.severity.min(Severity::Major);
        }
        let recorder = recorder.context("the node does not record: recording_budget_mib is 0, or it is stopping")?;
        let send_input = |input| recorder.try_send(input).map_err(|_| anyhow!("the disk is too slow"));
        send_input(RecorderInput::Trigger { trigger: notice.trigger, is_from_peer: true })?;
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
    let keyring = &clock.0.keyring;
    let mut pending_notices = Vec::<PendingNotice>::new();
    while let Some(exchange) = state.upgrade().map(NoticeExchange) {
        let configuration = exchange.lock_state().configuration.clone();
        for trigger in std::mem::take(&mut exchange.lock_state().new_triggers) {
            let mut recipients_by_shift_s = BTreeMap::<i64, Vec<NodeId>>::new();
            for peer in configuration.get_peers(keyring.node_id) {
                recipients_by_shift_s.entry(clock.get_shared_shift_s(peer.id)).or_default().push(peer.id);
            }
            pending_notices.truncate(PENDING_NOTICE_COUNT_MAX - 1);
            for (shift_s, recipients) in recipients_by_shift_s {
                let trigger = Trigger { time_s: trigger.time_s + shift_s, ..trigger.clone() };
                let now = Instant::now();
                pending_notices.push(PendingNotice { trigger, recipients, created_at: now, due_at: now });
            }
        }
        drop(exchange);
        // Concurrently, so that the timeout of an unreachable peer delays the others only once.
        std::thread::scope(|scope| {
            for pending in pending_notices.iter_mut().filter(|pending| pending.due_at <= Instant::now()) {
                // If the thread does not start, the notice stays pending.
                _ = std::thread::Builder::new()
                    .spawn_scoped(scope, || pending.send_to_recipients(&configuration, keyring));
            }
        });
        pending_notices.retain(|pending| !pending.recipients.is_empty());
        for expired in pending_notices.extract_if(.., |pending| pending.created_at.elapsed() >= RETRY_DURATION) {
            let (name, count) = (&configuration.get_node(expired.recipients[0]).name, expired.recipients.len());
            tracing::warn!(
                "could not tell {count} peers, such as {name}, to save their recording: is their TCP port open?"
            );
        }
        std::thread::sleep(NOTICE_INTERVAL);
    }
}

impl PendingNotice {
    /// Keeps the recipients that did not accept it.
    fn send_to_recipients(&mut self, configuration: &Configuration, keyring: &Keyring) {
        let nodes: Vec<_> = self.recipients.iter().map(|&node_id| configuration.get_node(node_id)).collect();
        let notice = Notice::new(self.trigger.clone(), Some(keyring.node_id), keyring.node_id, keyring);
        let mut responses = send_requests(configuration, &nodes, &notice, NOTICE_TIMEOUT).into_iter();
        self.recipients.retain(|_| responses.next().is_some_and(|response| response.is_err()));
        self.due_at = Instant::now() + self.created_at.elapsed().mul_f64(RETRY_AGE_SHARE);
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
        let notice = Notice::new(trigger, None, node.id, &keyring);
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
