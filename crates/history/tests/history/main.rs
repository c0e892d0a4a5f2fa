//! Four replicas' histories on disk, from the samples to the export, without a network.

mod repair;
mod retention;

use anyhow::{Result, bail};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::{DeploymentParameters, create_deployment};
use quorumloop_configuration::keys::{get_key_path, read_secret_key};
use quorumloop_controller::Registry;
use quorumloop_engine::{Node, SampleBuffer, SampleHeader, is_sample_period};
use quorumloop_history::*;
use quorumloop_wire::{LoopId, NodeId, Period, Time};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const SECOND: Time = 1_000_000_000;
const PERIOD_NS: Time = 2_000_000;
/// 2027-01-15T08:00:00Z.
const START: Time = 1_800_000_000 * SECOND;
const UNLIMITED: Limits =
    Limits { budget: 1 << 40, hour_count: 721, available_size: 1 << 40, preferred_reserve: 0, required_reserve: 0 };

struct Replica {
    collector: Collector,
    store: Store,
    directory: PathBuf,
}

struct Site {
    configuration: Configuration,
    loops: Range<LoopId>,
    replicas: Vec<Replica>,
    limits: Limits,
    utc_offset: Option<Time>,
    _directory: tempfile::TempDir,
}

/// Of every column.
fn compute_value(loop_id: LoopId, period: Period) -> f32 {
    (period % 500 + 1000 * Period::from(loop_id)) as f32
}

impl Site {
    fn new(loop_count: LoopId) -> Self {
        let (directory, mut registry) = (tempfile::tempdir().unwrap(), Registry::default());
        quorumloop_inverter::register_controllers(&mut registry);
        let parameters = DeploymentParameters {
            controller: "inverter".into(),
            controller_parameters: Default::default(),
            period_us: 2000.0,
            delay_bound_us: 200.0,
            loop_count: loop_count as usize,
            replicas: vec!["127.0.0.1".into(); 4],
            sites: vec![["127.0.0.1".into(), "127.0.0.1".into()]],
        };
        let create_replica = |index: usize| {
            let directory = directory.path().join(index.to_string());
            Replica { collector: Collector::default(), store: Store::new(directory.clone()), directory }
        };
        Self {
            configuration: create_deployment(directory.path(), &parameters, &registry).unwrap(),
            loops: 0..loop_count,
            replicas: (0..4).map(create_replica).collect(),
            limits: UNLIMITED,
            utc_offset: Some(0),
            _directory: directory,
        }
    }

    /// `settings` replace the table `telemetry`.
    fn set_telemetry(&mut self, settings: &str) {
        let text = self.configuration.text.split("\n[telemetry]").next().unwrap();
        self.configuration = self.configuration.parse_revision(&format!("{text}\n[telemetry]\n{settings}\n")).unwrap();
    }

    /// Gives each sample of `interval_s` twice to the `replicas`, as a standby copy does, and saves each complete batch.
    fn run_replicas(&mut self, replicas: Range<usize>, interval_s: Range<i64>) -> Result<()> {
        let format = Format::new(&self.configuration);
        let [first_period, end_period] = [interval_s.start, interval_s.end].map(|it| (START + it * SECOND) / PERIOD_NS);
        for replica in &mut self.replicas[replicas] {
            for period in (first_period..end_period).filter(|&it| is_sample_period(it, PERIOD_NS, format.plan.rate_hz))
            {
                let has_all_columns = is_sample_period(period, PERIOD_NS, 1);
                for loop_id in self.loops.clone().chain(self.loops.clone()) {
                    let values = vec![compute_value(loop_id, period); format.plan.get_columns(has_all_columns).len()];
                    let header = SampleHeader {
                        loop_id,
                        period,
                        utc_offset: self.utc_offset,
                        has_all_columns,
                        ..Default::default()
                    };
                    replica.collector.add_sample(&format, header, &values, period * PERIOD_NS);
                }
                replica.save_batches(period * PERIOD_NS, self.limits)?;
            }
            replica.save_batches(Time::MAX, self.limits)?;
        }
        Ok(())
    }

