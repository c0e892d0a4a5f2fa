//! A replica signs its outputs while its commits travel.

use crate::fixture::Run;
use quorumloop_analysis::report::Stage;

/// Sequential execution has no output to sign before the decision. A signature takes 10 us of virtual time.
#[test]
fn no_signature_lies_between_an_eager_decision_and_its_vote() {
    let [eager_us, sequential_us] = ["eager", "sequential"].map(|mode| {
        let keys = format!("duration_ms = 100; execution = '{mode}'");
        let report = Run::simulate(&keys, &["kind = 'link', delay_us = 100"]).expect_no_miss().report;
        report.stage_latency_us[&Stage::Application].p50
    });
    assert!(eager_us + 9 <= sequential_us, "eager_us={eager_us}, sequential_us={sequential_us}");
}
