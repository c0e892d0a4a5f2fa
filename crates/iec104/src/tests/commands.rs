use super::*;
use crate::command_queue::{JobKind, WAITING_COUNT_MAX};

const IN_EFFECT: Outcome = Outcome::InEffect { period: 1 };
const REFUSED: Outcome = Outcome::Refused { replies: Vec::new() };
const UNCONFIRMED: Outcome = Outcome::Unconfirmed { replies: Vec::new() };
const NEGATIVE: u8 = 0x40;

impl Fixture {
    /// Returns the seconds in which a job was due.
    fn list_job_times(&mut self, id: Option<ConnectionId>, duration_s: u64, outcome: &Outcome) -> Vec<u64> {
        let has_job = |_: &u64| {
            self.advance_time(1000);
            id.map(|id| self.receive_asdus(id));
            self.finish_jobs(outcome) > 0
        };
        (1..=duration_s).filter(has_job).collect()
    }
}

#[test]
fn only_a_confirmed_outcome_gives_a_positive_confirmation() {
    let unsaved = Outcome::Unsaved { period: 1, replies: Vec::new() };
    for outcome in [IN_EFFECT, REFUSED, UNCONFIRMED, unsaved, Outcome::Expired, Outcome::Cancelled] {
        for request in
            [encode_setpoint(POWER_SETPOINT, 5.0), encode_request(58, 6, TRIP, &[&[1][..], &START_TAG].concat())]
        {
            let mut fixture = Fixture::new();
            let id = fixture.connect_centre(MAIN);
            assert!(fixture.exchange_asdus(id, &request).is_empty());
            assert_eq!(fixture.finish_jobs(&outcome), 1);
            let causes: &[u8] = if outcome == IN_EFFECT { &[7, 10] } else { &[NEGATIVE | 7] };
            assert_eq!(fixture.receive_asdus(id), Vec::from_iter(causes.iter().map(|&it| replace_cause(&request, it))));
        }
    }
}

#[test]
fn a_selection_or_an_invalid_request_is_answered_at_once_and_reaches_no_replica() {
    let (setpoint, selection) =
        (encode_setpoint(POWER_SETPOINT, 5.0), encode_request(50, 6, POWER_SETPOINT, &[0, 0, 0, 0, 0x80]));
    let encode_tagged_trip = |minute| encode_request(58, 6, TRIP, &[&[1, 0, 0, minute], &START_TAG[3..]].concat());
    let cases = [
        (MAIN, selection.clone(), 7),
        (MAIN, replace_cause(&selection, 8), 9),
        (MAIN, replace_cause(&setpoint, 8), NEGATIVE | 9),
        (VIEWER, selection, NEGATIVE | 7),
        (VIEWER, setpoint.clone(), NEGATIVE | 7),
        (MAIN, encode_setpoint(POWER_SETPOINT, f32::NAN), NEGATIVE | 7),
        (MAIN, replace_cause(&setpoint, 0x80 | 6), 0x80 | NEGATIVE | 7),
        (MAIN, encode_request(45, 6, TRIP, &[0]), NEGATIVE | 7),
        (MAIN, encode_tagged_trip(1), NEGATIVE | 7),
        (MAIN, encode_tagged_trip(0x80), NEGATIVE | 7),
        (MAIN, encode_request(103, 6, 0, &START_TAG), NEGATIVE | 7),
        (MAIN, encode_request(100, 6, 0, &[21]), NEGATIVE | 7),
        (MAIN, encode_request(49, 6, POWER_SETPOINT, &[1, 0, 0]), NEGATIVE | 44),
        (MAIN, replace_cause(&setpoint, 3), NEGATIVE | 45),
        (MAIN, replace_cause(&setpoint, NEGATIVE | 6), NEGATIVE | 45),
        (MAIN, [&setpoint[..4], &[0xff, 0xff], &setpoint[6..]].concat(), NEGATIVE | 46),
        (MAIN, encode_setpoint(TRIP, 1.0), NEGATIVE | 47),
        (MAIN, encode_setpoint(POWER, 1.0), NEGATIVE | 47),
        (MAIN, encode_request(45, 6, POWER_SETPOINT, &[1]), NEGATIVE | 47),
        (MAIN, encode_request(102, 5, TRIP, &[]), NEGATIVE | 47),
    ];
    for (centre_index, request, cause) in cases {
        let mut fixture = Fixture::new();
        let id = fixture.connect_centre(centre_index);
        assert_eq!(fixture.exchange_asdus(id, &request), [replace_cause(&request, cause)]);
        assert!(fixture.take_batches().is_empty(), "{request:?}");
    }
}