    fn answer_request(&self, node_id: NodeId, request: &SamplesRequest) -> Result<SamplesResponse> {
        let (replica, mut query) =
            (&self.replicas[usize::from(node_id)], Query::new(request, self.configuration.cluster.id)?);
        replica.collector.list_batches().for_each(|batch| query.add_batch(batch));
        query.add_segments(&replica.directory).map(|()| query.create_response())
    }

    fn create_export(&self, rate_hz: u32, interval_s: Range<i64>) -> Export {
        let create_loop = |loop_id| ExportedLoop { loop_id, name: format!("a/{loop_id}"), replicas: vec![0, 1, 2, 3] };
        Export {
            loops: self.loops.clone().map(create_loop).collect(),
            columns: vec![OutputColumn { name: "frequency".into(), is_measured: true }],
            rate: Rate { rate_hz, interval_s: 1 },
            interval: START + interval_s.start * SECOND..START + interval_s.end * SECOND,
            format: OutputFormat::Csv,
            period_ns: PERIOD_NS,
        }
    }

    fn export_rows(&self, rate_hz: u32, interval_s: Range<i64>) -> Vec<String> {
        run_export(&self.create_export(rate_hz, interval_s), &|id, request| self.answer_request(id, request)).0
    }

    fn list_files(&self, replica: usize, extension: &str) -> Vec<PathBuf> {
        let paths = self.replicas[replica].directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let mut paths = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == extension)));
        paths.sort();
        paths
    }
}

impl Replica {
    fn save_batches(&mut self, now: Time, limits: Limits) -> Result<()> {
        self.collector.close_batches(now);
        while let Some(batch) = self.collector.unsaved_batches.front() {
            self.store.write_batch(batch, limits)?;
            self.collector.unsaved_batches.pop_front();
        }
        Ok(())
    }
}

type AnswerRequest<'a> = dyn Fn(NodeId, &SamplesRequest) -> Result<SamplesResponse> + Sync + 'a;

fn send_to_each(answer_request: &AnswerRequest) -> impl Fn(&[NodeId], &SamplesRequest) -> Vec<Result<SamplesResponse>> {
    move |node_ids, request| node_ids.iter().map(|&id| answer_request(id, request)).collect()
}

/// Returns the rows without the header and the date.
fn run_export(export: &Export, send_request: &AnswerRequest) -> (Vec<String>, ExportSummary) {
    let mut bytes = Vec::new();
    let (summary, result) = export.write_rows(&send_to_each(send_request), &mut bytes, drop);
    result.unwrap();
    (String::from_utf8(bytes).unwrap().lines().skip(1).map(|line| line[11..].into()).collect(), summary)
}

fn list_gaps(rows: &[String]) -> Vec<&str> {
    rows.iter().filter(|row| row.ends_with(",,gap")).map(|row| &row[..12]).collect()
}

#[test]
fn each_rate_exports_the_values_of_its_periods_in_the_order_of_time() {
    let mut site = Site::new(2);
    site.run_replicas(0..4, 3590..3615).unwrap();
    for rate_hz in [1, 20, 60] {
        let rows = site.export_rows(rate_hz, 3595..3612);
        assert_eq!(rows.len(), 2 * 17 * rate_hz as usize);
        for (index, row) in rows.iter().enumerate() {
            let period = (3_595_000 + (index / 2 * 1000).div_ceil(rate_hz as usize) as Period + 1) / 2;
            let (time_ms, loop_id) = (2 * period, index as LoopId % 2);
            let time = format!(
                "{:02}:{:02}:{:06.3}",
                8 + time_ms / 3_600_000,
                time_ms / 60_000 % 60,
                (time_ms % 60_000) as f64 / 1e3
            );
            assert_eq!(*row, format!("{time}Z,a/{loop_id},{:?},ok", compute_value(loop_id, period)));
        }
    }
    let export = Export { rate: Rate { rate_hz: 1, interval_s: 10 }, ..site.create_export(1, 3591..3625) };
    let rows = run_export(&export, &|id, request| site.answer_request(id, request)).0;
    assert_eq!(
        Vec::from_iter(rows.iter().step_by(2).map(|row| &row[3..])),
        ["00:00.000Z,a/0,0.0,ok", "00:10.000Z,a/0,0.0,ok", "00:20.000Z,a/0,,gap"]
    );
}

