//! Reading trace files.

use quorumloop_controller::GridTrace;
use quorumloop_trace::{GapPolicy, MissingValue, TimeUnit, TraceFile, TraceOptions};

pub fn read_trace(contents: impl AsRef<[u8]>, options: &TraceOptions) -> Result<TraceFile, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    TraceFile::read_file(file.path(), options).map_err(|error| error.reason)
}

/// The duration, and the frequency at every half second around it.
fn sample_trace(trace: &TraceFile) -> (f64, [Option<f64>; 7]) {
    (trace.get_duration_s(), std::array::from_fn(|index| trace.interpolate_frequency_hz(index as f64 / 2.0 - 0.5)))
}

#[test]
fn the_same_trace_is_read_in_every_common_form() {
    let reference = "time,frequency\n0,50\n2,49.5\n";
    let utf16: Vec<u8> = format!("\u{feff}{reference}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        "\u{feff}dtm,f\r\n2019-08-09 15:52:59,50\r\n\r\n2019-08-09 15:53:01,49.5\r\n",
        "Frequency log\n\nTime (ms);Frequency (Hz);Note\n1000;50,0;a\n3000;49,5\n;;\n",
        "\"Freq\"\t\"Timestamp\"\n 50 \t28-Apr-2025 11:00:00\n49.5\t28-Apr-2025 11:00:02\n",
        "timestamp,hz\n2025-10-26T02:59:59+02:00,50\n2025-10-26T02:00:01+01:00,49.5\n",
        "timestamp,f,rocof\n2025-10-26T23:59:59.5Z,50,0\n2025-10-27T00:00:01.5Z,49.5,0\n",
        "Date,Time,f\n30/04/2025,23:59:59,50\n01/05/2025,00:00:01,49.5\n",
        "time,f\n01/02/2024 11:59:59 AM,50\n01/02/2024 12:00:01 PM,49.5\n",
        "time,f\n2025-10-26 02:59:59 +0200,50\n2025-10-26 02:00:01 +01,49.5\n",
        "time,f\n31 Mar 2025 23:59:59.5000000000001,50\n1 April 2025 00:00:01.5,49.5\n",
        "time,f\n15:52:00,50\n15:52:02,49.5\n",
        "# comment\ntime,f\n1565365920000,50\n1565365922000,49.5\n",
        "time,f\n20250301235959,50\n20250302000001,49.5\n",
        "time,f\n20250301T235959Z,50\n20250302T000001Z,49.5\n",
        "time,f\n2025-03-01 23:59:59 UTC,50\n2025-03-02 00:00:01 UTC,49.5\n",
        "#,TimeMs,GridFrequency\r1,0,50\r# a \"comment, too\r2,2000,49.5\r",
        "Time of day (s),f,note\n57120,50,\"two\nlines\"\n57122,49.5,\n",
        "time (s),f (Hz)\ns,Hz\n0,50\n2,49.5\n",
        "time,f\n[ms],[Hz]\n0,50\n2000,49.5\n",
        "t,f\n0,50\n0.5,NaN\n1,\n1.5,#N/A\n2,49.5\n",
    ];
    let expected = read_trace(reference, &TraceOptions::default()).unwrap();
    assert_eq!([-1.0, 1.0, 9.0].map(|time_s| expected.interpolate_frequency_hz(time_s).unwrap()), [50.0, 49.75, 49.5]);
    assert_eq!((expected.get_nominal_frequency_hz(), expected.interpolate_voltages_pu(0.0)), (Some(50.0), None));
    for contents in texts.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        let trace = read_trace(contents, &TraceOptions::default());
        assert_eq!(
            trace.map(|trace| sample_trace(&trace)),
            Ok(sample_trace(&expected)),
            "{}",
            String::from_utf8_lossy(contents)
        );
    }
}

