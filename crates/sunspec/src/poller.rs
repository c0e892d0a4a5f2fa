//! Polls one piece of equipment. Each model's readings are published as soon as its response arrives.

use crate::channels::{ModelMapping, create_decoder};
use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::heartbeat::{Heartbeat, HeartbeatPending};
use crate::points::BATTERY_MODEL_IDS;
use crate::records::EquipmentRecord;
use crate::response_filter::ResponseFilter;
use crate::scheduler::{Cycle, select_first};
use crate::sensor::{ChannelSender, GatewaySensor, Reading};
use crate::transport::RETRY_INTERVAL;
use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use quorumloop_gateway::LimitSource;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

/// The second connection is released this often and after each timeout, in case the actuator node waits for it.
const SECOND_CONNECTION_LIFETIME: Duration = Duration::from_secs(2);
/// The time until the next attempt, after the second connection has failed.
const SECOND_CONNECTION_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The time without a second connection once the equipment has shown that it has no spare one. That connection would
/// replace the oldest one, or take the actuator node's while that node reconnects.
const CONNECTION_LIMIT_BACKOFF: Duration = Duration::from_secs(60);

struct Responses {
    /// By model id: the start and the filtered result of its last read.
    models: BTreeMap<u16, (Instant, Result<Vec<u16>>)>,
    /// By model id: the unfiltered response to its last read. A flag that it raises always counts.
    unfiltered_models: BTreeMap<u16, Option<Vec<u16>>>,
    heartbeat: Heartbeat,
}

impl Responses {
    fn find_unfiltered_model(&self, model_id: u16) -> Result<&[u16]> {
        self.unfiltered_models.get(&model_id).and_then(Option::as_deref).context("no response")
    }

    fn find_model(&self, model_id: u16) -> Result<&[u16]> {
        let (_, result) = self.models.get(&model_id).with_context(|| format!("model {model_id} has not been read"))?;
        let model = result.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        if BATTERY_MODEL_IDS.contains(&model_id) {
            self.heartbeat.check_progress()?;
        }
        Ok(model)
    }
}

struct ChannelOutput {
    /// In the table's channels.
    mapping_index: usize,
    sender: ChannelSender,
    /// Of the last reading that had all its terms.
    complete_terms: Option<Vec<f64>>,
    /// The start of the oldest read in the last reading whose models had all been read anew.
    refreshed_at: Option<Instant>,
}

/// What the connections to one piece of equipment share.
struct PollState {
    group: Arc<EquipmentGroup>,
    limit_source: LimitSource,
    filter: ResponseFilter,
    responses: Responses,
    outputs: Vec<ChannelOutput>,
    /// The models that only the second connection reads.
    delegated_model_ids: BTreeSet<u16>,
    /// When the equipment last refused a second connection, or closed a working one while there were two.
    limit_reached_at: Option<Instant>,
}

impl PollState {
    fn may_open_second_connection(&self) -> bool {
        self.limit_reached_at.is_none_or(|limit_reached_at| limit_reached_at.elapsed() >= CONNECTION_LIMIT_BACKOFF)
    }

    /// Notes whether the equipment has closed `connection` since a second one was `opened_at`.
    fn record_eviction(&mut self, connection: &Connection, opened_at: Instant) {
        self.limit_reached_at =
            connection.transport.get_eviction_time().filter(|&time| time >= opened_at).max(self.limit_reached_at);
    }

    fn record_response(&mut self, model_id: u16, polled_at: Instant, response: Result<Vec<u16>>) {
        let has_response = response.is_ok();
        self.responses.unfiltered_models.insert(model_id, response.as_ref().ok().cloned());
        let result = self.filter.filter_response(model_id, response);
        if let (802, Ok(model)) = (model_id, &result) {
            self.responses.heartbeat.record_response(model);
        }
        self.responses.models.insert(model_id, (polled_at, result));
        if has_response {
            self.publish_readings(Some(model_id));
        }
    }

