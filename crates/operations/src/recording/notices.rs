//! Makes all nodes save the same seconds. Only one node may see the cause, and an explanation needs the records of all.
//!
//! A node tells its peers, and a replica passes that on to its own. The operator tells every node. A repeated notice saves
//! nothing more, and a faulty replica's notices cannot replace a trip or a request.

use super::{RecorderInput, Severity, Trigger};
use crate::management::{Request, send_requests};
use crate::{Configuration, NodeConfiguration, NodeKind};
use anyhow::{Context, Result, anyhow, ensure};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{ClusterId, Keyring, NodeId, SecretKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop incident 1";
const CAUSE_LENGTH_MAX: usize = 200;
/// How far a sender's clock may be ahead.
const CLOCK_TOLERANCE_S: i64 = 5;
const NOTICE_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause between notices, which is also that between attempts.
const NOTICE_INTERVAL: Duration = Duration::from_millis(500);
/// A peer that is paused or cut off keeps its history, so it is told again for this long.
const RETRY_DURATION: Duration = Duration::from_secs(120);
/// Notices that wait for an unreachable peer. Further ones replace the newest.
const PENDING_NOTICE_COUNT_MAX: usize = 8;
/// Below the time for which a server keeps a connection.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_ATTEMPT_COUNT: usize = 20;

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

fn get_signed_bytes(cluster_id: &ClusterId, trigger: &Trigger) -> Vec<u8> {
    [SIGNATURE_CONTEXT, cluster_id, &[trigger.severity as u8], &trigger.time_s.to_le_bytes(), trigger.cause.as_bytes()]
        .concat()
}

impl Notice {
    fn new(mut trigger: Trigger, signer: Option<NodeId>, keyring: &Keyring) -> Self {
        trigger.cause = trigger.cause.chars().filter(|letter| !letter.is_control()).take(CAUSE_LENGTH_MAX).collect();
        Self { signature: keyring.sign_bytes(&get_signed_bytes(&keyring.cluster_id, &trigger)), trigger, signer }
    }

    fn verify_notice(&self, configuration: &Configuration, now_s: i64) -> Result<()> {
        let Trigger { severity, ref cause, time_s } = self.trigger;
        let public_key = match self.signer {
            Some(signer) => &configuration.nodes.get(usize::from(signer)).context("the signer is unknown")?.public_key,
            None => &configuration.operator_public_key,
        };
        ensure!(self.signer.is_none() || severity != Severity::Request, "only the operator can make a request");
        let is_valid_cause = cause.chars().count() <= CAUSE_LENGTH_MAX && !cause.contains(char::is_control);
        ensure!(is_valid_cause, "the cause must have at most {CAUSE_LENGTH_MAX} printable characters");
        let latest_s = now_s + CLOCK_TOLERANCE_S;
        ensure!(
            (0..=latest_s).contains(&time_s),
            "the time is {time_s}, expected at most {latest_s}: check the clocks"
        );
        let signed_bytes = get_signed_bytes(&configuration.cluster.id, &self.trigger);
        let is_signed = VerifyingKey::new(0, public_key)?.verify_signature(&signed_bytes, &self.signature);
        ensure!(is_signed, "the signature does not verify: the key or cluster_id differs");
        Ok(())
    }
}

pub fn read_unix_time_s() -> i64 {
    read_system_clock().now / 1_000_000_000
}

struct PendingNotice {
    trigger: Trigger,
    recipients: Vec<NodeId>,
    created_at: Instant,
}

struct State {
    configuration: Arc<Configuration>,
    /// `None` if the node does not record, or is stopping.
    recorder: Option<SyncSender<RecorderInput>>,
    new_triggers: Vec<Trigger>,
}

/// Sends and receives one node's notices.
#[derive(Clone)]
pub struct NoticeExchange(Arc<Mutex<State>>);

impl NoticeExchange {
    /// Its thread ends when all clones are dropped.
    pub fn start_thread(
        configuration: Arc<Configuration>,
        keyring: Arc<Keyring>,
        recorder: Option<SyncSender<RecorderInput>>,
    ) -> io::Result<Self> {
        let state = Arc::new(Mutex::new(State { configuration, recorder, new_triggers: Vec::new() }));
        let weak_state = Arc::downgrade(&state);
        std::thread::Builder::new().name("notices".into()).spawn(move || send_notices(&weak_state, &keyring))?;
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

    pub fn receive_notice(&self, mut notice: Notice) -> Result<bool> {
        let (configuration, recorder) = {
            let state = self.lock_state();
            (state.configuration.clone(), state.recorder.clone())
        };
        notice.verify_notice(&configuration, read_unix_time_s())?;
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

fn send_notices(state: &Weak<Mutex<State>>, keyring: &Keyring) {
    let mut pending_notices = Vec::<PendingNotice>::new();
    while let Some(exchange) = state.upgrade().map(NoticeExchange) {
        let configuration = exchange.lock_state().configuration.clone();
        for trigger in std::mem::take(&mut exchange.lock_state().new_triggers) {
            let recipients = configuration.get_peers(keyring.node_id).map(|peer| peer.id).collect();
            pending_notices.truncate(PENDING_NOTICE_COUNT_MAX - 1);
            pending_notices.push(PendingNotice { trigger, recipients, created_at: Instant::now() });
        }
        drop(exchange);
        // Concurrently, so that the timeout of an unreachable peer delays the others only once.
        std::thread::scope(|scope| {
            for pending in &mut pending_notices {
                scope.spawn(|| pending.send_to_recipients(&configuration, keyring));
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
        let notice = Notice::new(self.trigger.clone(), Some(keyring.node_id), keyring);
        let mut responses = send_requests(configuration, &nodes, &notice, NOTICE_TIMEOUT).into_iter();
        self.recipients.retain(|_| responses.next().is_some_and(|response| response.is_err()));
    }
}

/// Makes every node save its history, and waits until it is on the disks. Returns the nodes that failed, with the cause.
pub fn request_recordings<'a>(
    configuration: &'a Configuration,
    operator_key: &SecretKey,
    cause: String,
) -> Result<Vec<(&'a NodeConfiguration, anyhow::Error)>> {
    let keyring = Keyring::new(configuration.cluster.id, 0, operator_key, [(0, operator_key.derive_public_key())])?;
    let notice =
        Notice::new(Trigger { severity: Severity::Request, cause, time_s: read_unix_time_s() }, None, &keyring);
    let (mut nodes, mut failures) = (configuration.nodes.iter().collect::<Vec<_>>(), Vec::new());
    for _ in 0..REQUEST_ATTEMPT_COUNT {
        let responses = send_requests(configuration, &nodes, &notice, REQUEST_TIMEOUT);
        for (node, response) in std::mem::take(&mut nodes).into_iter().zip(responses) {
            match response {
                Ok(is_saved) => nodes.extend((!is_saved).then_some(node)),
                Err(error) => failures.push((node, error)),
            }
        }
    }
    failures.extend(nodes.into_iter().map(|node| (node, anyhow!("it is still writing"))));
    Ok(failures)
}