#[test]
fn a_long_gap_reads_as_a_failed_sensor_or_is_interpolated() {
    let read_gap =
        |gaps| read_trace("t,f\n0,60\n1,60\n2,60\n3,59\n63,61\n", &TraceOptions { gaps, ..Default::default() });
    let trace = read_gap(Some(GapPolicy::Invalid)).unwrap();
    let [before, within, after] = [3.0, 33.0, 63.0].map(|time_s| trace.interpolate_frequency_hz(time_s).unwrap());
    assert!(before == 59.0 && within.is_nan() && after == 61.0, "{before}, {within}, {after}");
    assert_eq!(read_gap(Some(GapPolicy::Interpolate)).unwrap().interpolate_frequency_hz(33.0), Some(60.0));
    assert!(
        read_gap(None)
            .unwrap_err()
            .starts_with("line 6: time \"63\" follows \"3\": the interval is 60 s instead of 1 s")
    );
}

#[test]
fn a_long_run_of_missing_samples_is_invalid_at_either_end_too() {
    let rows = (0..50).map(|row| format!("{row},{}\n", if (20..30).contains(&row) { "50" } else { "-999.0" }));
    let options = TraceOptions { missing_values: vec![MissingValue::Number(-999.0)], ..Default::default() };
    let trace = read_trace(format!("t,f\n{}", rows.collect::<String>()), &options).unwrap();
    let validities = [5.0, 25.0, 45.0].map(|time_s| trace.interpolate_frequency_hz(time_s).unwrap().is_finite());
    assert_eq!(validities, [false, true, false]);
    assert!(trace.get_description().contains("40 rows without a sample, invalid for 40 s"));
}

#[test]
fn a_key_gives_the_times_that_the_file_leaves_open() {
    let expected = sample_trace(&read_trace("t,f\n0,50\n2,49.5\n", &TraceOptions::default()).unwrap());
    let in_milliseconds = TraceOptions { time_unit: Some(TimeUnit::Milliseconds), ..Default::default() };
    let evenly_spaced = TraceOptions { sample_interval_s: Some(2.0), ..Default::default() };
    for (contents, options) in [
        ("t,f\n0,50\n2000,49.5\n", &in_milliseconds),
        ("frequency\n50\n49.5\n", &evenly_spaced),
        ("Frequency log\ntime,f\n2025-10-26 02:59:59,50\n2025-10-26 02:00:01,49.5\n", &evenly_spaced),
    ] {
        assert!(read_trace(contents, &TraceOptions::default()).is_err(), "{contents}");
        assert_eq!(read_trace(contents, options).map(|trace| sample_trace(&trace)), Ok(expected), "{contents}");
    }
}

#[test]
fn voltages_are_scaled_to_per_unit() {
    let phases = "L1Voltage,L2Voltage,L3Voltage,time\n200,200,200,0\n200,200,200,1\n220,100,200,2\n";
    let read_last = |contents, options| read_trace(contents, &options).unwrap().interpolate_voltages_pu(2.0).unwrap();
    assert_eq!(read_last(phases, TraceOptions::default()), [1.1, 0.5, 1.0]);
    assert_eq!(
        read_last(phases, TraceOptions { nominal_voltage: Some(400.0), ..Default::default() }),
        [0.55, 0.25, 0.5]
    );
    assert_eq!(read_last("t,v_pu\n0,0.95\n2,0.5\n", TraceOptions::default()), [0.5; 3]);
    for (contents, expected) in [
        ("t,Voltage (p.u.)\n0,0.69\n2,0.69\n", [0.69; 3]),
        ("t,Voltage\ns,kV\n0,0.69\n2,0.69\n", [1.0; 3]),
        ("t,Voltage (%)\n0,75\n2,75\n", [0.75; 3]),
        ("t,voltage_kV\n0,1.05\n2,1.05\n", [1.0; 3]),
        ("t,Vc,Va,Vb\n0,1,1,1\n1,1,1,1\n2,0.3,0.1,0.2\n", [0.1, 0.2, 0.3]),
        ("t,U L1-L2 [V],U L2-L3 [V],U L3-L1 [V]\n0,400,400,400\n1,400,400,400\n2,100,200,300\n", [0.25, 0.5, 0.75]),
    ] {
        assert_eq!(read_last(contents, TraceOptions::default()), expected, "{contents}");
    }
    let in_volts = TraceOptions { nominal_voltage: Some(690.0), ..Default::default() };
    assert!(read_trace("t,U (kV)\n0,0.69\n1,0.69\n", &in_volts).unwrap_err().contains("in the unit of the column"));
}