#[test]
fn a_gap_is_one_row_and_a_sample_of_one_replica_is_none() {
    let mut site = Site::new(1);
    for (replicas, interval_s) in [(0..2, 5..7), (0..1, 7..9), (2..4, 9..10), (1..4, 86_400..86_401)] {
        site.run_replicas(replicas, interval_s).unwrap();
    }
    let request_count = AtomicUsize::new(0);
    let count_request = |id, request: &_| (request_count.fetch_add(1, Relaxed), site.answer_request(id, request)).1;
    let (rows, summary) = run_export(&site.create_export(60, 0..30 * 86_400), &count_request);
    assert_eq!(list_gaps(&rows), ["08:00:00.000", "08:00:07.000", "08:00:10.000", "08:00:01.000"]);
    assert_eq!((summary.sample_count, summary.gap_count), (4 * 60, 4));
    assert!(request_count.into_inner() <= 24, "empty time must take no requests");
}

#[test]
fn one_faulty_replica_neither_changes_nor_hides_nor_adds_a_sample() {
    let mut site = Site::new(2);
    // A correct replica lacks some samples too, from a restart.
    for (replicas, interval_s) in [(0..4, 0..10), (0..3, 10..20), (0..4, 9000..9005)] {
        site.run_replicas(replicas, interval_s).unwrap();
    }
    let (export, expected) = (site.create_export(60, 0..9010), site.export_rows(60, 0..9010));
    let create_series = |request: &SamplesRequest, row_count: i64, repetition_count: i64| {
        let mut series = Series::new(1);
        for index in (0..repetition_count).flat_map(|_| 0..row_count) {
            let time = request.slots.start * SLOT_DURATION + index * SECOND;
            series.push_row(Stamp { time, utc_offset: Some(0), period_ns: PERIOD_NS }, [-1.0].into_iter());
        }
        vec![EncodedSeries(series.encode_bytes()); 2]
    };
    for lie in 0..7 {
        let send_request = |id, request: &SamplesRequest| {
            let response = site.answer_request(id, request)?;
            Ok(match lie {
                _ if id != 0 => response,
                0 => SamplesResponse { series: create_series(request, 0, 0), next_slot: i64::MAX },
                1 => SamplesResponse { series: create_series(request, 30, 1), next_slot: i64::MIN },
                2 => SamplesResponse { series: create_series(request, 30, 2), ..response },
                3 => SamplesResponse { series: create_series(request, 1 << 20, 1), ..response },
                4 => SamplesResponse { series: vec![EncodedSeries(vec![7; 40]); 2], ..response },
                5 => SamplesResponse { series: Vec::new(), ..response },
                _ => bail!("timed out"),
            })
        };
        let (rows, summary) = run_export(&export, &send_request);
        assert!(rows == expected, "lie {lie}");
        assert_eq!((summary.failures.len(), summary.has_uncertain_gaps), (usize::from(lie >= 3), false), "lie {lie}");
    }
    assert_eq!(expected.len(), 2 * (25 * 60 + 2));
}

