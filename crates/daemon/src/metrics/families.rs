//! Collects metric families from a snapshot, and encodes them with the `prometheus` crate.

use prometheus::TextEncoder;
use prometheus::proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType};

/// Names and values, in the order of the output. A value may hold any text.
pub type Labels = Vec<(&'static str, String)>;

pub struct Families {
    /// These precede the labels of every sample.
    common_labels: Labels,
    families: Vec<MetricFamily>,
}

impl Families {
    pub fn new(common_labels: Labels) -> Self {
        Self { common_labels, families: Vec::new() }
    }

    /// Adds a counter if `name` ends with `_total`, and otherwise a gauge.
    pub fn add_family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (Labels, f64)>) {
        let kind = if name.ends_with("_total") { MetricType::COUNTER } else { MetricType::GAUGE };
        let convert_sample = |(labels, value)| {
            let (mut metric, mut counter, mut gauge) =
                (self.create_metric(labels), Counter::default(), Gauge::default());
            if kind == MetricType::COUNTER {
                counter.set_value(value);
                metric.set_counter(counter);
            } else {
                gauge.set_value(value);
                metric.set_gauge(gauge);
            }
            metric
        };
        let metrics = samples.into_iter().map(convert_sample).collect();
        self.push_family(name, help, kind, metrics);
    }

    pub fn add_value(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.add_family(name, help, [(Labels::new(), value.into())]);
    }

    /// Each of `buckets` is an upper bound, and the number of values between the previous bound and that one.
    pub fn add_histogram(&mut self, name: &str, help: &str, buckets: impl Iterator<Item = (f64, u64)>, sum: f64) {
        let (mut metric, mut histogram, mut total_count) = (self.create_metric(Labels::new()), Histogram::default(), 0);
        let convert_bucket = |(upper_bound, count)| {
            let mut bucket = Bucket::default();
            total_count += count;
            bucket.set_upper_bound(upper_bound);
            bucket.set_cumulative_count(total_count);
            bucket
        };
        histogram.set_bucket(buckets.map(convert_bucket).collect());
        histogram.set_sample_count(total_count);
        histogram.set_sample_sum(sum);
        metric.set_histogram(histogram);
        self.push_family(name, help, MetricType::HISTOGRAM, vec![metric]);
    }

    /// Returns the text format.
    pub fn encode_text(&self) -> String {
        let encode_family = |family: &MetricFamily| {
            // The encoder refuses a family without samples. Its type is still listed, so that it can be discovered.
            TextEncoder::new().encode_to_string(std::slice::from_ref(family)).unwrap_or_else(|_| {
                let (name, kind) = (family.name(), format!("{:?}", family.get_field_type()).to_lowercase());
                format!("# HELP {name} {}\n# TYPE {name} {kind}\n", family.help())
            })
        };
        self.families.iter().map(encode_family).collect()
    }

    fn create_metric(&self, labels: Labels) -> Metric {
        let convert_label = |(name, value): (&str, String)| {
            let mut pair = LabelPair::default();
            pair.set_name(name.into());
            pair.set_value(value);
            pair
        };
        Metric::from_label(self.common_labels.iter().cloned().chain(labels).map(convert_label).collect())
    }

    fn push_family(&mut self, name: &str, help: &str, kind: MetricType, metrics: Vec<Metric>) {
        let mut family = MetricFamily::default();
        family.set_name(format!("quorumloop_{name}"));
        family.set_help(help.into());
        family.set_field_type(kind);
        family.set_metric(metrics);
        self.families.push(family);
    }
}