#[test]
fn a_command_is_renewed_only_while_its_own_control_centre_is_connected() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    fixture.send_asdu(id, &encode_setpoint(POWER_SETPOINT, 5.0));
    fixture.finish_jobs(&IN_EFFECT);
    assert_eq!(fixture.list_job_times(Some(id), 70, &IN_EFFECT), [20, 40, 60]);
    fixture.drop_connection(id);
    let viewer_id = fixture.connect_centre(VIEWER);
    assert!(fixture.list_job_times(Some(viewer_id), 30, &IN_EFFECT).is_empty());
    let id = fixture.connect_centre(MAIN);
    assert_eq!(fixture.list_job_times(Some(id), 1, &IN_EFFECT), [1]);
    fixture.send_frame(id, &[0x13, 0, 0, 0]);
    assert!(fixture.list_job_times(Some(id), 60, &IN_EFFECT).is_empty());
    fixture.send_frame(id, &STARTDT_ACT);
    assert!(fixture.list_job_times(Some(id), 60, &IN_EFFECT).is_empty());
}

#[test]
fn a_failed_renewal_is_repeated_until_the_expiry_but_an_unconfirmed_setpoint_ends_the_renewals() {
    for (outcome, expected) in [(REFUSED, &[20, 25, 30, 35, 40, 45, 50, 55][..]), (UNCONFIRMED, &[])] {
        let mut fixture = Fixture::new();
        let id = fixture.connect_centre(MAIN);
        for outcome in [&IN_EFFECT, &outcome] {
            fixture.send_asdu(id, &encode_setpoint(POWER_SETPOINT, 5.0));
            fixture.finish_jobs(outcome);
        }
        assert_eq!(fixture.list_job_times(Some(id), 100, &REFUSED), expected);
    }
}

#[test]
fn setpoints_of_a_loop_keep_their_order_and_delay_neither_its_trip_nor_another_loop() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    (0..=WAITING_COUNT_MAX).for_each(|index| fixture.send_asdu(id, &encode_setpoint(POWER_SETPOINT, index as f32)));
    let last_request = encode_setpoint(POWER_SETPOINT, WAITING_COUNT_MAX as f32);
    assert_eq!(fixture.receive_asdus(id), [replace_cause(&last_request, NEGATIVE | 7)]);
    fixture.finish_jobs(&IN_EFFECT);
    let describe_jobs = |batches: Vec<Batch>| {
        let list_jobs = |batch: &Batch| {
            Vec::from_iter(batch.jobs.iter().map(|job| (batch.kind, job.loop_index, job.order.as_ref().unwrap().value)))
        };
        Vec::from_iter(batches.iter().flat_map(list_jobs))
    };
    assert_eq!(describe_jobs(fixture.take_batches()), [(JobKind::Setpoint, 0, Some(1.0))]);
    fixture.send_asdu(id, &encode_request(45, 6, TRIP, &[1]));
    fixture.send_asdu(id, &encode_setpoint(201, 9.0));
    assert_eq!(describe_jobs(fixture.take_batches()), [(JobKind::Trip, 0, None), (JobKind::Setpoint, 1, Some(9.0))]);
    fixture.receive_asdus(id);
    fixture.advance_time(10_000);
    assert!(fixture.take_batches().is_empty());
    assert_eq!(
        Vec::from_iter(fixture.receive_asdus(id).iter().map(|asdu| asdu[2])),
        [NEGATIVE | 7; WAITING_COUNT_MAX - 2]
    );
}