#[test]
fn two_answers_leave_the_gaps_uncertain_and_one_is_an_error() {
    let mut site = Site::new(1);
    site.run_replicas(0..4, 0..2).unwrap();
    let (site, export) = (&site, site.create_export(1, 0..2));
    let answer_below =
        |end| move |id, request: &_| if id < end { site.answer_request(id, request) } else { bail!("refused") };
    let (rows, summary) = run_export(&export, &answer_below(2));
    assert!(rows.len() == 2 && summary.has_uncertain_gaps);
    let mut bytes = Vec::new();
    let error = export.write_rows(&send_to_each(&answer_below(1)), &mut bytes, drop).1.unwrap_err();
    assert_eq!((&*error.to_string(), bytes.len()), ("1 replicas of a/0 answer, expected at least 2", 0));
}

#[test]
fn rows_are_in_utc_or_marked_and_a_small_change_of_the_offset_is_no_gap() {
    let mut site = Site::new(1);
    for (utc_offset, interval_s) in [(None, 0..2), (Some(7_000_000), 2..4), (Some(3600 * SECOND), 4..5)] {
        site.utc_offset = utc_offset;
        site.run_replicas(0..4, interval_s).unwrap();
    }
    let expected = [
        "08:00:00.000Z,a/0,0.0,time_unknown",
        "08:00:01.000Z,a/0,0.0,time_unknown",
        "08:00:02.007Z,a/0,0.0,ok",
        "08:00:03.007Z,a/0,0.0,ok",
        "08:00:04.007Z,a/0,,gap",
        "09:00:04.000Z,a/0,0.0,ok",
    ];
    assert_eq!(site.export_rows(1, 0..3605), expected);
}

#[test]
fn a_torn_or_damaged_file_gives_no_false_sample_and_costs_no_earlier_or_later_file() {
    let mut site = Site::new(2);
    site.run_replicas(0..1, 0..30).unwrap();
    let (path, request) = (site.list_files(0, "slow").remove(0), site.create_export(1, 0..40));
    let bytes = std::fs::read(&path).unwrap();
    // A new process never appends to that file.
    site.replicas[0].store = Store::new(site.replicas[0].directory.clone());
    site.run_replicas(0..1, 30..40).unwrap();
    assert_eq!(std::fs::read(&path).unwrap(), bytes);
    let export_rows = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        let rows = run_export(&request, &|_, request| site.answer_request(0, request)).0;
        Vec::from_iter(rows.into_iter().filter(|row| !row.ends_with("gap")))
    };
    let (intact, mut previous_count) = (export_rows(&bytes), 20);
    assert_eq!(intact.len(), 80);
    for index in (0..bytes.len()).step_by(11) {
        let (mut zeroed, mut flipped) = (bytes.clone(), bytes.clone());
        zeroed[index..].fill(0);
        flipped[index] ^= 1 << (index % 8);
        let counts = [&bytes[..index], &zeroed, &flipped].map(|bytes| {
            let rows = export_rows(bytes);
            assert!(rows.iter().all(|row| intact.contains(row)) && rows.ends_with(&intact[60..]), "byte {index}");
            rows.len()
        });
        assert!(
            counts.iter().all(|&count| count >= counts[0]) && counts[0] >= previous_count,
            "byte {index}: {counts:?}"
        );
        previous_count = counts[0];
    }
    assert_eq!(previous_count, 70);
}