    /// Publishes the channels that use `model_id`, or for `None` the constants.
    fn publish_readings(&mut self, model_id: Option<u16>) {
        let (now, responses) = (Instant::now(), &self.responses);
        let limits = self.limit_source.get_limits();
        for output in &mut self.outputs {
            let mapping = &self.group.channels[output.mapping_index];
            if mapping.list_model_ids().next() != model_id && mapping.list_model_ids().all(|id| Some(id) != model_id) {
                continue;
            }
            let age_limit = limits.get_age_limit(mapping.channel_index);
            let poll_times = mapping.list_model_ids().filter_map(|id| Some(responses.models.get(&id)?.0));
            let oldest_poll = poll_times.min().unwrap_or(now);
            let terms: Vec<_> =
                mapping.decode_terms(create_decoder(|id| responses.find_model(id))).map(Result::ok).collect();
            let complete_terms: Option<Vec<_>> = terms.iter().copied().collect();
            let reading = match complete_terms.filter(|_| now - oldest_poll <= age_limit) {
                Some(terms) => {
                    let value = output.complete_terms.insert(terms).iter().sum::<f64>() as f32;
                    // One model's responses must not keep a sum recent while another's are overdue. A cycle reads
                    // the highest model id last, so the sum has its least age after that response.
                    let is_refreshed =
                        mapping.list_model_ids().max() == model_id && Some(oldest_poll) > output.refreshed_at;
                    output.refreshed_at = is_refreshed.then_some(oldest_poll).or(output.refreshed_at);
                    (is_refreshed || value != output.sender.last_value).then_some((value, oldest_poll))
                }
                None => {
                    let flags = mapping.decode_raised_flags(create_decoder(|id| responses.find_unfiltered_model(id)));
                    let terms = Vec::from_iter(terms.iter().zip(flags).map(|(term, flag)| term.or(flag)));
                    mapping.complete_sum(&terms, output.complete_terms.as_deref()).map(|value| (value, now))
                }
            };
            if let Some((value, polled_at)) = reading {
                output.sender.send_reading(Reading { value, polled_at, age_limit });
            }
        }
    }

    /// Fails with the first term that has no value.
    fn check_channels(&self) -> Result<()> {
        let mappings = self.outputs.iter().map(|output| &self.group.channels[output.mapping_index]);
        let terms =
            mappings.flat_map(|mapping| mapping.decode_terms(create_decoder(|id| self.responses.find_model(id))));
        terms.filter_map(Result::err).find(|error| !error.is::<HeartbeatPending>()).map_or(Ok(()), Err)
    }
}

/// Polls `model_ids` on a spare `connection`, until a read fails.
async fn poll_other_models(
    state: &Mutex<PollState>,
    connection: &mut Connection,
    model_ids: &BTreeSet<u16>,
) -> Result<()> {
    let interval = state.lock().group.interval;
    loop {
        connection.start_cycle().await?;
        for &model_id in model_ids {
            let polled_at = Instant::now();
            let model = connection.read_model(model_id).await?;
            state.lock().record_response(model_id, polled_at, Ok(model));
        }
        sleep(interval).await;
    }
}

/// Returns the models whose read timed out, or took so long that other readings became stale.
async fn poll_models(
    state: &Mutex<PollState>,
    connection: &mut Connection,
    model_ids: &BTreeSet<u16>,
) -> BTreeSet<u16> {
    let (group, mut slow_model_ids) = (state.lock().group.clone(), BTreeSet::new());
    let poll_duration_max = group.compute_poll_duration_max(&state.lock().limit_source.get_limits());
    for &model_id in model_ids {
        connection.restore_connection().await;
        let polled_at = Instant::now();
        let overdue_after =
            poll_duration_max.saturating_add(connection.transport.get_response_time()).saturating_mul(2);
        let (mut other_connection, socket) = (connection.clone_unconnected(), connection.transport.get_socket());
        let (has_responded, was_lost) =
            (state.lock().responses.find_model(model_id).is_ok(), connection.has_lost_read(model_id));
        let mut other_ids = model_ids - &[model_id].into();
        other_ids.retain(|&id| !connection.has_lost_read(id));
        let mut opened_at = None;
        // The timeout of a model must not stop the readings of the others.
        let poll_while_overdue = async {
            if !other_ids.is_empty() && (has_responded || was_lost) && overdue_after < group.request_timeout {
                sleep(if was_lost { group.interval } else { overdue_after }).await;
                if !was_lost && state.lock().may_open_second_connection() {
                    opened_at = Some(Instant::now());
                    match timeout(overdue_after, other_connection.start_cycle()).await {
                        Ok(Ok(())) => _ = poll_other_models(state, &mut other_connection, &other_ids).await,
                        Ok(Err(_)) => state.lock().limit_reached_at = opened_at,
                        Err(_) => {}
                    }
                }
                if other_connection.attach_to_socket(&socket).is_ok() {
                    _ = poll_other_models(state, &mut other_connection, &other_ids).await;
                }
            }
            std::future::pending().await
        };
        let response = select_first(connection.read_model(model_id), poll_while_overdue).await;
        if polled_at.elapsed() >= poll_duration_max.saturating_mul(2).min(group.request_timeout) {
            slow_model_ids.insert(model_id);
        }
        let state = &mut *state.lock();
        state.record_response(model_id, polled_at, response);
        if let Some(opened_at) = opened_at {
            state.record_eviction(connection, opened_at);
            state.record_eviction(&other_connection, opened_at);
        }
    }
    slow_model_ids
}

