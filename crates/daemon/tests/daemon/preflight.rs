use quorumloop_daemon::preflight::{
    HostMeasurements, LinkMeasurements, Outcome, ProbeSample, evaluate_host, evaluate_link,
};
use quorumloop_engine::Timing;
use quorumloop_node::Polling;

const TIMING: Timing = Timing::new(2_000_000, 200_000);

fn create_host() -> HostMeasurements {
    HostMeasurements {
        core_count: 4,
        worker_count: 2,
        polling: Polling::Busy,
        loop_count: 200,
        shard_count: 4,
        sharing_node_count: 1,
        longest_step_time: 1000,
        signing_time: 10_000,
        stalls: Vec::new(),
        socket_buffer_size: None,
    }
}

#[test]
fn a_slow_processor_shared_cores_and_many_shards_each_overload_a_host() {
    let timing = Timing { sensor_delay_ns: 300_000, ..TIMING };
    for (host, outcome) in [
        (create_host(), Outcome::Pass),
        (HostMeasurements { signing_time: 18_000, ..create_host() }, Outcome::Pass),
        (HostMeasurements { sharing_node_count: 4, ..create_host() }, Outcome::Pass),
        (HostMeasurements { signing_time: 18_000, sharing_node_count: 4, ..create_host() }, Outcome::Fail),
        (HostMeasurements { signing_time: 36_000, ..create_host() }, Outcome::Fail),
        (HostMeasurements { core_count: 2, sharing_node_count: 4, ..create_host() }, Outcome::Fail),
        // One such step fits in the period, but those of all loops of a worker do not.
        (HostMeasurements { longest_step_time: 100_000, ..create_host() }, Outcome::Fail),
        (HostMeasurements { shard_count: 200, ..create_host() }, Outcome::Fail),
    ] {
        let finding = &evaluate_host(timing, host)[0];
        assert_eq!(finding.outcome, outcome, "{finding:?}");
    }
}

#[test]
fn a_link_is_judged_by_its_round_trip_clock_offset_and_loss() {
    for (round_trip, clock_offset, answer_count, outcome, advice) in [
        (200_000, -90_000, 100, Outcome::Pass, ""),
        (200_000, -110_000, 100, Outcome::Fail, "synchronize the clocks"),
        (1_490_000, 0, 100, Outcome::Fail, "delay_bound_us to at least 750 and period_us to at least 6000"),
        (200_000, 0, 98, Outcome::Warn, "loss"),
        (200_000, 0, 97, Outcome::Fail, "loss"),
        (0, 0, 0, Outcome::Fail, "MTU"),
    ] {
        let link = LinkMeasurements {
            probe_count: 100,
            longest_gap: 0,
            samples: vec![ProbeSample { round_trip, clock_offset }; answer_count],
        };
        let finding = evaluate_link(TIMING, "replica1", &link);
        assert!(finding.outcome == outcome && finding.advice.contains(advice), "{finding:?}");
    }
}

#[test]
fn a_host_is_judged_by_its_cores_stalls_and_buffers() {
    let judge = |loop_count, stall_count, socket_buffer_size| {
        let stalls = [vec![5_000_000; stall_count], vec![0; 5000]].concat();
        let host =
            HostMeasurements { loop_count, longest_step_time: 2000, stalls, socket_buffer_size, ..create_host() };
        evaluate_host(TIMING, host).into_iter().map(|finding| finding.outcome).collect::<Vec<_>>()
    };
    assert_eq!(judge(200, 0, Some(1 << 20)), [Outcome::Pass; 3]);
    assert_eq!(judge(200, 1, Some(212_992)), [Outcome::Pass, Outcome::Warn, Outcome::Warn]);
    assert_eq!(judge(2000, 50, Some(1 << 20)), [Outcome::Fail, Outcome::Fail, Outcome::Pass]);
}

#[test]
fn more_polling_workers_than_cores_fail() {
    let judge = |polling| {
        let host = HostMeasurements {
            core_count: 2,
            worker_count: 3,
            polling,
            loop_count: 1,
            longest_step_time: 0,
            ..create_host()
        };
        evaluate_host(TIMING, host)[0].outcome
    };
    assert_eq!([Polling::Busy, Polling::Sleep].map(judge), [Outcome::Fail, Outcome::Pass]);
}

#[test]
fn an_outage_longer_than_a_period_fails_a_link_with_few_lost_probes() {
    let evaluate_gap = |longest_gap| {
        let samples = vec![ProbeSample { round_trip: 1000, clock_offset: 0 }; 9996];
        evaluate_link(TIMING, "replica1", &LinkMeasurements { probe_count: 10_000, samples, longest_gap }).outcome
    };
    assert_eq!([TIMING.period_ns, TIMING.period_ns + 1].map(evaluate_gap), [Outcome::Pass, Outcome::Fail]);
}