#[test]
fn options_name_the_columns_the_format_and_the_start() {
    let options = TraceOptions {
        time_column: Some("when".into()),
        time_format: Some("%d/%m/%Y %H:%M".into()),
        frequency_column: Some("East".into()),
        start_s: 30.0,
        ..Default::default()
    };
    let trace = read_trace("when,west,east\n01/02/2024 23:59,50,60\n02/02/2024 00:00,50,59\n", &options).unwrap();
    assert_eq!((trace.interpolate_frequency_hz(0.0), trace.get_duration_s()), (Some(59.5), 30.0));
}

#[test]
fn time_format_accepts_the_composite_and_zone_specifiers_of_strftime() {
    for (format, first, second, duration_s) in [
        ("%+", "2025-01-01T00:00:00Z", "2025-01-01T01:00:02.5+01:00", 2.5),
        ("%c", "Sun Jul  8 00:34:00 2001", "Sun Jul  8 00:34:02 2001", 2.0),
        ("%v %r %Z", "8-Jul-2001 11:59:59 AM CEST", "8-Jul-2001 12:00:01 PM CEST", 2.0),
        ("%s%.f", "1730000000.5", "1730000002", 1.5),
        ("%x %X", "07/08/01 00:00:00", "07/09/01 00:00:00", 86_400.0),
    ] {
        let options = TraceOptions { time_format: Some(format.into()), ..Default::default() };
        let trace = read_trace(format!("t,f\n{first},50\n{second},50\n"), &options);
        assert_eq!(trace.map(|trace| trace.get_duration_s()), Ok(duration_s), "{format}");
    }
}