/// Polls `model_ids` on a second connection until none is slow. It fails if the equipment does not keep that connection.
async fn poll_slow_models(
    state: &Mutex<PollState>,
    connection: &mut Connection,
    model_ids: BTreeSet<u16>,
) -> Result<()> {
    let interval = state.lock().group.interval;
    loop {
        {
            let mut opening = std::pin::pin!(connection.open_connection());
            if let Ok(result) = timeout(interval, &mut opening).await {
                result?;
            } else {
                state.lock().delegated_model_ids.clear();
                opening.await?;
                state.lock().delegated_model_ids.clone_from(&model_ids);
            }
        }
        let opened_at = Instant::now();
        while connection.transport.is_connected() && opened_at.elapsed() < SECOND_CONNECTION_LIFETIME {
            connection.clear_backoffs();
            connection.start_cycle().await?;
            if poll_models(state, connection, &model_ids).await.is_empty() {
                return connection.transport.check_connection();
            }
        }
        connection.transport.close_connection();
        sleep(RETRY_INTERVAL + 2 * interval).await;
    }
}

pub struct Poller {
    state: Arc<Mutex<PollState>>,
    model_ids: BTreeSet<u16>,
    slow_model_task: Option<JoinHandle<()>>,
}

impl Poller {
    /// `supplied_indexes` are the channels of this sensor node.
    pub fn new(
        sensor: &mut GatewaySensor,
        group: &Arc<EquipmentGroup>,
        record: &EquipmentRecord,
        supplied_indexes: &BTreeSet<usize>,
        limit_source: &LimitSource,
    ) -> Self {
        let mappings = group.channels.iter().enumerate();
        let mappings = mappings.filter(|(_, mapping)| supplied_indexes.contains(&mapping.channel_index));
        let outputs = mappings.map(|(mapping_index, mapping)| {
            let typical_reading = mapping.is_discrete().then_some(mapping.typical_reading);
            ChannelOutput {
                mapping_index,
                sender: sensor.add_inlet(mapping.channel_index, typical_reading),
                complete_terms: None,
                refreshed_at: None,
            }
        });
        let state = PollState {
            group: group.clone(),
            limit_source: limit_source.clone(),
            filter: ResponseFilter::new(group.clone(), limit_source.clone()),
            responses: Responses {
                models: BTreeMap::new(),
                unfiltered_models: BTreeMap::new(),
                heartbeat: Heartbeat::new(group, record),
            },
            outputs: outputs.collect(),
            delegated_model_ids: BTreeSet::new(),
            limit_reached_at: None,
        };
        let model_ids = group.list_polled_models(|channel_index| supplied_indexes.contains(&channel_index));
        Self { state: Arc::new(Mutex::new(state)), model_ids, slow_model_task: None }
    }

    fn delegate_models(&mut self, model_ids: BTreeSet<u16>, mut connection: Connection) {
        let state = self.state.clone();
        state.lock().delegated_model_ids.clone_from(&model_ids);
        self.slow_model_task = Some(tokio::spawn(async move {
            let opened_at = Instant::now();
            let result = poll_slow_models(&state, &mut connection, model_ids).await;
            state.lock().record_eviction(&connection, opened_at);
            state.lock().delegated_model_ids.clear();
            if result.is_err() {
                sleep(SECOND_CONNECTION_RETRY_INTERVAL).await;
            }
        }));
    }
}

impl Drop for Poller {
    fn drop(&mut self) {
        self.slow_model_task.iter().for_each(JoinHandle::abort);
    }
}

impl Cycle for Poller {
    fn get_interval(&self) -> Duration {
        self.state.lock().group.interval
    }

