//! The summary and the page begin with what went wrong, also if no check failed.

use crate::fixture::{PERIOD_NS, Trace, format_scenario};
use quorumloop_analysis::manifest::Driver;
use quorumloop_analysis::report::Check;
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_scenario::get_replica_node;

/// Returns the sentences of the summary's verdict, after checking that the page begins with the same.
fn read_verdict(trace: &Trace) -> Vec<String> {
    let summary = trace.create_report().to_string();
    assert!(summary.starts_with("verdict "), "{summary}");
    let lines = summary.lines().take_while(|line| !line.starts_with("missed "));
    let sentences: Vec<_> = lines.map(|line| line[11..].to_owned()).collect();
    let page = std::fs::read_to_string(trace.write_directory().path().join("report.html")).unwrap();
    let header = page.split_once("<h1").unwrap().1.split_once("quorumloop").unwrap().0;
    let texts = header.split('>').filter_map(|part| part.split('<').next()).skip(1).filter(|text| !text.is_empty());
    assert_eq!(texts.collect::<Vec<_>>(), sentences);
    sentences
}

#[test]
fn only_a_run_without_any_finding_is_called_clean() {
    let trace = Trace::simulate(200, &["at_ms = 50, kind = 'restart', node = 'replica1'"]);
    assert_eq!(read_verdict(&trace), ["No promise was violated, and every deadline was met"]);
}

#[test]
fn misses_come_first_with_their_share_and_main_cause() {
    let fault = "at_ms = 100, duration_ms = 20, kind = 'link', to = ['actuators'], delay_us = 1900";
    let expected = [
        "Deadlines missed: 10 of 100 (10.0%); 10 because links between correct nodes lost datagrams or exceeded the \
         delay bound",
        "Loop periods with the delay bound exceeded: 11 of 100 (11.0%)",
        "The checker found no violation",
    ];
    assert_eq!(read_verdict(&Trace::simulate(200, &[fault])), expected);
}

#[test]
fn an_exceeded_delay_bound_and_stale_inputs_come_first_without_a_miss() {
    let late = "at_ms = 100, duration_ms = 20, kind = 'link', to = ['actuators'], delay_us = 500";
    let expected = "Loop periods with the delay bound exceeded: 10 of 100 (10.0%)";
    assert_eq!(read_verdict(&Trace::simulate(200, &[late]))[0], expected);
    let stale = "at_ms = 100, duration_ms = 6, kind = 'link', from = ['sensors'], loss = 1";
    assert_eq!(read_verdict(&Trace::simulate(200, &[stale]))[0], "Setpoints applied on stale inputs: 3 of 100 (3.00%)");
}

/// A restart whose process was created `start_periods` before its first record.
fn simulate_slow_start(start_periods: i64, other_faults: &[&str]) -> Trace {
    let crash = format!("at_ms = 20, duration_ms = {}, kind = 'crash', node = 'replica1'", 2 * start_periods);
    let trace = Trace::simulate(300, &[&[&crash[..]], other_faults].concat());
    let (start_time, mut is_killed) = (trace.first_period * PERIOD_NS, false);
    let entries = trace.get_entries().into_iter().flat_map(|entry| match entry {
        Entry::Process { node, change: ProcessChange::Killed, at } if !std::mem::replace(&mut is_killed, true) => {
            vec![entry, Entry::Process { node, change: ProcessChange::Created, at }]
        }
        Entry::Process { node, at, .. } if node == get_replica_node(1) && at > start_time => vec![],
        _ => vec![entry],
    });
    trace.replace_entries(entries).edit_manifest(|manifest| manifest.driver = Driver::Run)
}

#[test]
fn the_start_of_a_process_counts_towards_the_rejoin_limit() {
    assert_eq!(simulate_slow_start(30, &[]).expect_clean().slow_rejoin_count, 0);
    let report = simulate_slow_start(60, &[]).expect_violations(&[Check::RejoinTime]);
    assert_eq!(report.slow_rejoin_count, 1);
}

#[test]
fn a_slow_rejoin_is_reported_even_if_other_delays_explain_it() {
    let trace = simulate_slow_start(60, &["kind = 'link', from = ['replica0'], to = ['replica2'], delay_us = 170"]);
    let expected = format!("Rejoins over 50 periods: 1; the longest took {}", trace.expect_clean().rejoin_periods_max);
    assert!(read_verdict(&trace).contains(&expected), "{:?}", read_verdict(&trace));
}

/// The restart replays intact slots first, and then repeats the flip.
#[test]
fn a_replica_that_replays_its_corrupted_slot_is_no_violation_of_agreement() {
    let corruption = "kind = 'corrupt_state', node = 'replica1', at_ms = 14.437, duration_ms = 24.68";
    let clock_step =
        "kind = 'clock_offset', node = 'replica1', offset_us = -31000, at_ms = 14.437, duration_ms = 24.68";
    let text = format_scenario(678, 8, &[corruption, clock_step]) + "seed = 30375";
    assert!(Trace::simulate_text(&text).expect_clean().self_repair_count > 0);
    for at_ms in (10..42).step_by(4) {
        let corruption = format!("kind = 'corrupt_state', node = 'replica1', at_ms = {at_ms}, duration_ms = 100");
        let restart = format!("kind = 'restart', node = 'replica1', at_ms = {}", at_ms + 1);
        Trace::simulate(200, &[&corruption, &restart]).expect_clean();
    }
}
