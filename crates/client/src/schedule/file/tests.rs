use super::*;
use crate::times::{format_timestamp, parse_time_zone};
use quorumloop_controller::{Program, Registry};

const HEADER: &str = "time;active_power_kw;reactive_power_kvar;mode";

fn create_controller() -> RunningController {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let program: &Program = &registry.get("inverter").unwrap().program;
    RunningController {
        name: "inverter".into(),
        fingerprint: 0,
        field_names: HEADER.split(';').skip(1).map(String::from).collect(),
        version: 0,
        source_names: Vec::new(),
        value_names: program.get_value_names().clone(),
    }
}

/// Returns each row's time and values, or the error.
fn parse_text(text: &str, options: FileOptions) -> String {
    let options = FileOptions { time_zone: parse_time_zone("Europe/Berlin").ok(), ..options };
    let format_row = |Row { time, values }: &Row| format!("{} {values:?}", format_timestamp(*time));
    match ScheduleFile::parse_bytes(text.as_bytes(), &create_controller(), &options) {
        Ok(file) => Vec::from_iter(file.schedule.get_rows().iter().map(format_row)).join("; "),
        Err(error) => format!("{error:#}"),
    }
}

fn parse_times(times: &[&str], date_order: Option<DateOrder>) -> String {
    let rows = String::from_iter(times.iter().map(|time| format!("\n{time};0;0;0")));
    parse_text(&format!("{HEADER}{rows}"), FileOptions { date_order, ..FileOptions::default() })
        .replace(" [0.0, 0.0, 0.0]", "")
}

fn parse_powers(powers: [&str; 2], decimal_mark: Option<char>) -> String {
    let text = format!(
        "{}\n2027-01-08 01:00,\"{}\",0,0\n2027-01-08 02:00,\"{}\",0,0",
        HEADER.replace(';', ","),
        powers[0],
        powers[1]
    );
    let text = parse_text(&text, FileOptions { decimal_mark, ..FileOptions::default() });
    text.replace("2027-01-08T00:00:00Z [", "").replace(", 0.0, 0.0]", "").replace("2027-01-08T01:00:00Z [", "")
}

#[test]
fn the_notations_of_spreadsheets_give_one_time() {
    for time in [
        "2027-01-18T14:05:00",
        "2027-01-18 13:05Z",
        "2027-01-18T08:05:00-05:00",
        "2027/1/18 14:05",
        "18.01.2027 14:05",
        "18.1.2027 14.05",
        "18/01/2027 14:05:00",
        "1/18/2027 2:05 PM",
        "1/18/27 2:05:00\u{202f}p.m.",
        "18-Jan-2027 14:05",
        "Monday, January 18, 2027 2:05 PM",
        "2027. 01. 18. 14:05",
        "2027年1月18日 14:05",
        "2027/1/18 下午 02:05",
        "2027年1月18日 午後2:05",
        "2027. 1. 18. 오후 2:05:00",
        "18.01.2027 г. 14:05",
    ] {
        assert_eq!(parse_times(&[time], None), "2027-01-18T13:05:00Z", "{time}");
    }
    assert_eq!(parse_times(&["18.01.2027", "18.01.2027 24:00"], None), "2027-01-17T23:00:00Z; 2027-01-18T23:00:00Z");
    assert_eq!(parse_times(&["2027-01-18 오전 12:05"], None), "2027-01-17T23:05:00Z");
    assert!(parse_times(&["2027/1/18 晚上8:05"], None).contains("the word with '晚' is unknown"));
    assert_eq!(parse_times(&["02.01.2027 1:00"], None), "2027-01-02T00:00:00Z");
}

#[test]
fn a_date_with_two_readings_needs_its_order() {
    let times = ["01/02/2027 01:00", "01/03/2027 01:00"];
    assert_eq!(
        parse_times(&times, None),
        "line 2: \"01/02/2027 01:00\": the date can be 2027-02-01 (dmy) or 2027-01-02 (mdy); give --date-order"
    );
    assert_eq!(parse_times(&times, Some(DateOrder::MonthFirst)), "2027-01-02T00:00:00Z; 2027-01-03T00:00:00Z");
    assert_eq!(
        parse_times(&["12/01/2027 01:00", "13/01/2027 01:00"], None),
        "2027-01-12T00:00:00Z; 2027-01-13T00:00:00Z"
    );
    assert!(parse_times(&["18/01/27 01:00"], None).contains("give --date-order"));
    assert!(parse_times(&["13/01/2027 01:00", "01/14/2027 01:00"], None).starts_with("line 3:"));
}

#[test]
fn a_repeated_hour_needs_both_passes_and_a_skipped_one_is_refused() {
    let times = ["01:30", "02:00", "02:30", "02:00", "02:30", "03:00"].map(|time| format!("2027-10-31 {time}"));
    let times = times.each_ref().map(String::as_str);
    let expected = ["30T23:30", "31T00:00", "31T00:30", "31T01:00", "31T01:30", "31T02:00"]
        .map(|time| format!("2027-10-{time}:00Z"));
    assert_eq!(parse_times(&times, None), expected.join("; "));
    assert!(parse_times(&times[..3], None).starts_with("line 3: \"2027-10-31 02:00\": this time occurs twice"));
    assert!(parse_times(&[times[1]; 3], None).starts_with("line 4: its time must be at least 1 s after"));
    assert!(
        parse_times(&["2027-03-28 01:55", "2027-03-28 02:00"], None)
            .starts_with("line 3: \"2027-03-28 02:00\": this time does not exist")
    );
}

