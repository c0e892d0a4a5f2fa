//! `quorumloop check-iec61850`: what is heard on a bus, and what a node or the equipment makes of it. It sends nothing.

use crate::configuration::{SiteBus, find_bus};
use crate::deadlines::{DeadlineCounter, DeadlineCounts};
use crate::goose::decode_leaves;
use crate::setpoint_message::{FRAME_SIZE_MAX, decode_setpoints};
use crate::socket::{PacketSocket, Selection};
use crate::subscriber::MILLISECOND;
use crate::subscription::{StreamKey, Subscription, get_stream_key};
use crate::survey::Survey;
use anyhow::{Context, Result};
use iec61850_rs::pcap::Capture;
use iec61850_rs::proto::ethernet::{ETHERTYPE_GOOSE, Frame};
use iec61850_rs::proto::goose::GoosePduView;
use quorumloop_configuration::{Configuration, NodeKind};
use quorumloop_gateway::list_supplied_channels;
use quorumloop_node::read_system_clock;
use quorumloop_wire::Time;
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

const RECEIVE_TIMEOUT: Duration = Duration::from_millis(50);

pub enum FrameSource<'a> {
    /// `None` is the node's own interface.
    Interface(Option<&'a str>, Duration),
    /// A pcap file.
    Capture(&'a Path),
}

#[derive(Default, Serialize)]
pub struct CheckResult {
    pub error_count: usize,
    /// By loop, for a sensor node: each channel's last reading, or `None` if it is invalid.
    readings: BTreeMap<String, BTreeMap<String, Option<f32>>>,
    /// By loop, for an actuator node. `None` if no agreed setpoints have arrived.
    deadlines: BTreeMap<String, Option<DeadlineCounts>>,
}

struct CheckedInput {
    loop_index: usize,
    subscription: Subscription,
    has_been_valid: bool,
    /// The first one since all its channels were valid.
    interruption: Option<anyhow::Error>,
}

/// The subscriptions of a sensor node, or for an actuator node those of the site's equipment.
struct NodeCheck<'a> {
    configuration: &'a Configuration,
    bus: SiteBus,
    interface: String,
    inputs: Vec<CheckedInput>,
    input_indexes: BTreeMap<StreamKey, Vec<usize>>,
    /// By loop index.
    counters: Vec<DeadlineCounter>,
    /// By APPID, `confRev` and control block: the loop's index.
    output_indexes: HashMap<(u16, u32, String), usize>,
}

fn format_value(value: f32, unit: &str) -> String {
    // Adding 0 removes the sign of a value that rounds to zero.
    format!("{} {unit}", ((f64::from(value) * 1e4).round() / 1e4) as f32 + 0.0).trim_end().into()
}

impl<'a> NodeCheck<'a> {
    fn new(configuration: &'a Configuration, node_name: &str) -> Result<Self> {
        let node = configuration.get_node_by_name(node_name)?;
        let bus = find_bus(configuration, node)?
            .with_context(|| format!("{node_name} is no sensor or actuator node of a site with [site.iec61850]"))?;
        let (cluster, channel_indexes) =
            (&configuration.cluster, list_supplied_channels(configuration, &bus.site, node.id));
        let (mut inputs, mut input_indexes) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for loop_index in 0..bus.site.loops.len() {
            for (subscription, _) in
                bus.inputs.iter().filter_map(|input| Subscription::new(input, loop_index, &channel_indexes))
            {
                input_indexes.entry(subscription.get_key()).or_default().push(inputs.len());
                inputs.push(CheckedInput { loop_index, subscription, has_been_valid: false, interruption: None });
            }
        }
        let outputs = if node.kind == NodeKind::Actuator { &bus.outputs[..] } else { &[] };
        let counters = Vec::from_iter(outputs.first().into_iter().flatten().map(|stream| {
            let timeout = Time::from(stream.time_allowed_to_live_ms) * MILLISECOND;
            DeadlineCounter::new(cluster.settings.timing, &cluster.program, timeout)
        }));
        let streams = outputs.iter().flat_map(|streams| streams.iter().zip(0..));
        let output_indexes = streams
            .map(|(stream, index)| ((stream.app_id, stream.conf_rev, stream.format_control_block()), index))
            .collect();
        anyhow::ensure!(!inputs.is_empty() || !counters.is_empty(), "[site.iec61850] has nothing for {node_name}");
        let interface = bus.get_interface(node).into();
        Ok(Self { configuration, bus, interface, inputs, input_indexes, counters, output_indexes })
    }