#[test]
fn an_ambiguous_or_defective_file_is_rejected_with_its_cause() {
    for (contents, expected) in [
        ("", "no row names a time column"),
        ("0,50\n1,50\n", "line 1 is \"0,50\""),
        ("t\0,\0f\0", "line 1 contains a NUL byte"),
        ("t,f\n0,50\n", "1 rows below the header"),
        ("t,freq_a,freq_b\n0,50,50\n1,50,50\n", "[\"freq_a\", \"freq_b\"], do not identify the grid's frequency"),
        ("t,va,vb\n0,1,1\n1,1,1\n", "set voltage_columns"),
        ("t,f\n0,50,035\n1,50,036\n", "line 2 has 3 cells, but the header has 2"),
        ("t,f\r\n0,50\r\n\r\n1,5O\r\n", "line 4: \"5O\" in column \"f\" is not a number"),
        ("t,f\n0,NaN\n1,50\n", "column \"f\" has 1 numbers"),
        ("t,f\n0,50\n2,50\n2,50\n", "line 4: time \"2\" follows \"2\": times must increase"),
        ("dtm,f\n43686.66111,50\n43686.66112,50\n", "their unit is unknown; set time_unit"),
        ("t,f\n0,35\n1,36\n", "line 2: \"35\" in column \"f\" starts the frequency"),
        ("t,v\n0,0\n1,0\n", "set nominal_voltage"),
        ("t,f\n01/02/2024 23:59,50\n02/02/2024 00:00,50\n", "line 3: time \"02/02/2024 00:00\" fits both"),
        ("t,f\nnoon,50\nlater,50\n", "line 2: time \"noon\" has an unknown format"),
        ("t,f\n2024-01-01 00:00:00,50\n2024-01-01 00:61:00,50\n", "line 3"),
        ("t,f\n0,50\n#DIV/0!,49\n2,50\n", "line 3: time \"#DIV/0!\" is not a number"),
        ("t,f\n0,50\n####,49\n2,50\n", "line 3: time \"####\" is not a number"),
        ("t,f\n0,50\n1,50\n2,0\n", "line 4: \"0\" in column \"f\" is outside 40 to 60 Hz"),
        ("t,f\n0,50\n1,inf\n2,50\n", "line 3: \"inf\" in column \"f\" is not a number"),
        ("t,f,note\n0,50,\n1,50,\"open\n2,49,\n3,49,\n", "line 3 has a quoted cell"),
        ("t (ms);f\n1.000;50\n2.000;49,5\n", "line 3: \"49,5\" has a decimal comma"),
        ("t,f\n202503011000,50\n202503011001,50\n", "set time_unit"),
        ("t,f\n155258,50\n155259,50\n", "set time_unit"),
        ("t,f\n0.66111,50\n0.66112,50\n", "set time_unit"),
        ("Time (cycles),f\n0,50\n1,50\n", "set time_unit"),
        ("Time (s),f\n1565365920000,50\n1565365922000,50\n", "set time_unit"),
        ("t,f\n00:01,50\n00:02,50\n", "set time_format"),
        ("t,f\n2025-03-30 01:30,50\n2025-03-30 01:45,50\n2025-03-30 03:00,50\n", "daylight saving time"),
        ("t,Nominal frequency,measured\n0,50,49\n1,50,49\n", "[\"Nominal frequency\"], do not identify"),
        ("t,f,DCVoltage\n0,50,800\n1,50,800\n", "do not identify the grid's voltage; set voltage_columns"),
        (
            "t,volt_low,volt_mean,volt_high\n0,1,1,1\n1,1,1,1\n",
            "do not identify the grid's voltage; set voltage_columns",
        ),
        ("t,v\n0,0.69\n1,0.69\n", "line 2: \"0.69\" in column \"v\" could be in pu or in kV"),
        ("t,v\n0,230\n1,230\n2,9999\n", "line 4: \"9999\" in column \"v\" is outside 0 to 1.4 pu"),
        ("t,v\n0,230\n1,230\n2,-1\n", "line 4: \"-1\" in column \"v\" is outside"),
        ("t,v1,v2,v3\n0,230,115,230\n1,230,115,230\n", "set nominal_voltage"),
    ] {
        let reason = read_trace(contents, &TraceOptions::default()).unwrap_err();
        assert!(reason.contains(expected), "{contents:?}: {reason}");
    }
}

#[test]
fn a_trace_that_starts_in_a_sag_does_not_show_its_nominal_voltage() {
    let rows = (0..30).map(|row| format!("{row},{}\n", if row < 10 { 184 } else { 230 }));
    let reason =
        read_trace(format!("t,Voltage (V)\n{}", rows.collect::<String>()), &TraceOptions::default()).unwrap_err();
    assert!(reason.starts_with("line 12") && reason.ends_with("set nominal_voltage"), "{reason}");
}

