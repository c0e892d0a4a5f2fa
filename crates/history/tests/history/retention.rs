//! What gives way to the retention, the budget and a full disk.

use super::*;

#[test]
fn hours_are_counted_so_that_a_wrong_clock_deletes_only_its_own_duration() {
    let mut site = Site::new(1);
    site.limits.hour_count = 3;
    for hour in [0, 1, 2, 500_000] {
        site.run_replicas(0..2, hour * 3600..hour * 3600 + 1).unwrap();
    }
    site.run_replicas(0..2, 7201..7202).unwrap();
    assert_eq!(Tier::ALL.map(|tier| site.replicas[0].store.measure_usage(tier).hour_count), [3, 3]);
    assert_eq!(list_gaps(&site.export_rows(1, 0..7202)), ["08:00:00.000", "09:00:01.000"]);
}

#[test]
fn the_budget_keeps_the_newest_samples_and_the_slow_tier_for_longer() {
    let mut site = Site::new(4);
    site.limits.budget = 256 << 10;
    site.run_replicas(0..2, 0..2000).unwrap();
    let paths = [site.list_files(0, "fast"), site.list_files(0, "slow")].concat();
    let size: u64 = paths.iter().map(|path| path.metadata().unwrap().len().next_multiple_of(4096)).sum();
    assert!((200 << 10..=256 << 10).contains(&size), "{size}");
    let [fast, slow] = [60, 1].map(|rate_hz| site.export_rows(rate_hz, 0..2000));
    assert_eq!(list_gaps(&fast), ["08:00:00.000"; 4]);
    assert!(fast.len() / 60 > 200 && slow.len() == 4 * 2000, "{} {}", fast.len(), slow.len());
}

#[test]
fn a_full_disk_costs_old_files_and_the_newest_minute_waits_in_memory() {
    let mut site = Site::new(1);
    site.run_replicas(0..2, 0..10).unwrap();
    site.run_replicas(0..2, 3600..3610).unwrap();
    // Only a deletion gives the checkpoints their half of the reserve.
    site.limits = Limits { available_size: (1 << 20) - 1, required_reserve: 2 << 20, ..UNLIMITED };
    for (replica, slot) in (0..2).flat_map(|replica| (361..371).map(move |slot| (replica, slot))) {
        // The disk fails at the first attempt, and so ends this run after one sample.
        let error = site.run_replicas(replica..replica + 1, 10 * slot..10 * slot + 1).unwrap_err();
        assert!(error.to_string().contains("the disk is full"), "{error}");
        site.replicas[replica].collector.close_batches(Time::MAX);
    }
    assert!(site.list_files(0, "fast").is_empty() && site.list_files(0, "slow").is_empty());
    let in_memory = site.export_rows(1, 0..3710);
    assert_eq!(in_memory.iter().filter(|row| row.ends_with("ok")).count(), 6);
    site.replicas.iter_mut().for_each(|replica| replica.save_batches(Time::MAX, UNLIMITED).unwrap());
    assert_eq!(site.export_rows(1, 0..3710), in_memory);

    std::fs::remove_dir_all(&site.replicas[0].directory).unwrap();
    site.limits = UNLIMITED;
    site.run_replicas(0..2, 3710..3711).unwrap();
    assert_eq!(site.export_rows(1, 3710..3711), ["09:01:50.000Z,a/0,0.0,ok"]);
}

#[test]
fn copied_hours_are_deleted_by_their_time_and_not_after_the_newer_own_ones() {
    let mut site = Site::new(2);
    site.limits.hour_count = 4;
    for (replicas, loops) in [(0..2, 0..1), (2..4, 1..2)] {
        site.loops = loops;
        (0..4).for_each(|hour| site.run_replicas(replicas.clone(), hour * 3600..hour * 3600 + 1).unwrap());
    }
    site.loops = 0..2;
    (0..2).for_each(|node_id| site.repair_replica(node_id, &|_| true));
    site.run_replicas(0..2, 4 * 3600..4 * 3600 + 1).unwrap();
    (2..4).for_each(|index| site.erase_replica(index));
    assert_eq!(site.export_rows(1, 0..5 * 3600).iter().filter(|row| row.ends_with("ok")).count(), 2 * 4);
}

#[test]
fn no_slow_sample_is_deleted_while_a_fast_one_remains_or_for_a_fast_one() {
    let mut site = Site::new(4);
    site.limits.budget = 256 << 10;
    let mut end_s = 0;
    while site.export_rows(1, 0..1).iter().all(|row| row.ends_with("ok")) || end_s == 0 {
        assert!(end_s < 100_000, "the budget is never reached");
        site.run_replicas(0..2, end_s..end_s + 200).unwrap();
        end_s += 200;
    }
    let slow_size = site.replicas[0].store.measure_usage(Tier::Slow).size;
    assert!(slow_size >= 230 << 10, "{slow_size}");
}

#[test]
fn a_reserve_that_an_empty_history_would_not_leave_deletes_nothing() {
    let mut site = Site::new(1);
    site.run_replicas(0..2, 0..10).unwrap();
    site.limits =
        Limits { available_size: 2 << 20, required_reserve: 1 << 20, preferred_reserve: 1 << 30, ..UNLIMITED };
    site.replicas.iter_mut().for_each(|replica| replica.store = Store::new(replica.directory.clone()));
    site.run_replicas(0..2, 10..20).unwrap();
    site.limits = Limits { available_size: 0, required_reserve: 1 << 30, preferred_reserve: 1 << 30, ..UNLIMITED };
    site.run_replicas(0..1, 20..21).unwrap_err();
    assert_eq!(list_gaps(&site.export_rows(60, 0..20)), [""; 0]);
}

#[test]
fn the_history_and_the_recording_share_a_disk_that_is_smaller_than_the_recordings_budget() {
    let (mut site, disk_size) = (Site::new(1), 256 << 10);
    let measure_size =
        |site: &Site| Tier::ALL.map(|tier| site.replicas[0].store.measure_usage(tier).size).iter().sum::<u64>();
    for hour in 0..40 {
        let available_size = disk_size - measure_size(&site);
        site.limits = Limits { available_size, preferred_reserve: 1 << 30, ..UNLIMITED };
        site.run_replicas(0..1, hour * 3600..hour * 3600 + 1).unwrap();
    }
    assert!((112 << 10..=144 << 10).contains(&measure_size(&site)), "{}", measure_size(&site));
}