#[test]
fn a_number_is_read_only_if_the_file_shows_its_decimal_mark() {
    for powers in [
        ["1500.5", "-2"],
        ["1500,5", "\u{2212}2"],
        ["1.500,5", "-2"],
        ["1,500.5", "-2"],
        ["1\u{a0}500,5", "-2,0"],
        ["1'500.5", "-2"],
    ] {
        assert_eq!(parse_powers(powers, None), "1500.5; -2.0", "{powers:?}");
    }
    for powers in [["1.500", "2"], ["\u{2212}1.500", "2"], ["\u{2212}1,500", "0"], ["1,500", "2,250"], ["1,5", "2.5"]] {
        assert!(parse_powers(powers, None).contains("set --decimal-mark"), "{powers:?}");
    }
    assert_eq!([',', '.'].map(|mark| parse_powers(["1.500", "2"], Some(mark))), ["1500.0; 2.0", "1.5; 2.0"]);
    for power in ["", "nan", "1e99", "1 5", "#N/A"] {
        assert!(parse_powers(["1", power], None).starts_with("line 3: active_power_kw is"), "{power}");
    }
}

#[test]
fn columns_are_found_by_name_and_each_defect_is_named() {
    let text = "Plan\n\nMode\tnote\tDate\tTime\tReactive Power kvar\tactive_power_kw\r\nRUN\tpeak\t18.01.2027\t14:05\t2\t1\r\n\t\t\t\t\t\r\n";
    assert_eq!(parse_text(text, FileOptions::default()), "2027-01-18T13:05:00Z [1.0, 2.0, 1.0]");
    for (text, expected) in [
        (String::new(), "no row names a column \"time\""),
        (HEADER.into(), "the schedule has 0 rows"),
        ("time;mode\n2027-01-18 14:05;1".into(), "line 1: \"active_power_kw\" is missing"),
        (format!("{HEADER};mode\n2027-01-18 14:05;1;1;1;1"), "line 1: the column \"mode\" occurs twice"),
        (
            format!("{HEADER}\n2027-01-18 14:05;1;1;go"),
            "line 2: mode is \"go\", expected a finite number or one of: standby, run",
        ),
        (format!("{HEADER}\n14:05;1;1;1"), "line 2: \"14:05\": expected a date and a time"),
        (format!("{HEADER}\n46405.5;1;1;1"), "line 2: \"46405.5\": expected a date and a time"),
        (format!("{}\n2027-01-18 14:05,1,5,1,1", HEADER.replace(';', ",")), "line 2 has 5 cells"),
        (format!("{HEADER}\n;1;1;1\n2027-01-18 14:05;1;1;1"), "line 2: \"\": expected a date and a time"),
        (format!("{HEADER}{}", "\n2027-01-18 14:05;1;1;1".repeat(10_001)), "the schedule has 10001 rows"),
    ] {
        let actual = parse_text(&text, FileOptions::default());
        assert!(actual.starts_with(expected), "{actual}");
    }
}

#[test]
fn an_interval_is_not_read_as_an_offset() {
    let parse_day = |times: &[&str]| {
        let times = Vec::from_iter(times.iter().map(|time| format!("2027-01-18 {time}")));
        parse_times(&Vec::from_iter(times.iter().map(String::as_str)), None)
    };
    for times in [
        &["18:00-18:15"][..],
        &["08:00-09:00"],
        &["22:00-06:00"],
        &["23:45-00:00"],
        &["08:00-09:00", "09:00-10:00"],
        &["08:00:00-08:15:00"],
        &["8:00 AM-09:00"],
        &["08:00:00-09:00", "09:00:00-10:00"],
        &["08:00:00-09:00", "09:30:00-10:00"],
        &["08:00-09"],
        &["08:00-09", "09:00-10", "10:00-11"],
        &["08:00-0815", "08:15-0830"],
        &["08:00:00-09:00"],
        &["08:00:00-09"],
        &["08:00-0900"],
        &["00:00:00-05:00"],
        &["22:00:00-06:00"],
        &["18:00:00-07:00"],
        &["06:00:00-06:00"],
        &["09:00-0500"],
    ] {
        let text = parse_day(times);
        assert!(text.starts_with("line 2:") && text.contains("interval"), "{times:?}: {text}");
    }
    assert_eq!(parse_day(&["03:00-05:00", "04:00-05:00"]), "2027-01-18T08:00:00Z; 2027-01-18T09:00:00Z");
    assert_eq!(parse_day(&["09:00 UTC-05:00"]), "2027-01-18T14:00:00Z");
    assert!(parse_times(&["2027-01-18T08:00-09:00", "2027-01-18T09:00-10:00"], None).contains("interval"));
    for times in [
        &["2027-01-18T08:00-08:15"][..],
        &["2027-01-18T08:00-08:30", "2027-01-18T08:30-09:00"],
        &["2027-01-18T08:00-09:00", "2027-01-19T08:00-09:00"],
        &["2027-01-18 08:00:00-09:00", "2027-01-19 08:00:00-09:00"],
    ] {
        assert!(parse_times(times, None).contains("interval"), "{times:?}");
    }
    assert_eq!(parse_times(&["2027-01-18T04:00:00-05:00"], None), "2027-01-18T09:00:00Z");
    for (zone, time, is_valid) in [
        (None, "14:00", true),
        (None, "04:00", false),
        (Some("America/New_York"), "04:00", true),
        (None, "04:00:00", false),
        (Some("America/New_York"), "04:00:00", true),
        (None, "00:00:00", true),
        (None, "08:05:00", true),
        (None, "09:00:00", true),
        (Some("America/New_York"), "09:00:00", true),
        (Some("Europe/Berlin"), "09:00:00", false),
    ] {
        let options = FileOptions { time_zone: zone.map(|it| parse_time_zone(it).unwrap()), ..FileOptions::default() };
        let text = format!("{HEADER}\n2027-01-18 {time}-05:00;0;0;0");
        assert_eq!(
            ScheduleFile::parse_bytes(text.as_bytes(), &create_controller(), &options).is_ok(),
            is_valid,
            "{text}"
        );
    }
}

