//! Asks the running nodes how they would take a change, and has them take it.

use super::messages::{ChangeOrder, Transition, split_bytes};
use super::running::fetch_running_text;
use super::survey::NodeView;
use crate::configuration::list_examples;
use crate::configuration::plan::AppliedTable;
use crate::configuration::stored::AppliedFile;
use crate::management::CLIENT_THREAD_COUNT;
use crate::parallel::map_in_parallel;
use crate::{Configuration, NodeKind};
use anyhow::{Context, Result, anyhow, bail};
use quorumloop_engine::Shard;
use quorumloop_wire::{QUORUM_SIZE, SecretKey, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A node that stops can wait 10 s for its disk.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
/// For a shard's first epoch, in addition to [`START_TIMEOUT`].
const START_PERIOD_COUNT: u32 = 300;
const START_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Activation<'a> {
    configuration: &'a Configuration,
    operator_key: &'a SecretKey,
    /// The running nodes that have answered, with their answers.
    transitions: Vec<(&'a NodeView<'a>, Transition)>,
    /// A line for each node that has stopped answering since the survey, or whose objection is overruled.
    failures: Vec<Failure<'a>>,
    /// The running nodes of a release that takes a change only at its start.
    outdated_names: Vec<String>,
}

fn list_names<'a>(views: impl Iterator<Item = &'a NodeView<'a>>) -> String {
    list_examples(views.map(|view| view.node.name.clone()))
}

/// A node, and a line for the operator.
type Failure<'a> = (&'a NodeView<'a>, String);

fn describe_failure<'a>(view: &'a NodeView<'a>, error: &anyhow::Error) -> Failure<'a> {
    (view, format!("{} does not run it: {}. Run `apply` again.", view.node.name, format!("{error:#}").escape_debug()))
}

/// True if `views` are replicas, of which no shard has 2. Device nodes are trusted.
fn may_all_be_faulty(configuration: &Configuration, views: &[&NodeView]) -> bool {
    let node_ids = Vec::from_iter(views.iter().filter_map(|view| configuration.plan.node_ids.get(&view.node.name)));
    let count_members = |shard: &Shard| shard.replicas.iter().filter(|id| node_ids.contains(id)).count();
    views.iter().all(|view| view.node.kind == NodeKind::Replica)
        && configuration.cluster.shards.iter().all(|shard| count_members(shard) < WEAK_QUORUM_SIZE)
}

/// True for an answer to the check that stops `apply`, or that needs an option.
fn is_objection(result: &Result<Transition>) -> bool {
    match result {
        Ok(transition) => matches!(transition, Transition::Restart(_)),
        Err(error) => !error.is::<io::Error>(),
    }
}

/// True if `configuration` differs only in its named keys from the file that 2 replicas of `views` run.
fn changes_only_operators(configuration: &Configuration, views: &[&NodeView]) -> bool {
    let parse_settings = |text: &str| {
        let mut table: toml::Table = text.parse().ok()?;
        table.retain(|key, _| !["operator", "applied"].contains(&key));
        Some(table)
    };
    let replicas = views.iter().map(|view| view.node.clone()).filter(|node| node.kind == NodeKind::Replica);
    let running_settings =
        fetch_running_text(configuration.cluster.id, replicas).ok().and_then(|it| parse_settings(&it));
    running_settings.is_some() && running_settings == parse_settings(&configuration.text)
}

impl<'a> Activation<'a> {
    /// Fails if one of `views` cannot run `configuration`, unless that may be the lie of a replica which would so keep its own
    /// membership or a revoked key. It changes nothing.
    pub fn check_nodes(
        configuration: &'a Configuration,
        views: &[&'a NodeView<'a>],
        operator_key: &'a SecretKey,
        allows_restart: bool,
    ) -> Result<Self> {
        let (views, outdated_views): (Vec<&NodeView>, Vec<_>) =
            views.iter().filter(|view| view.is_running).partition(|view| view.find_running_generation().is_some());
        let (mut transitions, mut failures, mut outdated_names) = (Vec::new(), Vec::new(), Vec::new());
        if may_all_be_faulty(configuration, &outdated_views) {
            let error = anyhow!("it reports an earlier release than the other nodes");
            failures.extend(outdated_views.iter().map(|view| describe_failure(view, &error)));
        } else {
            outdated_names.extend(outdated_views.iter().map(|view| view.node.name.clone()));
        }
        // A signed table proves an `apply`, and this one may still be refused or be a dry run.
        let table = AppliedTable::new(&configuration.plan, &configuration.cluster.id, None)?;
        let unsigned_text = table.insert_into(&configuration.text)?;
        let check_node = |view: &&NodeView| {
            let mut orders = split_bytes(unsigned_text.as_bytes()).map(ChangeOrder::Check);
            orders.try_fold(None, |_, order| view.send_change(&order, operator_key))?.context("it has not checked it")
        };
        let results = map_in_parallel(&views, CLIENT_THREAD_COUNT, check_node);
        let objecting_views = views.iter().zip(&results).filter(|(_, result)| is_objection(result));
        let objecting_views = Vec::from_iter(objecting_views.map(|(&view, _)| view));
        let is_minority = !objecting_views.is_empty() && may_all_be_faulty(configuration, &objecting_views);
        let overrules_all = is_minority && changes_only_operators(configuration, &views);
        for (&view, result) in views.iter().zip(results) {
            let is_leaving = view.node.state.is_some() || !configuration.plan.node_ids.contains_key(&view.node.name);
            let is_overruled = overrules_all || is_minority && is_leaving;
            match result {
                // The last replica to take a change is alone too, and so is one whose own settings change.
                Ok(Transition::Restart(cause)) if is_overruled && !allows_restart => {
                    let error = anyhow!("it alone would restart, because {cause}, which needs --allow-restart");
                    failures.push(describe_failure(view, &error))
                }
                Ok(transition) => transitions.push((view, transition)),
                Err(error) if is_overruled || error.is::<io::Error>() => failures.push(describe_failure(view, &error)),
                Err(error) => bail!("{} refuses the change: {}", view.node.name, format!("{error:#}").escape_debug()),
            }
        }
        Ok(Self { configuration, operator_key, transitions, failures, outdated_names })
    }

