//! The text that explains one period: the verdict, each node's records in time order, and the step's input and output.

use super::evidence::{Claim, Event, Evidence};
use super::rows::Row;
use super::subject::Subject;
use crate::checker::{Miss, Reexecution, Step};
use crate::report::{MissCause, get_variant_name};
use quorumloop_wire::decode_floats;
use std::fmt::{self, Formatter};

const LINE_WIDTH: usize = 110;

pub struct Explanation<'a> {
    pub subject: Subject<'a>,
    pub row: &'a Row,
    pub evidence: &'a Evidence<'a>,
}

/// Writes `label`, then `name=value` pairs on as many lines as they need.
fn write_values<'a>(
    formatter: &mut Formatter,
    label: &str,
    names: impl Iterator<Item = &'a String>,
    bytes: &[u8],
) -> fmt::Result {
    let mut line = format!("  {label:<9}{}", if bytes.is_empty() { " absent" } else { "" });
    for pair in names.zip(decode_floats(bytes)).map(|(name, value)| format!(" {name}={value:?}")) {
        if line.len() + pair.len() > LINE_WIDTH {
            writeln!(formatter, "{}", std::mem::replace(&mut line, " ".repeat(11)))?;
        }
        line += &pair;
    }
    writeln!(formatter, "{line}")
}

impl Explanation<'_> {
    fn write_verdict(&self, formatter: &mut Formatter) -> fmt::Result {
        let (timing, period) = (self.subject.setup.scenario.timing, self.row.period);
        let (time_s, deadline_us) = (timing.get_tick(period) as f64 / 1e9, timing.period_ns / 1000);
        let time = self
            .subject
            .find_utc_time(self.row.absolute_period, self.row.shift)
            .map_or(format!("{time_s} s"), |time| time.to_string());
        write!(formatter, "loop {}, period {period} (at {time}): ", self.subject.loop_id)?;
        if self.row.is_unrecorded() {
            return writeln!(formatter, "the outcome is unknown, because the actuator has no record of it");
        }
        let Some(Miss { cause, stage, node }) = self.row.miss else {
            let latency_us = self.row.actuation.as_ref().and_then(|actuation| actuation.latency).unwrap_or(0) / 1000;
            return writeln!(formatter, "applied after {latency_us} us of {deadline_us}");
        };
        writeln!(formatter, "missed its deadline of {deadline_us} us")?;
        writeln!(formatter, "  cause     {}: {}", get_variant_name(cause), cause.get_description())?;
        // The checker would name a replica merely because it has no records.
        if self.evidence.unrecorded_nodes.contains(&node) && cause != MissCause::FaultLimit {
            return Ok(());
        }
        writeln!(formatter, "  stage     {}, on {}", get_variant_name(stage), self.subject.get_name(node))
    }

    fn write_faults(&self, formatter: &mut Formatter) -> fmt::Result {
        let Subject { setup, shard, loop_id, .. } = self.subject;
        let [tick, deadline] = [0, 1].map(|offset| setup.scenario.timing.get_tick(self.row.period + offset));
        let faults =
            setup.scenario.faults.iter().filter(|fault| fault.interval.start < deadline && fault.interval.end >= tick);
        for fault in faults
            .filter(|fault| fault.loops.contains(loop_id) && fault.node.is_none_or(|node| setup.has_role(shard, node)))
        {
            let target = fault.node.map_or("the network".into(), |node| self.subject.get_name(node));
            let start_s = fault.interval.start as f64 / 1e9;
            writeln!(formatter, "  injected  {} on {target}, from {start_s} s", fault.kind.get_name())?;
        }
        Ok(())
    }

    fn compare_claim(&self, claim: Option<Claim>) -> &'static str {
        match claim.zip(self.row.step.as_ref().map(|step| step.outcome)) {
            Some((claim, outcome)) if claim.output_hash != outcome.output_hash => "  <- wrong setpoints",
            Some((claim, outcome)) if claim.state_hash.is_some_and(|hash| hash != outcome.state_hash) => {
                "  <- wrong state"
            }
            _ => "",
        }
    }

    fn write_events(&self, formatter: &mut Formatter) -> fmt::Result {
        let Evidence { events, incidents, process_changes, unrecorded_nodes, deciders, omitted_count, .. } =
            self.evidence;
        // Earlier incidents matter only if they can have caused a miss.
        let incidents = incidents.values().filter(|event| self.row.miss.is_some() || event.time >= 0);
        let mut events: Vec<&Event> = process_changes.values().chain(incidents).chain(events).collect();
        events.sort_by_key(|event| event.time);
        writeln!(formatter, "\n{:>12}  {:<10} event", "us from tick", "node")?;
        for Event { time, node, text, claim } in events {
            let (time_us, name) = (time.div_euclid(1000), self.subject.get_name(*node));
            writeln!(formatter, "{time_us:>12}  {name:<10} {text}{}", self.compare_claim(*claim))?;
        }
        let replicas = self.subject.list_replicas(self.row.absolute_period, self.row.shift);
        let undecided = replicas.iter().filter(|node| !deciders.contains(node) && !unrecorded_nodes.contains(node));
        let remarks = (undecided.map(|node| (node, "recorded no decision for this period")))
            .chain(unrecorded_nodes.iter().map(|node| (node, "has no records of this time")));
        for (&node, text) in remarks {
            writeln!(formatter, "{:>12}  {:<10} {text}", "", self.subject.get_name(node))?;
        }
        if *omitted_count > 0 {
            writeln!(formatter, "{:>12}  and {omitted_count} more events", "")?;
        }
        Ok(())
    }

    fn write_step(&self, formatter: &mut Formatter, step: &Step) -> fmt::Result {
        let result = match step.reexecution {
            Reexecution::Reproduced => "re-execution reproduces the recorded setpoints and state",
            Reexecution::Differs => "re-execution DIFFERS from the recorded result",
            Reexecution::Skipped => {
                "not re-executed, because its previous state, a frame or the recorded controller is not available"
            }
        };
        writeln!(formatter, "\nslot {}: {result}", step.position.slot)?;
        let description = self.subject.setup.cluster.program.get_description();
        for (source, readings) in description.sources.iter().zip(&step.readings) {
            let names = source.channel_indexes.iter().map(|&index| &description.channels[index].name);
            write_values(formatter, &source.name, names, readings)?;
        }
        if let Some(command) = self.row.find_command() {
            writeln!(formatter, "  command   {}", command.action)?;
        }
        write_values(formatter, "output", description.setpoints.iter().map(|setpoint| &setpoint.name), &step.setpoints)
    }
}

impl fmt::Display for Explanation<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        self.write_verdict(formatter)?;
        self.write_faults(formatter)?;
        self.write_events(formatter)?;
        match &self.row.step {
            Some(step) => self.write_step(formatter, step),
            None if !self.evidence.unrecorded_nodes.is_empty() => {
                writeln!(formatter, "\nno step is recorded for this period")
            }
            None => writeln!(formatter, "\nno correct replica executed a step for this period"),
        }
    }
}
