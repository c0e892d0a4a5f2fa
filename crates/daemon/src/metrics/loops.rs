//! A replica's metrics about what its loops measure, and about its history.

use super::Exposition;
use quorumloop_client::report::NodeReport;
use quorumloop_controller::{Channel, Indicator};

/// Of the family `reading`. The inverter has all its channels up to 227 loops, and the columns of `status` up to 5,000.
const READING_SERIES_COUNT_MAX: usize = 10_000;

impl Exposition<'_> {
    /// A channel has a series for all loops or for none. The controller's indicators come first.
    pub(super) fn add_loop_metrics(&mut self, report: &NodeReport) {
        let cluster = &self.configuration.cluster;
        let (channels, indicators) = (&cluster.program.get_description().channels, cluster.program.get_indicators());
        let mut indexes = Vec::from_iter(0..channels.len());
        indexes.sort_by_key(|&index| match indicators.iter().find(|it| it.find_channel_index() == Some(index)) {
            Some(Indicator::FastChannel { .. }) => 1,
            Some(_) => 0,
            None => 2,
        });
        indexes.truncate(READING_SERIES_COUNT_MAX / cluster.count_loops_of(self.node.id).max(1));
        let (mut readings, mut states, mut delays) = (Vec::new(), Vec::new(), Vec::new());
        // A sample outlasts the removal of its loop.
        for (&loop_id, values) in report.readings.iter().filter(|(id, _)| cluster.get_sites().find_name(**id).is_some())
        {
            for &index in indexes.iter().filter(|&&index| values[index].is_finite()) {
                let Channel { name, unit, .. } = &channels[index];
                readings
                    .push((self.add_loop_labels(loop_id, [("channel", name), ("unit", unit)]), values[index].into()));
            }
            if let Some(sample) = report.samples.get(&loop_id).and_then(|samples| samples.last()) {
                states.push((self.add_loop_labels(loop_id, [("state", &sample.state)]), 1.0));
                delays.extend(sample.reconnection_s.map(|time_s| (self.add_loop_labels(loop_id, []), time_s.into())));
            }
        }
        self.families.add_family(
            "reading",
            "The channel's agreed reading, unless it is stale. Take the replicas' median.",
            readings,
        );
        let help = "Channels that `reading` leaves out, because of the number of loops.";
        self.families.add_value("omitted_channels", help, (channels.len() - indexes.len()) as f64);
        self.families.add_family("loop_state", "1 for the loop's present state.", states);
        self.families.add_family(
            "reconnection_seconds",
            "What remains of the delay that ends the loop's trip.",
            delays,
        );
    }

    pub(super) fn add_history_metrics(&mut self, report: &NodeReport) {
        let usages = report.history.iter().map(|(tier, usage)| (vec![("tier", tier.clone())], usage));
        let sizes = usages.clone().map(|(labels, usage)| (labels, usage.size as f64));
        self.families.add_family("history_bytes", "The size of the history on the disk.", sizes);
        let durations = usages.map(|(labels, usage)| (labels, usage.hour_count as f64 * 3600.0));
        self.families.add_family("history_seconds", "The duration of the hours that the history has.", durations);
        let help = "Samples that the workers could not pass on.";
        self.families.add_value("lost_samples_total", help, report.counters.lost_sample_count as f64);
    }
}