    /// Each with the cause.
    pub fn list_restarts(&self) -> impl Iterator<Item = (&'a NodeView<'a>, &str)> {
        self.transitions.iter().filter_map(|(view, transition)| match transition {
            Transition::Restart(cause) => Some((*view, &**cause)),
            _ => None,
        })
    }

    /// Returns the names of the nodes that must restart, unless there are none.
    pub fn find_restarting_names(&self) -> Option<String> {
        Some(list_names(self.list_restarts().map(|(view, _)| view))).filter(|names| !names.is_empty())
    }

    /// Writes which nodes restart or stop, and what that costs.
    pub fn report_cost(&self, output: &mut dyn Write) -> io::Result<()> {
        if !self.outdated_names.is_empty() {
            let names = list_examples(self.outdated_names.iter().cloned());
            return writeln!(
                output,
                "It takes effect when you restart all nodes, because an earlier release runs on {names}."
            );
        }
        if self.transitions.is_empty() {
            return writeln!(output, "No node is running, so it takes effect at their start.");
        }
        let stopping_views = self.transitions.iter().filter(|(_, it)| *it == Transition::Stop).map(|(view, _)| *view);
        if let names = list_names(stopping_views)
            && !names.is_empty()
        {
            writeln!(output, "These nodes stop: {names}.")?;
        }
        let mut views_by_cause = BTreeMap::<_, Vec<_>>::new();
        self.list_restarts().for_each(|(view, cause)| views_by_cause.entry(cause).or_default().push(view));
        for (cause, views) in &views_by_cause {
            let cause = cause.replace(char::is_control, " ");
            writeln!(output, "{} must restart, because {cause}.", list_names(views.iter().copied()))?;
        }
        if views_by_cause.is_empty() {
            return writeln!(output, "No node restarts, and the remaining loops miss no period.");
        }
        writeln!(
            output,
            "A restart holds the safe setpoints of a node's loops until about 70 periods after its start."
        )?;
        let count_restarts = |kind| self.list_restarts().filter(|(view, _)| view.node.kind == kind).count();
        if self.configuration.cluster.program.get_unknown_state_setpoints().is_some()
            && count_restarts(NodeKind::Replica) >= WEAK_QUORUM_SIZE
            && count_restarts(NodeKind::Actuator) > 0
        {
            writeln!(
                output,
                "It also trips each loop with a command on those actuator nodes, until its controller reconnects: by default \
                 after 300 s for the inverter."
            )?;
        }
        Ok(())
    }