    fn add_setpoints(&mut self, frame: &Frame, arrived_at: Time) -> Option<()> {
        let (message, mut leaves) = (GoosePduView::parse(frame.apdu).ok()?, Vec::new());
        let &loop_index = self.output_indexes.get(&(frame.appid, message.conf_rev, message.gocb_ref.into()))?;
        decode_leaves(&message, &mut leaves).ok().filter(|()| !message.simulation && !frame.simulation())?;
        let (header, setpoints) = decode_setpoints(&leaves)?;
        self.counters[loop_index].add_message(header, &setpoints, arrived_at);
        Some(())
    }

    fn add_frame(&mut self, frame: &Frame, arrived_at: Time) {
        for &index in self.input_indexes.get(&get_stream_key(frame)).into_iter().flatten() {
            let CheckedInput { subscription, has_been_valid, interruption, .. } = &mut self.inputs[index];
            let before = if *has_been_valid { subscription.check_readings(arrived_at) } else { Ok(()) };
            subscription.receive_frame(frame, arrived_at, arrived_at);
            *interruption = interruption.take().or(before.err());
            *has_been_valid |= subscription.check_readings(arrived_at).is_ok();
        }
        if frame.ethertype == ETHERTYPE_GOOSE && !self.counters.is_empty() {
            self.add_setpoints(frame, arrived_at);
        }
    }

    fn format_loop(&self, loop_index: usize) -> String {
        format!("{}/{}", self.bus.site.name, self.bus.site.loop_names[loop_index])
    }

    /// Returns the errors.
    fn write_input(
        &self,
        input: &CheckedInput,
        survey: &Survey,
        now: Time,
        output: &mut dyn Write,
    ) -> Result<Vec<String>> {
        let (subscription, channels) =
            (&input.subscription, &self.configuration.cluster.program.get_description().channels);
        let publisher = subscription.get_publisher();
        writeln!(output, "\nLoop {} from {}", self.format_loop(input.loop_index), publisher.id)?;
        for (mapping, reading) in subscription.list_readings(now) {
            let text =
                reading.map_or("invalid".into(), |value| format_value(value, &channels[mapping.channel_index].unit));
            writeln!(output, "  {} = {text}", mapping.name)?;
        }
        let others = survey.find_publishers(&publisher.id).into_iter().filter(|heard| heard != publisher);
        Ok(match (subscription.check_readings(now), &input.interruption) {
            (Err(error), _) => {
                let notes = others.map(|heard| format!("; found {heard}, expected {publisher}"));
                vec![format!("{error:#}{}", String::from_iter(notes))]
            }
            (Ok(()), Some(error)) => vec![format!("the readings were interrupted: {error:#}")],
            (Ok(()), None) => Vec::new(),
        })
    }

    /// Returns the errors.
    fn write_output(
        &self,
        loop_index: usize,
        survey: &Survey,
        now: Time,
        output: &mut dyn Write,
    ) -> Result<Vec<String>> {
        let (counter, mut errors) = (&self.counters[loop_index], Vec::new());
        writeln!(output, "\nLoop {} at its equipment", self.format_loop(loop_index))?;
        for stream in self.bus.outputs.iter().map(|streams| &streams[loop_index]) {
            let id = stream.format_control_block();
            match &survey.find_publishers(&id)[..] {
                [] => errors.push(format!("{id} is not heard")),
                [heard] if (heard.app_id, heard.conf_rev) == (stream.app_id, stream.conf_rev) => {}
                [heard] => errors.push(format!(
                    "found {heard}, expected app_id {:#06x} and conf_rev {}",
                    stream.app_id, stream.conf_rev
                )),
                heard => errors.push(format!("{} publishers use {id}", heard.len())),
            }
        }
        let Some(counts) = counter.count_misses(now) else {
            errors.push("no agreed setpoints have arrived".into());
            return Ok(errors);
        };
        for (setpoint, value) in
            self.configuration.cluster.program.get_description().setpoints.iter().zip(counter.get_outputs())
        {
            writeln!(output, "  {} = {}", setpoint.name, format_value(*value, &setpoint.unit))?;
        }
        writeln!(
            output,
            "  Periods: {}. Missed: {}, at most {} in a row; {} of them were late. Fallbacks to the safe values: {}.",
            counts.period_count, counts.miss_count, counts.longest_run, counts.late_count, counts.fallback_count
        )?;
        let latencies = counter.list_latencies();
        let [median_us, high_us, max_us] =
            [0.5, 0.99, 1.0].map(|rank| latencies[((latencies.len() - 1) as f64 * rank) as usize] / 1000);
        match counter.has_common_clock() {
            true => writeln!(output, "  From the tick: p50 {median_us} us, p99 {high_us} us, maximum {max_us} us."),
            false => writeln!(
                output,
                "  The arrival times are {median_us} us from the ticks, so they cannot show late setpoints."
            ),
        }?;
        let runs =
            Vec::from_iter(counts.first_runs.iter().map(|(time_s, length)| format!("{length} at {time_s:.3} s")));
        errors.extend((!runs.is_empty()).then(|| format!("periods were missed, first: {}", runs.join(", "))));
        errors.extend(
            (counts.conflict_count > 0)
                .then(|| format!("{} periods have two different setpoints", counts.conflict_count)),
        );
        Ok(errors)
    }
}

