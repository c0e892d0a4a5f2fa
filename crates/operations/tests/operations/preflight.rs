use quorumloop_engine::Timing;
use quorumloop_node::Polling;
use quorumloop_operations::preflight::{
    HostMeasurements, LinkMeasurements, Outcome, ProbeSample, evaluate_host, evaluate_link,
};

const TIMING: Timing = Timing::new(2_000_000, 200_000);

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
        let (core_count, worker_count, polling, step_time) = (4, 2, Polling::Busy, 2000);
        let host =
            HostMeasurements { core_count, worker_count, polling, loop_count, step_time, stalls, socket_buffer_size };
        evaluate_host(TIMING, host).into_iter().map(|finding| finding.outcome).collect::<Vec<_>>()
    };
    assert_eq!(judge(200, 0, Some(1 << 20)), [Outcome::Pass; 3]);
    assert_eq!(judge(200, 1, Some(212_992)), [Outcome::Pass, Outcome::Warn, Outcome::Warn]);
    assert_eq!(judge(2000, 50, Some(1 << 20)), [Outcome::Fail, Outcome::Fail, Outcome::Pass]);
}

#[test]
fn more_polling_workers_than_cores_fail() {
    let judge = |polling| {
        let (core_count, worker_count, loop_count, step_time, socket_buffer_size) = (2, 3, 1, 0, None);
        let stalls = Vec::new();
        let host =
            HostMeasurements { core_count, worker_count, polling, loop_count, step_time, stalls, socket_buffer_size };
        evaluate_host(TIMING, host)[0].outcome
    };
    assert_eq!([Polling::Busy, Polling::Sleep].map(judge), [Outcome::Fail, Outcome::Pass]);
}
