//! `quorumloop arm`: the operator's request to an actuator node to enable and to connect a loop's equipment.
//!
//! The operator signs a nonce of the node. It is valid once and for [`NONCE_LIFETIME`], so that a recorded or delayed
//! request cannot undo a later action at the equipment's panel.

use crate::loop_state::{Arming, LoopState};
use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use quorumloop_client::audit::{AuditResult, DeviceLog};
use quorumloop_configuration::management::{Handlers, Request, send_request};
use quorumloop_configuration::operators::{Operator, Permission, get_signer_id};
use quorumloop_configuration::{Configuration, NodeConfiguration};
use quorumloop_controller::commands::SignerId;
use quorumloop_engine::LoopName;
use quorumloop_node::draw_random_bytes;
use quorumloop_wire::{Keyring, LoopId, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop arm 1";
const NONCE_LIFETIME: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps a request below the size limit of the management channel.
const LOOP_COUNT_MAX: usize = 500;

/// By `SITE_ID/NAME`. The error says why the node cannot use the loop's equipment.
pub type LoopStates = Arc<Mutex<BTreeMap<String, Result<Arc<Mutex<LoopState>>, String>>>>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Nonce {
    /// The node replaces it after each use.
    random: [u8; 16],
    /// Since the node's start.
    issued_after: Duration,
}

#[derive(Serialize, Deserialize)]
struct NonceRequest;

impl Request for NonceRequest {
    const NAME: &'static str = "arm_nonce";
    type Response = Nonce;
}

/// Without `authorization`, it only asks for the outcomes.
#[derive(Serialize, Deserialize)]
struct ArmRequest {
    loops: Vec<String>,
    /// A nonce, an operator key, and its signature of the nonce and `loops`.
    authorization: Option<(Nonce, SignerId, Vec<u8>)>,
}

impl Request for ArmRequest {
    const NAME: &'static str = "arm";
    type Response = Vec<Outcome>;
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Outcome {
    /// Nothing has been written, and the request may be repeated.
    NotStarted(String),
    Running,
    Finished(Result<(), String>),
}

fn get_signed_bytes(node_key: &PublicKey, nonce: Nonce, loops: &[String]) -> Result<Vec<u8>> {
    Ok([SIGNATURE_CONTEXT, &node_key.signing, &serde_json::to_vec(&(nonce, loops))?].concat())
}

/// `key` is one of [`LoopStates`], so it has the site's id and never its name.
fn find_loop_by_key(configuration: &Configuration, key: &str) -> Option<LoopId> {
    let (site_id, name) = key.rsplit_once('/')?;
    configuration.cluster.get_sites().find_loop(LoopName::new(site_id, name))
}

/// Starts the arming of loops, and logs who has asked for it.
struct Service {
    states: LoopStates,
    log: DeviceLog,
    /// By loop name: the id and the key of the request whose result is not logged yet.
    open_requests: Mutex<BTreeMap<String, (u64, String)>>,
}

impl Service {
    fn find_outcome(&self, name: &str, is_start: bool) -> Result<Outcome> {
        let state =
            self.states.lock().get(name).cloned().context("the actuator node has no SunSpec setpoints for it")?;
        let state = state.map_err(anyhow::Error::msg)?;
        let mut state = state.lock();
        if is_start && !state.start_arming()? {
            return Ok(Outcome::NotStarted("the loop has no agreed setpoints; see `quorumloop status`".into()));
        }
        Ok(if let Arming::Finished(result) = &state.arming {
            Outcome::Finished(result.clone())
        } else {
            Outcome::Running
        })
    }

    /// With `start`, which is the request's id and its key, it starts the arming of `loops`.
    fn find_outcomes(
        &self,
        configuration: &Configuration,
        loops: &[String],
        start: Option<(u64, &Operator)>,
    ) -> Vec<Outcome> {
        let (mut open_requests, mut results) = (self.open_requests.lock(), BTreeMap::<_, Vec<_>>::new());
        let find_outcome = |name: &String| {
            let loop_id = find_loop_by_key(configuration, name);
            let check_permission = |(_, operator): (u64, &Operator)| {
                let site_id =
                    configuration.get_loop_name(loop_id.context("the actuator node has no such loop")?).site_id;
                operator.check_permission(Permission::Arm, Some(site_id))
            };
            let outcome = (start.map_or(Ok(()), check_permission))
                .and_then(|()| self.find_outcome(name, start.is_some()))
                .unwrap_or_else(|error| Outcome::Finished(Err(error.to_string())));
            let request = start.map(|(id, operator)| (id, operator.name.clone()));
            let (request, result) = match (&outcome, request) {
                (Outcome::Running, Some(request)) => {
                    open_requests.insert(name.clone(), request.clone());
                    (Some(request), AuditResult::Received)
                }
                (Outcome::Finished(Err(reason)), Some(request)) => {
                    (Some(request), AuditResult::Refused { reason: reason.clone() })
                }
                (Outcome::Finished(Err(reason)), None) => {
                    (open_requests.remove(name), AuditResult::Failed { reason: reason.clone() })
                }
                (Outcome::Finished(Ok(())), request) => {
                    (request.or_else(|| open_requests.remove(name)), AuditResult::Applied)
                }
                (Outcome::Running | Outcome::NotStarted(_), _) => return outcome,
            };
            if let Some((request, loop_id)) = request.zip(loop_id) {
                results.entry(request).or_default().push((result, loop_id));
            }
            outcome
        };
        let outcomes = loops.iter().map(find_outcome).collect();
        drop(open_requests);
        results.into_iter().for_each(|((id, key), results)| self.log.record_results(id, &key, "arm", results));
        outcomes
    }
}

/// `read_configuration` gives that of the latest reload.
pub fn add_handlers(
    handlers: &mut Handlers,
    (node_key, data_directory): (PublicKey, &Path),
    read_configuration: impl Fn() -> Arc<Configuration> + Send + Sync + 'static,
    states: LoopStates,
) -> Result<()> {
    let (random, started_at) = (Arc::new(Mutex::new(draw_random_bytes()?)), Instant::now());
    let issued_random = random.clone();
    handlers.add_handler(move |NonceRequest| {
        Ok(Nonce { random: *issued_random.lock(), issued_after: started_at.elapsed() })
    });
    let service = Service { states, log: DeviceLog::new(handlers, data_directory), open_requests: Mutex::default() };
    handlers.add_handler(move |ArmRequest { loops, authorization }| {
        let configuration = &read_configuration();
        let Some((nonce, signer, signature)) = &authorization else {
            return Ok(service.find_outcomes(configuration, &loops, None));
        };
        let bytes = get_signed_bytes(&node_key, *nonce, &loops)?;
        let operator = configuration.operators.find_operator(*signer).filter(|it| it.has_signed(&bytes, signature));
        let operator = operator.context("the request is not signed with the operator's key")?;
        let (mut random, age) = (random.lock(), started_at.elapsed().checked_sub(nonce.issued_after));
        if *random != nonce.random || age.is_none_or(|age| age > NONCE_LIFETIME) {
            return Ok(loops.iter().map(|_| Outcome::NotStarted("the nonce is used or too old".into())).collect());
        }
        *random = draw_random_bytes()?;
        drop(random);
        Ok(service.find_outcomes(configuration, &loops, Some((u128::from_le_bytes(nonce.random) as u64, operator))))
    });
    Ok(())
}

/// Arms `loops`, each named `SITE_ID/NAME`, which belong to the actuator `node`. It waits up to `wait_timeout` for the
/// node and its setpoints. A loop succeeds once its equipment reads back each write.
pub fn arm_loops(
    configuration: &Configuration,
    node: &NodeConfiguration,
    loops: &[String],
    operator_key: &SecretKey,
    wait_timeout: Duration,
) -> Result<Vec<Result<()>>> {
    let keyring = Keyring::new(configuration.cluster.id, 0, operator_key, [(0, operator_key.derive_public_key())])?;
    let send_arm_request = |loops: Vec<String>, is_start: bool| {
        let mut authorization = None;
        if is_start {
            let nonce = match send_request(configuration, node, &NonceRequest, REQUEST_TIMEOUT) {
                Ok(nonce) => nonce,
                Err(error) => {
                    return Ok(loops
                        .iter()
                        .map(|_| Outcome::NotStarted(format!("{}: {error:#}", node.name)))
                        .collect());
                }
            };
            let signature = keyring.sign_bytes(&get_signed_bytes(&node.public_key, nonce, &loops)?).to_vec();
            authorization = Some((nonce, get_signer_id(&operator_key.derive_public_key()), signature));
        }
        // A request that may have arrived is never repeated.
        send_request(configuration, node, &ArmRequest { loops, authorization }, REQUEST_TIMEOUT)
    };
    let (mut outcomes, deadline) =
        (Vec::from_iter(loops.iter().map(|_| Outcome::NotStarted(String::new()))), Instant::now() + wait_timeout);
    let mut may_start = true;
    loop {
        let mut has_requested = false;
        for is_start in [false, true] {
            let is_selected = |outcome: &Outcome| match outcome {
                Outcome::NotStarted(_) => is_start && may_start,
                outcome => !is_start && *outcome == Outcome::Running,
            };
            for indexes in
                Vec::from_iter((0..loops.len()).filter(|&index| is_selected(&outcomes[index]))).chunks(LOOP_COUNT_MAX)
            {
                let response = send_arm_request(indexes.iter().map(|&index| loops[index].clone()).collect(), is_start);
                let response = response.with_context(|| format!("the outcome is unknown: {}", node.name))?;
                indexes.iter().zip(response).for_each(|(&index, outcome)| outcomes[index] = outcome);
                has_requested = true;
            }
        }
        if !has_requested {
            let convert_outcome = |outcome| match outcome {
                Outcome::NotStarted(cause) | Outcome::Finished(Err(cause)) => Err(anyhow!(cause)),
                _ => Ok(()),
            };
            return Ok(outcomes.into_iter().map(convert_outcome).collect());
        }
        may_start = Instant::now() < deadline;
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_example_group;
    use quorumloop_configuration::keys::format_public_key;
    use serde_json::json;

    #[test]
    fn a_key_arms_only_its_own_site_whatever_the_sites_are_named() {
        let (configuration, directory) = (create_example_group().0, tempfile::tempdir().unwrap());
        let public_key = format_public_key(&SecretKey([2; 32]).derive_public_key());
        let text = configuration.text.replace("\"site0\"", "\"north/b\"")
            + &format!("\n[[operator]]\nname = 'alice'\npublic_key = '{public_key}'\nactions = ['arm']\n");
        let configuration = configuration.parse_revision(&text).unwrap();
        let log = DeviceLog::new(&mut Handlers::default(), directory.path());
        let service = Service { states: LoopStates::default(), log, open_requests: Mutex::default() };
        let signer = get_signer_id(&SecretKey([2; 32]).derive_public_key());
        for (site_id, expected) in [("north", "may not command the site north/b"), ("north/b", "no SunSpec setpoints")]
        {
            let mut operator = configuration.operators.find_operator(signer).unwrap().clone();
            operator.sites = Some(vec![site_id.into()]);
            let outcomes = service.find_outcomes(&configuration, &["north/b/0".into()], Some((1, &operator)));
            assert!(format!("{outcomes:?}").contains(expected), "{outcomes:?}");
        }
    }

    #[test]
    fn a_request_needs_the_operator_key_and_an_unused_recent_nonce() {
        let (mut handlers, node_key) = (Handlers::default(), SecretKey([1; 32]).derive_public_key());
        let format_table = |(key_byte, action): (u8, &str)| {
            let public_key = format_public_key(&SecretKey([key_byte; 32]).derive_public_key());
            format!("\n[[operator]]\nname = 'key{key_byte}'\npublic_key = '{public_key}'\nactions = ['{action}']\n")
        };
        let (configuration, directory) = (create_example_group().0, tempfile::tempdir().unwrap());
        let text = configuration.text.clone() + &[(2, "arm"), (4, "trip")].map(format_table).concat();
        let configuration = Arc::new(configuration.parse_revision(&text).unwrap());
        add_handlers(&mut handlers, (node_key, directory.path()), move || configuration.clone(), LoopStates::default())
            .unwrap();
        let send_json = |name, arguments| {
            handlers.answer_request(
                json!({ "name": name, "nonce": "0".repeat(32), "arguments": arguments }).to_string().as_bytes(),
            )
        };
        let fetch_nonce =
            || serde_json::from_value::<Nonce>(send_json(NonceRequest::NAME, json!(null)).unwrap()).unwrap();
        let send_signed = |nonce, key_byte, signed_name: &str| {
            let key = SecretKey([key_byte; 32]);
            let keyring = Keyring::new(Default::default(), 0, &key, [(0, key.derive_public_key())]).unwrap();
            let signature = keyring.sign_bytes(&get_signed_bytes(&node_key, nonce, &[signed_name.into()]).unwrap());
            let request = ArmRequest {
                loops: vec!["site0/0".into()],
                authorization: Some((nonce, get_signer_id(&key.derive_public_key()), signature.to_vec())),
            };
            send_json(ArmRequest::NAME, json!(request))
                .map_or_else(|error| error.to_string(), |value| value.to_string())
        };
        let nonce = fetch_nonce();
        assert!(send_signed(nonce, 3, "site0/0").contains("not signed"));
        assert!(send_signed(nonce, 2, "site0/1").contains("not signed"));
        assert!(send_signed(nonce, 2, "site0/0").contains("no SunSpec setpoints"));
        assert!(send_signed(nonce, 2, "site0/0").contains("used or too old"));
        assert!(send_signed(fetch_nonce(), 4, "site0/0").contains("the key key4 may not arm"));
        let nonce = fetch_nonce();
        std::thread::sleep(NONCE_LIFETIME);
        assert!(send_signed(nonce, 2, "site0/0").contains("used or too old"));
    }
}
