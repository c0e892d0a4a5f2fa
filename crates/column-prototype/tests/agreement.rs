//! `run_scenario` itself asserts agreement, validity and the states.

use quorumloop_column_prototype::harness::{Core, Flood, Lie, Outcome, Scenario, Sources, run_scenario};

fn assert_latencies(outcome: &Outcome, loops: impl Iterator<Item = usize>, limit_us: i64) {
    for index in loops {
        let latencies = &outcome.latencies[index];
        let is_timely = |latency: &Option<i64>| latency.is_some_and(|latency| latency <= limit_us * 1000);
        assert!(latencies.iter().all(is_timely), "loop_index={index} latencies={latencies:?}");
    }
}

fn create_equivocation(seed: u64) -> Scenario {
    Scenario {
        loop_count: 16,
        seed,
        period_count: 16,
        get_sources: |index| [Sources::Lossy, Sources::Divergent, Sources::Consistent, Sources::Random][index / 4 % 4],
        find_liar: |index| Some(index % 4),
        lie: Lie::Equivocation,
        ..Scenario::default()
    }
}

#[test]
fn replicas_agree_under_delay_loss_and_equivocation_and_recover() {
    let seed_count = std::env::var("SEED_COUNT").map_or(24, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let (loss_percent, jitter) =
            ([0, 5, 20][seed as usize % 3], [300_000, 1_000_000, 2_000_000, 6_000_000][seed as usize % 4]);
        let outcome =
            run_scenario(&Scenario { loss_percent, jitter, recovery_period_count: 24, ..create_equivocation(seed) });
        for (index, latencies) in outcome.latencies.iter().enumerate() {
            assert!(latencies[32..].iter().all(Option::is_some), "seed={seed} loop_index={index} {latencies:?}");
        }
    }
}

#[test]
fn a_different_liar_per_loop_costs_no_deadline_with_timely_hops() {
    for seed in 0..4 {
        let outcome = run_scenario(&Scenario { loop_count: 72, jitter: 149_000, ..create_equivocation(seed) });
        assert_latencies(&outcome, 0..72, 1400);
    }
}

#[test]
fn contested_slow_and_stalled_loops_do_not_delay_the_others() {
    let outcome = run_scenario(&Scenario {
        loop_count: 70,
        period_count: 80,
        recovery_period_count: 8,
        get_sources: |index| if index < 2 { Sources::Divergent } else { Sources::Consistent },
        find_stall_start: |index| (1..4).contains(&index).then_some(index as i64),
        is_slow: |index| index == 4,
        ..Scenario::default()
    });
    assert_latencies(&outcome, 5..70, 150);
    assert_latencies(&outcome, [0, 4].into_iter(), 400);
    assert!(outcome.certified_count >= 5 * 66, "certified_count={}", outcome.certified_count);
    for latencies in &outcome.latencies[1..4] {
        assert!(
            latencies[4..80].iter().all(Option::is_none) && latencies[84..].iter().all(Option::is_some),
            "{latencies:?}"
        );
    }
}

#[test]
fn a_flood_costs_no_deadline_in_virtual_time() {
    for flood in [Flood::Masks, Flood::LaterSlots, Flood::Statuses, Flood::Fetches, Flood::Signatures, Flood::Datagrams]
    {
        let scenario = Scenario { loop_count: 8, period_count: 18, find_liar: |_| Some(3), ..Scenario::default() };
        assert_latencies(&run_scenario(&Scenario { flood: Some(flood), ..scenario }), 0..8, 150);
    }
}

#[test]
fn decisions_equal_those_of_the_old_core() {
    let scenario = Scenario {
        loop_count: 16,
        warmup_period_count: 128,
        period_count: 100,
        get_sources: |_| Sources::Random,
        find_liar: |index| (index >= 8).then_some(index % 4),
        ..Scenario::default()
    };
    let (new, old) = (run_scenario(&scenario), run_scenario(&Scenario { core: Core::Old, ..scenario }));
    assert_latencies(&new, 0..16, 1400);
    assert_latencies(&old, 0..16, 1400);
    assert!(old.decisions.len() >= 1600);
    for (key, frames) in &old.decisions {
        assert_eq!(new.decisions.get(key), Some(frames), "(loop_id, period)={key:?}");
    }
}