#[test]
fn a_time_that_can_be_decimal_hours_is_refused() {
    for time in ["17.5", "17.50", "17.25", "0.25", "6.33"] {
        let text = parse_times(&["18.1.2027 0.00", &format!("18.1.2027 {time}")], None);
        assert!(text.starts_with("line 3:") && text.contains("decimal hours"), "{text}");
    }
    assert_eq!(
        parse_times(&["18.1.2027 17.25", "18.1.2027 17.30"], None),
        "2027-01-18T16:25:00Z; 2027-01-18T16:30:00Z"
    );
}

#[test]
fn a_cell_that_would_change_a_time_or_a_value_is_not_ignored() {
    let parse_rows = |units: &str, first_time: &str| {
        let rows = format!("2027-01-18;{first_time};1;0;0\n2027-01-19;14:00;PM;1;0;0\n2027-01-20;1:00;AM;1;0;0");
        parse_text(
            &format!("date;time;;active_power_kw;reactive_power_kvar;mode\n{units}\n{rows}"),
            FileOptions::default(),
        )
    };
    for (units, first_time, expected) in [
        (";;;[kW];Blindleistung in kVAr;enum", "1:00;", "2027-01-18T00:00:00Z"),
        (";;;Wirkleistung;-;", "1:00 PM;PM", "2027-01-18T12:00:00Z"),
        (";;;MW;kvar;", "1:00;", "line 2: the unit of active_power_kw is \"MW\""),
        (";;;kW;%;", "1:00;", "line 2: the unit of reactive_power_kvar"),
        (";;;МВт;;", "1:00;", "line 2: the unit of active_power_kw"),
        (";UTC;;kW;;", "1:00;", "line 2: the times are in \"UTC\""),
        ("", ";", "line 3: the time is empty"),
        ("", "1:00;p.m.", "line 3: \"p.m.\" is in a column of its own"),
        ("", "12:00;AM", "line 3: \"AM\" is in a column of its own"),
    ] {
        let actual = parse_rows(units, first_time);
        assert!(actual.starts_with(expected), "{actual}");
    }
}

#[test]
fn a_mutated_file_is_read_or_refused_without_a_panic() {
    let text =
        format!("{HEADER}\n31.10.2027 02:30:15+02:00;1.500,5;-2;run\n10/31/27 2:35 PM;0;0;1\n2027-11-01T24:00;0;0;0\n");
    let tokens =
        ["", "é", "年", ":", ".", ",", ";", "\"", "\n", " ", "T", "-", "+", "99999", "00", "[", "/", "\u{a0}", "am"];
    let (controller, mut generator, mut accepted_count) = (create_controller(), fastrand::Rng::with_seed(1), 0);
    let options = FileOptions { time_zone: parse_time_zone("Europe/Berlin").ok(), ..FileOptions::default() };
    for _ in 0..20_000 {
        let lines = text.lines().enumerate().filter(|&(index, _)| index == 0 || generator.bool());
        let mut bytes = Vec::from_iter(lines.map(|(_, line)| line)).join("\n").into_bytes();
        for _ in 0..generator.usize(1..4) {
            let index = generator.usize(HEADER.len().min(bytes.len())..=bytes.len());
            bytes.splice(
                index..bytes.len().min(index + generator.usize(..3)),
                generator.choice(tokens).unwrap().bytes(),
            );
        }
        accepted_count += usize::from(ScheduleFile::parse_bytes(&bytes, &controller, &options).is_ok());
    }
    assert!((200..10_000).contains(&accepted_count), "accepted_count is {accepted_count}");
}