    /// A point that cannot be read makes only its own channels invalid.
    async fn run_cycle(&mut self, connection: &mut Connection) -> Result<()> {
        let result = connection.start_cycle().await;
        if result.is_ok() {
            self.state.lock().publish_readings(None);
        }
        let model_ids = &self.model_ids - &self.state.lock().delegated_model_ids;
        let slow_model_ids = poll_models(&self.state, connection, &model_ids).await;
        if (1..model_ids.len()).contains(&slow_model_ids.len())
            && self.slow_model_task.as_ref().is_none_or(JoinHandle::is_finished)
            && self.state.lock().may_open_second_connection()
        {
            self.delegate_models(slow_model_ids, connection.clone_unconnected());
        }
        result.and(self.state.lock().check_channels())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_example_group, create_groups, create_model};
    use quorumloop_engine::SensorDevice;
    use quorumloop_inverter::site::channel::{BATTERY_ALARMS, COUNT, FREQUENCY, PHASE_VOLTAGES, SWITCH_STATUS};

    /// No reading expires in a test, and none is repeated.
    const AGE_LIMIT: Duration = Duration::from_secs(1000);

    struct Fixture(GatewaySensor, Poller);

    impl Fixture {
        fn new(group: &Arc<EquipmentGroup>, supplies: impl Fn(usize) -> bool) -> Self {
            let parameters = "[site.parameters]\nreading_age_max_ms = 1e6\nbattery_reading_age_max_ms = 1e6\n";
            let limit_source = LimitSource::new(&create_groups(parameters).0, 0);
            let supplied_indexes = (0..COUNT).filter(|&index| supplies(index)).collect();
            let mut sensor = GatewaySensor::new(AGE_LIMIT);
            let poller = Poller::new(&mut sensor, group, &EquipmentRecord::default(), &supplied_indexes, &limit_source);
            Self(sensor, poller)
        }

        /// The read fails if `changes` is `None`.
        fn record_read(&self, model_id: u16, changes: Option<&[(&str, i128)]>) {
            let model = changes.map(|changes| create_model(model_id, changes));
            self.1.state.lock().record_response(model_id, Instant::now(), model.context("no response"));
        }

        fn read_channels(&mut self) -> [Option<f32>; COUNT] {
            let mut channels = [0.0; COUNT];
            self.0.read_channels(0, &[], &mut channels);
            // A new value of a discrete channel is repeated.
            (0..2).for_each(|_| _ = self.0.read_channels(0, &[], &mut [0.0; COUNT]));
            channels.map(|value| (!value.is_nan()).then_some(value))
        }
    }

    fn create_group() -> Arc<EquipmentGroup> {
        let (_, mut group) = create_example_group();
        group.heartbeat_timeout = None;
        Arc::new(group)
    }

    #[test]
    fn a_failed_model_neither_hides_a_flag_of_another_nor_reads_as_normal() {
        let group = create_group();
        // Beside the emergency stop, a contactor that was never read counts as open.
        for (has_failed_since_start, stopped_status) in [(false, 7.0), (true, 5.0)] {
            for (change, failed_id, expected) in [
                (("701.Alrm", 0), 802, (None, None)),
                (("701.Alrm", 1 << 6), 802, (Some(stopped_status), None)),
                (("701.ConnSt", 0), 802, (Some(2.0), None)),
                (("701.Alrm", 1), 802, (None, Some(1.0))),
                (("701.InvSt", 6), 802, (None, Some(1.0))),
                (("802.Evt1", 0), 701, (None, None)),
                (("802.Evt1", 2), 701, (None, Some(1.0))),
                (("802.State", 1), 701, (Some(1.0), None)),
                (("802.State", 99), 701, (Some(1.0), Some(1.0))),
            ] {
                let (mut fixture, working_id) = (Fixture::new(&group, |_| true), 701 + 802 - failed_id);
                if !has_failed_since_start {
                    [701, 802].into_iter().for_each(|model_id| fixture.record_read(model_id, Some(&[])));
                    assert_eq!(fixture.read_channels()[SWITCH_STATUS], Some(3.0));
                }
                for (changes, expected) in [(&[change][..], expected), (&[], (None, None))] {
                    fixture.record_read(failed_id, None);
                    fixture.record_read(working_id, Some(changes));
                    let channels = fixture.read_channels();
                    assert_eq!((channels[SWITCH_STATUS], channels[BATTERY_ALARMS]), expected, "{change:?}");
                }
            }
        }
    }