#[test]
fn an_ambiguous_unit_separator_or_initial_voltage_is_refused() {
    let format_voltage = |index| format!("{index},{}\n", if index < 60 { 297 } else { 398 });
    let sag = format!("time (s),voltage (V)\n{}", String::from_iter((0..90).map(format_voltage)));
    for (text, expected) in [
        (format!("time,f\n{}", String::from_iter((0..500).map(|time| format!("{time},60\n")))), "set time_unit"),
        ("time (0.1 s),f\n0,60\n1,60\n".into(), "set time_unit"),
        ("time (s)\tvoltage (V)\n0\t990\n1\t990\n2\t1,005\n".into(), "line 4: \"1,005\""),
        ("time (s);voltage (V)\n0;990\n1;990\n2;1.005\n".into(), "line 4: \"1.005\""),
        ("time (ms)\tf\n0\t60\n1,000\t60\n2,000\t60\n".into(), "line 3: \"1,000\""),
        ("time (hundredths of a second),f\n0,60\n1,60\n".into(), "set time_unit"),
        ("time (seconds times ten),f\n0,60\n1,60\n".into(), "set time_unit"),
        ("time (milli-seconds),f\n0,60\n1,60\n".into(), "set time_unit"),
        (sag.clone() + &String::from_iter((90..110).map(|time| format!("{time},0\n"))), "set nominal_voltage"),
        ("time_m_sec,f\n0,60\n1,60\n".into(), "set time_unit"),
        ("time_u_s,f\n0,60\n1,60\n".into(), "set time_unit"),
        ("time (quarter hours),f\n0,60\n1,60\n".into(), "set time_unit"),
        (
            sag.clone() + &String::from_iter((0..30).map(|row| format!("{},{}\n", 90 + row, 300 - 10 * row))),
            "set nominal_voltage",
        ),
        (sag, "set nominal_voltage"),
    ] {
        let error = read_trace(&text, &TraceOptions::default()).err().unwrap_or_default();
        assert!(error.contains(expected), "{error:?} for {:?}", text.lines().next());
    }
}

#[test]
fn a_mark_that_may_separate_thousands_needs_decimal_mark() {
    let read_frequency = |rows: &str, decimal_mark| {
        let options = TraceOptions { decimal_mark, ..TraceOptions::default() };
        read_trace(format!("time (ms);f\n{rows}"), &options).map(|trace| trace.interpolate_frequency_hz(1.0))
    };
    for (rows, mark, expected) in [
        ("0;60\n1.024;60\n2.048;61\n", ',', 60.0),
        ("0;50\n1000;50,125\n", ',', 50.125),
        ("0;50\n1,000.0;50.5\n", '.', 50.5),
    ] {
        assert!(read_frequency(rows, None).is_err(), "{rows}");
        assert_eq!(read_frequency(rows, Some(mark)), Ok(Some(expected)));
    }
    assert!(read_frequency("0;60\n1.024;60\n", None).unwrap_err().contains("set decimal_mark"));
    assert_eq!(read_frequency("0;50,5\n1000;50,125\n", None), Ok(Some(50.125)));
    assert!(read_frequency("0;50\n1000;5.0\n", Some(',')).unwrap_err().contains("is not a number"));
    assert!(read_frequency("0;50\n1000;50\n", Some(';')).unwrap_err().contains("decimal_mark is"));
}

#[test]
fn missing_samples_between_the_only_two_read_as_a_failed_sensor() {
    let missing_rows = String::from_iter((1..100).map(|time| format!("{time},\n")));
    let trace = read_trace(format!("time (s),f\n0,60\n{missing_rows}100,59\n"), &TraceOptions::default()).unwrap();
    assert!(trace.interpolate_frequency_hz(50.0).unwrap().is_nan());
}

#[test]
fn a_sensor_fails_from_the_tenth_missing_sample_on_whatever_the_rounding() {
    for (first_index, missing_count) in (1..80).flat_map(|first_index| [(first_index, 9), (first_index, 10)]) {
        let format_row = |index: u32| {
            let value = if (first_index..first_index + missing_count).contains(&index) { "" } else { "60" };
            format!("{:.2},{value}\n", f64::from(index) / 50.0)
        };
        let contents = format!("time (s),f\n{}", String::from_iter((0..1000).map(format_row)));
        let trace = read_trace(contents, &TraceOptions::default()).unwrap();
        let frequency_hz = trace.interpolate_frequency_hz(f64::from(first_index) / 50.0).unwrap();
        assert_eq!(frequency_hz.is_nan(), missing_count == 10, "first_index={first_index}");
    }
}