    /// Returns a line for each node that `is_selected` and that has not taken `file`.
    fn send_orders(
        &self,
        file: &AppliedFile,
        is_selected: impl Fn(&NodeView, &Transition) -> bool,
    ) -> Vec<Failure<'a>> {
        let transitions = Vec::from_iter(self.transitions.iter().filter(|(view, it)| is_selected(view, it)));
        let send_order = |(view, transition): &&(&'a NodeView<'a>, Transition)| {
            let allows_restart = matches!(transition, Transition::Restart(_));
            let order = ChangeOrder::Activate { digest: file.plan.compute_digest(), allows_restart };
            let error = view.send_change(&order, self.operator_key).err()?;
            // A node can exit before its response has left, and then refuses the repeated order.
            let has_exited = *transition != Transition::Live
                && error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
            (!has_exited).then(|| describe_failure(view, &error))
        };
        map_in_parallel(&transitions, CLIENT_THREAD_COUNT, send_order).into_iter().flatten().collect()
    }

    /// Call it before the replicas have `file`, after which no `apply` finds these nodes again.
    pub fn stop_removed_devices(&self, file: &AppliedFile) -> Vec<String> {
        let is_removed =
            |view: &NodeView, it: &Transition| view.node.kind != NodeKind::Replica && *it == Transition::Stop;
        self.send_orders(file, is_removed).into_iter().map(|(_, line)| line).collect()
    }

    /// Has the nodes for which `has_file` holds run it. Returns those of them that do not.
    pub fn activate_nodes(&self, file: &AppliedFile, has_file: impl Fn(&NodeView) -> bool) -> Vec<Failure<'a>> {
        // A removed loop gets no setpoint from readings that have already stopped.
        let mut failures = self.failures.clone();
        for kind in [NodeKind::Actuator, NodeKind::Replica, NodeKind::Sensor] {
            failures.extend(self.send_orders(file, |view, transition| {
                view.node.kind == kind
                    && has_file(view)
                    && (kind == NodeKind::Replica || *transition != Transition::Stop)
            }));
        }
        failures
    }

    /// Returns a line for each restarted node that is not back in time.
    fn wait_for_restarts(&self, deadline: Instant) -> Vec<String> {
        let wait_for_node = |view: &&NodeView| {
            while view.fetch_report().ok().and_then(|it| it.running_generation)
                != Some(self.configuration.plan.generation)
            {
                if Instant::now() >= deadline {
                    return Some(format!(
                        "{} has not started again within {RESTART_TIMEOUT:?}: read its log.",
                        view.node.name
                    ));
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            None
        };
        let views = Vec::from_iter(self.list_restarts().map(|(view, _)| view));
        map_in_parallel(&views, CLIENT_THREAD_COUNT, wait_for_node).into_iter().flatten().collect()
    }

    /// Waits until 3 members have started each shard that is new or has restarted. Returns the number of those that have not.
    fn wait_for_shards(&self, replicas: &[&NodeView]) -> usize {
        let Configuration { cluster, plan, .. } = self.configuration;
        let has_restart = self.list_restarts().any(|(view, _)| view.node.kind == NodeKind::Replica);
        let mut shards =
            Vec::from_iter(cluster.shards.iter().filter(|it| has_restart || it.generation == plan.generation));
        let deadline = Instant::now() + START_TIMEOUT + self.configuration.get_period() * START_PERIOD_COUNT;
        while !shards.is_empty() && Instant::now() < deadline {
            let reports = map_in_parallel(replicas, CLIENT_THREAD_COUNT, |view| view.fetch_report().ok());
            let reports = BTreeMap::from_iter(
                replicas
                    .iter()
                    .zip(reports)
                    .filter_map(|(view, report)| plan.node_ids.get(&view.node.name).zip(report)),
            );
            shards.retain(|shard| {
                let reports = shard.replicas.iter().filter_map(|id| reports.get(id));
                reports.filter(|report| report.started_shards.contains(&shard.id)).count() < QUORUM_SIZE
            });
            std::thread::sleep(POLL_INTERVAL);
        }
        shards.len()
    }

    /// Has the nodes for which `has_file` holds run it. `is_everywhere` tells that no node lacks it. Returns true if all run it.
    pub fn activate_file(
        &self,
        file: &AppliedFile,
        has_file: impl Fn(&NodeView) -> bool,
        is_everywhere: bool,
        output: &mut dyn Write,
    ) -> io::Result<bool> {
        if !self.outdated_names.is_empty() || self.transitions.is_empty() && self.failures.is_empty() {
            writeln!(output, "It takes effect when they restart: stop all nodes, and start them again.")?;
            return Ok(is_everywhere);
        }
        if !is_everywhere && self.find_restarting_names().is_some() {
            writeln!(
                output,
                "No node restarts until all have it. To go on without one, stop the others and start them again."
            )?;
            return Ok(false);
        }
        let mut failures = Vec::from_iter(self.activate_nodes(file, has_file).into_iter().map(|(_, line)| line));
        failures.extend(self.wait_for_restarts(Instant::now() + RESTART_TIMEOUT));
        failures.iter().try_for_each(|line| writeln!(output, "{line}"))?;
        let is_member = |(view, it): &&(&NodeView, _)| view.node.kind == NodeKind::Replica && *it != Transition::Stop;
        let replicas = Vec::from_iter(self.transitions.iter().filter(is_member).map(|(view, _)| *view));
        let is_complete = is_everywhere && failures.is_empty();
        if is_complete {
            writeln!(output, "They run generation {}.", file.plan.generation)?;
        }
        if let count @ 1.. = if replicas.len() >= QUORUM_SIZE { self.wait_for_shards(&replicas) } else { 0 } {
            writeln!(output, "{count} shards have not started yet. Run `quorumloop status --wait-s 30`.")?;
        }
        Ok(is_complete)
    }
}