/// Passes each frame to `add_frame` with its time of day, and returns the time until which none is missing.
fn read_frames(
    source: FrameSource,
    node_interface: Option<&str>,
    mut add_frame: impl FnMut(&[u8], Time),
) -> Result<Time> {
    match source {
        FrameSource::Capture(path) => {
            let capture = Capture::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            capture.frames.iter().for_each(|(time, bytes)| add_frame(bytes, *time as Time));
            Ok(capture.frames.last().map_or(0, |(time, _)| *time as Time))
        }
        FrameSource::Interface(interface, duration) => {
            let interface = interface.or(node_interface).context("name a node, an interface or a capture")?;
            let (socket, mut buffer) = (PacketSocket::open(interface, Selection::Everything)?, [0; FRAME_SIZE_MAX]);
            socket.set_receive_timeout(RECEIVE_TIMEOUT)?;
            let deadline = Instant::now() + duration;
            loop {
                let started_at = read_system_clock().now;
                let reception =
                    socket.receive_frame(&mut buffer).with_context(|| format!("cannot receive on {interface}"))?;
                reception.inspect(|&(bytes, arrived_at)| add_frame(bytes, arrived_at));
                if Instant::now() >= deadline {
                    return Ok(reception.map_or(started_at, |(_, arrived_at)| arrived_at));
                }
            }
        }
    }
}

/// Writes the report. `node` is a configuration and a node's name.
pub fn check_bus(
    source: FrameSource,
    node: Option<(&Configuration, &str)>,
    output: &mut dyn Write,
) -> Result<CheckResult> {
    let mut check = node.map(|(configuration, name)| NodeCheck::new(configuration, name)).transpose()?;
    let (mut survey, interface) = (Survey::default(), check.as_ref().map(|check| check.interface.clone()));
    let now = read_frames(source, interface.as_deref(), |bytes, arrived_at| {
        if let Some((frame, check)) = survey.add_frame(bytes).zip(check.as_mut()) {
            check.add_frame(&frame, arrived_at);
        }
    })?;
    survey.write_streams(output)?;
    let mut result = CheckResult::default();
    let Some(check) = check else { return Ok(CheckResult { error_count: survey.is_empty().into(), ..result }) };
    for CheckedInput { loop_index, subscription, .. } in &check.inputs {
        let readings = subscription.list_readings(now).map(|(mapping, reading)| (mapping.name.clone(), reading.ok()));
        result.readings.entry(check.format_loop(*loop_index)).or_default().extend(readings);
    }
    for (loop_index, counter) in check.counters.iter().enumerate() {
        result.deadlines.insert(check.format_loop(loop_index), counter.count_misses(now));
    }
    for index in 0..check.inputs.len() + check.counters.len() {
        let errors = match check.inputs.get(index) {
            Some(input) => check.write_input(input, &survey, now, output),
            None => check.write_output(index - check.inputs.len(), &survey, now, output),
        }?;
        errors.iter().try_for_each(|error| writeln!(output, "  error: {error}"))?;
        result.error_count += errors.len();
    }
    Ok(result)
}