    #[test]
    fn a_dead_grid_shows_its_voltage_and_its_alarms_in_the_first_response() {
        let mut fixture = Fixture::new(&create_group(), |_| true);
        [701, 802].into_iter().for_each(|model_id| fixture.record_read(model_id, Some(&[])));
        assert_eq!(fixture.read_channels()[FREQUENCY], Some(60.0));
        for (voltage, alarms, expected) in [
            (400, 0, (None, None)),
            (400, 1 << 6, (None, Some(7.0))),
            (0, 0, (Some(0.0), None)),
            (30, 1 << 6, (Some(30.0), Some(7.0))),
        ] {
            fixture.record_read(701, None);
            fixture.record_read(
                701,
                Some(&[("701.Hz", 0), ("701.ConnSt", 0), ("701.VL1", voltage), ("701.Alrm", alarms)]),
            );
            let channels = fixture.read_channels();
            assert_eq!((channels[PHASE_VOLTAGES.start], channels[SWITCH_STATUS]), expected, "{voltage} V");
        }
    }

    #[test]
    fn an_implausible_channel_of_another_node_discards_a_response_also_after_failed_reads() {
        let mut fixture = Fixture::new(&create_group(), |index| index == SWITCH_STATUS);
        for outage in [Duration::ZERO, Duration::from_millis(1100)] {
            fixture.record_read(802, None);
            std::thread::sleep(outage);
            fixture.record_read(701, Some(&[]));
            fixture.record_read(802, Some(&[("802.V", 65534), ("802.State", 1)]));
            assert_eq!(fixture.read_channels()[SWITCH_STATUS], None);
        }
        fixture.record_read(802, Some(&[("802.State", 1)]));
        assert_eq!(fixture.read_channels()[SWITCH_STATUS], Some(1.0));
    }

    #[test]
    fn an_alarm_beside_an_implausible_reading_reaches_a_step() {
        for (model_id, changes, channel_index, expected) in [
            (802, [("802.V", 65534), ("802.Evt1", 2)], BATTERY_ALARMS, 1.0),
            (802, [("802.V", 65534), ("802.State", 99)], BATTERY_ALARMS, 1.0),
            (802, [("802.State", 77), ("802.Evt1", 2)], BATTERY_ALARMS, 1.0),
            (701, [("701.Hz", 0), ("701.InvSt", 6)], BATTERY_ALARMS, 1.0),
            (701, [("701.Hz", 0), ("701.Alrm", 1 << 6)], SWITCH_STATUS, 7.0),
        ] {
            for has_read_before in [false, true] {
                let mut fixture = Fixture::new(&create_group(), |_| true);
                if has_read_before {
                    [701, 802].into_iter().for_each(|model_id| fixture.record_read(model_id, Some(&[])));
                    fixture.read_channels();
                }
                fixture.record_read(model_id, Some(&changes));
                [model_id, 701, 802].into_iter().for_each(|model_id| fixture.record_read(model_id, Some(&[])));
                // Beside the emergency stop, a switch that was never read counts as open.
                let expected = if channel_index == SWITCH_STATUS && !has_read_before { 5.0 } else { expected };
                assert_eq!(fixture.read_channels()[channel_index], Some(expected), "{changes:?}");
            }
        }
    }

    #[test]
    fn an_alarm_of_a_battery_without_a_heartbeat_reaches_a_step() {
        let mut fixture = Fixture::new(&Arc::new(create_example_group().1), |_| true);
        fixture.record_read(701, Some(&[]));
        for (events, expected) in [(0, None), (2, Some(1.0))] {
            fixture.record_read(802, Some(&[("802.Evt1", events)]));
            assert_eq!(fixture.read_channels()[BATTERY_ALARMS], expected);
        }
    }

    #[test]
    fn a_sum_is_published_at_the_end_of_each_cycle_also_after_a_failed_read() {
        let mut fixture = Fixture::new(&create_group(), |_| true);
        for failed_id in [None, Some(701), None, None, Some(802), None, None] {
            fixture.record_read(701, (failed_id != Some(701)).then_some(&[]));
            assert_eq!(fixture.read_channels()[SWITCH_STATUS], None);
            fixture.record_read(802, (failed_id != Some(802)).then_some(&[]));
            assert_eq!(fixture.read_channels()[SWITCH_STATUS], failed_id.is_none().then_some(3.0));
        }
        fixture.record_read(802, Some(&[]));
        assert_eq!(fixture.read_channels()[SWITCH_STATUS], None);
    }
}