#[test]
fn a_lost_connection_drops_its_waiting_setpoints_but_no_trip() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    fixture.send_asdu(id, &encode_setpoint(201, 5.0));
    fixture.send_asdu(id, &encode_request(45, 6, TRIP, &[1]));
    fixture.drop_connection(id);
    assert_eq!(Vec::from_iter(fixture.take_batches().iter().map(|batch| batch.kind)), [JobKind::Trip]);
}

#[test]
fn jobs_without_an_answer_delay_no_trip_and_no_other_shard() {
    let loops = Vec::from_iter((0..6).map(|index| format!("\"site0/{index}\" = {}", 100 + 10 * index))).join(", ");
    let text = SETTINGS.replace(r#""site0/0" = 100, "site0/1" = 200"#, &loops);
    for (request, is_trip) in [(encode_request(45, 6, TRIP, &[1]), true), (encode_setpoint(POWER_SETPOINT, 5.0), false)]
    {
        let mut fixture = Fixture::with_settings(&text);
        fixture.shard_ids = [0, 0, 0, 0, 1, 1].map(Some).into();
        let id = fixture.connect_centre(MAIN);
        let send_request = |fixture: &mut Fixture, loop_index: u8| {
            fixture.send_asdu(id, &[&request[..6], &[request[6] + 10 * loop_index], &request[7..]].concat());
        };
        for loop_index in 0..3 {
            send_request(&mut fixture, loop_index);
            assert_eq!(fixture.take_batches().len(), usize::from(is_trip || loop_index < 2));
        }
        (3..6).for_each(|loop_index| send_request(&mut fixture, loop_index));
        let list_loops = |batch: &Batch| Vec::from_iter(batch.jobs.iter().map(|job| job.loop_index));
        let expected: &[&[usize]] = if is_trip { &[&[3], &[4, 5]] } else { &[&[4, 5]] };
        assert_eq!(Vec::from_iter(fixture.take_batches().iter().map(list_loops)), expected);
    }
}

#[test]
fn a_trip_behind_its_loops_running_trip_is_not_dropped() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    (0..2).for_each(|_| fixture.send_asdu(id, &encode_request(45, 6, TRIP, &[1])));
    let batch = fixture.take_batches().remove(0);
    fixture.advance_time(13_000);
    assert!(fixture.take_batches().is_empty());
    fixture.station.finish_batch(&batch, &[UNCONFIRMED.into()], fixture.now);
    assert_eq!(fixture.finish_jobs(&IN_EFFECT), 1);
}

#[test]
fn a_setpoint_from_before_a_stop_is_neither_answered_nor_renewed_after_the_next_start() {
    for ends_while_stopped in [true, false] {
        let mut fixture = Fixture::new();
        let id = fixture.connect_centre(MAIN);
        fixture.send_asdu(id, &encode_setpoint(POWER_SETPOINT, 5.0));
        let batch = fixture.take_batches().remove(0);
        fixture.send_frame(id, &STOPDT_ACT);
        if !ends_while_stopped {
            fixture.send_frame(id, &STARTDT_ACT);
        }
        fixture.station.finish_batch(&batch, &[IN_EFFECT.into()], fixture.now);
        fixture.send_frame(id, &STARTDT_ACT);
        let request = encode_setpoint(POWER_SETPOINT, f32::NAN);
        assert_eq!(fixture.exchange_asdus(id, &request), [replace_cause(&request, NEGATIVE | 7)]);
        assert!(fixture.list_job_times(Some(id), 60, &IN_EFFECT).is_empty());
    }
}