#[test]
fn the_files_of_version_1_stay_readable_and_those_of_another_cluster_are_ignored() {
    let mut site = Site::new(2);
    site.replicas
        .iter_mut()
        .for_each(|it| it.directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/version-1").into());
    assert_eq!(site.export_rows(60, 9..11).len(), 2);
    std::sync::Arc::make_mut(&mut site.configuration.cluster).id = [1; _];
    assert_eq!(site.export_rows(1, 9..11)[3], "08:00:10.000Z,a/1,1000.0,ok");
    assert_eq!(site.export_rows(60, 9..11)[239], "08:00:10.984Z,a/1,1492.0,ok");
}

#[test]
fn a_loop_or_a_channel_that_is_added_later_has_no_earlier_values() {
    let mut site = Site::new(3);
    site.loops = 0..2;
    site.run_replicas(0..4, 0..1).unwrap();
    site.set_telemetry("rate_hz = 2\nfast_channels = ['hydrogen', 'frequency']");
    site.loops = 1..3;
    site.run_replicas(0..4, 1..2).unwrap();
    let mut export = site.create_export(2, 0..2);
    export.columns.push(OutputColumn { name: "hydrogen".into(), is_measured: true });
    let rows = run_export(&export, &|id, request| site.answer_request(id, request)).0;
    let expected = [
        "0.000Z,a/1,1000.0,,partial",
        "0.000Z,a/2,,,gap",
        "0.500Z,a/1,1250.0,,partial",
        "1.000Z,a/1,1000.0,1000.0,ok",
        "1.000Z,a/2,2000.0,2000.0,ok",
    ];
    assert_eq!(Vec::from_iter(rows[..5].iter().map(|row| &row[7..])), expected);
}

#[test]
fn three_answers_leave_a_gap_uncertain_if_one_replica_has_its_samples() {
    let mut site = Site::new(1);
    for (replicas, interval_s) in [(0..4, 0..2), (2..4, 2..4), (2..4, 50_000..50_001)] {
        site.run_replicas(replicas, interval_s).unwrap();
    }
    let answer_below_3 = |id, request: &_| if id < 3 { site.answer_request(id, request) } else { bail!("refused") };
    let is_uncertain =
        |interval_s| run_export(&site.create_export(1, interval_s), &answer_below_3).1.has_uncertain_gaps;
    assert_eq!([0..2, 0..3, 10..40_000, 10..90_000].map(is_uncertain), [false, true, false, true]);
}

#[test]
fn replicas_with_different_channels_confirm_the_cells_that_two_of_them_have() {
    let mut site = Site::new(1);
    for (replicas, channels) in [(0..1, "'frequency'"), (1..2, "'hydrogen'"), (2..4, "'frequency', 'hydrogen'")] {
        site.set_telemetry(&format!("rate_hz = 2\nfast_channels = [{channels}]"));
        site.run_replicas(replicas, 0..1).unwrap();
    }
    let mut export = site.create_export(2, 0..1);
    export.columns.push(OutputColumn { name: "hydrogen".into(), is_measured: true });
    for silent_id in [3, 4] {
        let answer_request =
            |id, request: &_| if id != silent_id { site.answer_request(id, request) } else { bail!("refused") };
        assert_eq!(
            run_export(&export, &answer_request).0,
            ["08:00:00.000Z,a/0,0.0,0.0,ok", "08:00:00.500Z,a/0,250.0,250.0,ok"]
        );
    }
}

#[test]
fn a_negative_offset_makes_no_gap_before_the_first_row_of_a_long_interval() {
    let mut site = Site::new(1);
    site.utc_offset = Some(-300_000_000);
    site.run_replicas(0..2, 0..41).unwrap();
    // So many loops make a window one slot.
    site.loops = 0..1000;
    let export = Export { rate: Rate { rate_hz: 1, interval_s: 40 }, ..site.create_export(1, 0..40) };
    let rows = run_export(&export, &|id, request| site.answer_request(id, request)).0;
    assert_eq!(Vec::from_iter(rows.iter().filter(|row| row.contains("a/0,"))), ["08:00:39.700Z,a/0,0.0,ok"]);
}

#[test]
fn the_rates_and_channels_of_former_settings_are_found_in_their_time() {
    let mut site = Site::new(1);
    for (settings, interval_s) in [("rate_hz = 20\nfast_channels = ['hydrogen']", 0..2), ("rate_hz = 10", 2..4)] {
        site.set_telemetry(settings);
        site.run_replicas(0..2, interval_s).unwrap();
    }
    let has_rows = |(rate_hz, name, interval_s): (_, &str, _)| {
        let columns = vec![OutputColumn { name: name.into(), is_measured: true }];
        let export = Export { columns, ..site.create_export(rate_hz, interval_s) };
        export.has_initial_rows(&send_to_each(&|id, request| site.answer_request(id, request)), true)
    };
    let cases = [(20, "hydrogen", 0..4), (60, "hydrogen", 0..4), (10, "hydrogen", 2..4), (20, "frequency", 0..4)];
    assert_eq!(cases.map(has_rows), [true, false, false, false]);
}

#[test]
fn the_memory_of_a_replica_without_a_disk_does_not_grow_with_the_time_or_with_removed_loops() {
    let format = Format::new(&Site::new(1).configuration);
    let measure_peak = |duration_s: i64| {
        let run_replica = || {
            let mut collector = Collector::default();
            let periods = START / PERIOD_NS..(START + duration_s * SECOND) / PERIOD_NS;
            for period in periods.filter(|&period| is_sample_period(period, PERIOD_NS, 60)) {
                let (has_all_columns, loop_id) = (is_sample_period(period, PERIOD_NS, 1), (period / 5000) as LoopId);
                let values = vec![1.0; format.plan.get_columns(has_all_columns).len()];
                let header = SampleHeader { loop_id, period, utc_offset: None, has_all_columns, ..Default::default() };
                collector.add_sample(&format, header, &values, period * PERIOD_NS);
                collector.close_batches(period * PERIOD_NS);
            }
        };
        allocation_counter::measure(run_replica).bytes_max
    };
    assert_eq!(measure_peak(200), measure_peak(20_000));
}

#[test]
fn a_worker_fills_every_queue_without_allocating_and_then_counts_its_samples_as_lost() {
    let site = Site::new(1);
    let (cluster, replica) = (&site.configuration.cluster, site.configuration.get_node_by_name("replica0").unwrap());
    let key = read_secret_key(&get_key_path(&site.configuration.get_directory(), &replica.name)).unwrap();
    let (queues, timing) =
        (Node::new(cluster.clone(), replica.id, &key, 2, 0).unwrap().samples, cluster.settings.timing);
    let (plan, mut spare, mut state) =
        (Format::new(&site.configuration).plan, SampleBuffer::default(), vec![0; cluster.settings.state_size]);
    cluster.program.write_initial_state(0, &mut state);
    assert!(!queues.is_due(0, timing));
    queues.take_samples(&mut spare, (&plan, 1, 4.0), |_| ());
    let allocations = allocation_counter::measure(|| {
        for period in (0..5000).filter(|&period| queues.is_due(period, timing)) {
            queues.record_sample((&cluster.program, timing), (0, 0, period), &state, &[0.0; 4]);
        }
    });
    let mut sample_count = 0;
    queues.take_samples(&mut spare, (&plan, 1, 4.0), |buffer| sample_count += buffer.list_samples().count() as u64);
    assert_eq!((allocations.count_total, sample_count + queues.count_lost_samples()), (0, 600));
    assert!((240..250).contains(&sample_count), "{sample_count}");
}

#[test]
fn a_request_beyond_the_limits_is_refused() {
    let (site, request) = (
        Site::new(1),
        SamplesRequest {
            loops: vec![0],
            column_names: vec!["a".into()],
            rate_hz: 60,
            slots: 0..1,
            has_all_rates: false,
        },
    );
    assert!(site.answer_request(0, &request).is_ok());
    for request in [
        SamplesRequest { slots: i64::MIN..i64::MAX, ..request.clone() },
        SamplesRequest { slots: Range { start: 1, end: 0 }, ..request.clone() },
        SamplesRequest { rate_hz: 0, ..request.clone() },
        SamplesRequest { loops: vec![1, 1], ..request.clone() },
        SamplesRequest { loops: (0..200).collect(), ..request.clone() },
        SamplesRequest { column_names: vec![String::new(); 513], ..request.clone() },
    ] {
        assert!(site.answer_request(0, &request).is_err(), "{:?}", request.slots);
    }
}
