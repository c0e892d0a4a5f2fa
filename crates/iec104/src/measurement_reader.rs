//! Reads each loop's newest sample on which 2 replicas agree.

use crate::deployment::Deployment;
use crate::point_table::Update;
use quorumloop_history::fetch_agreed_samples;
use quorumloop_wire::Period;
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// From the request that has supplied a sample. It is as long as a replica keeps one.
pub const READING_LIFETIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct MeasurementReader {
    /// By loop index: the period of the last sample that was passed on, and the time of its request.
    last_samples: HashMap<usize, (Period, Instant)>,
}

impl MeasurementReader {
    /// A repeated sample must not renew its lifetime. An earlier one is from replicas that lag, or the timeline has moved back.
    fn accept_sample(&mut self, loop_index: usize, period: Period, requested_at: Instant) -> bool {
        let is_new = self.last_samples.get(&loop_index).is_none_or(|&(last_period, last_requested_at)| {
            period > last_period || period < last_period && requested_at >= last_requested_at + READING_LIFETIME
        });
        self.last_samples.extend(is_new.then_some((loop_index, (period, requested_at))));
        is_new
    }

    pub fn fetch_updates(&mut self, deployment: &Deployment) -> Vec<Update> {
        let (settings, requested_at) = (&deployment.settings, Instant::now());
        let signal_indexes =
            Vec::from_iter((0..settings.signals.len()).filter(|&index| settings.is_measurement(index)));
        let names = Vec::from_iter(signal_indexes.iter().map(|&index| settings.signals[index].name.clone()));
        let loops = Vec::from_iter(deployment.list_loops().map(|(_, loop_id)| loop_id));
        let (samples, mut updates) = (fetch_agreed_samples(&deployment.configuration, &loops, &names), Vec::new());
        for ((loop_index, _), sample) in deployment.list_loops().zip(samples) {
            let Some(sample) = sample.filter(|it| self.accept_sample(loop_index, it.period, requested_at)) else {
                continue;
            };
            updates.extend(signal_indexes.iter().zip(&sample.values).map(|(&signal_index, &value)| Update {
                point_index: settings.get_point_index(loop_index, signal_index),
                value,
                time: sample.time,
                is_time_valid: sample.is_utc,
                expires_at: requested_at + READING_LIFETIME,
            }));
        }
        updates
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_or_earlier_sample_does_not_count_as_new() {
        let (mut reader, started_at) = (MeasurementReader::default(), Instant::now());
        for (time_s, period, expected) in [(0, 50, true), (1, 40, false), (2, 60, true), (9, 60, false), (9, 10, true)]
        {
            let requested_at = started_at + Duration::from_secs(time_s);
            assert_eq!(reader.accept_sample(0, period, requested_at), expected, "time_s={time_s}, period={period}");
        }
    }
}
