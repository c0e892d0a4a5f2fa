//! Reading trace files.

use quorumloop_controller::{Trace, TraceOptions};

fn read_trace(contents: impl AsRef<[u8]>, options: &TraceOptions) -> Result<Trace, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    Trace::read_file(file.path(), options).map_err(|error| error.reason)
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
        "time,f\n15:52:00,50\n15:52:02,49.5\n",
        "# comment\ntime,f\n1565365920000,50\n1565365922000,49.5\n",
        "t,f\n0,50\n0.5,NaN\n1,\n1.5,#N/A\n2,49.5\n",
    ];
    let expected = read_trace(reference, &TraceOptions::default()).unwrap();
    assert_eq!([-1.0, 1.0, 9.0].map(|time_s| expected.interpolate_frequency_hz(time_s).unwrap()), [50.0, 49.75, 49.5]);
    assert_eq!((expected.get_nominal_frequency_hz(), expected.interpolate_voltages_pu(0.0)), (Some(50.0), None));
    for contents in texts.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        let trace = read_trace(contents, &TraceOptions::default());
        assert_eq!(trace.as_ref(), Ok(&expected), "{}", String::from_utf8_lossy(contents));
    }
}

#[test]
fn a_long_gap_reads_as_a_failed_sensor() {
    let trace = read_trace("t,f\n0,60\n1,60\n2,60\n3,59\n60,61\n", &TraceOptions::default()).unwrap();
    let [before, within, after] = [3.0, 30.0, 60.0].map(|time_s| trace.interpolate_frequency_hz(time_s).unwrap());
    assert!(before == 59.0 && within.is_nan() && after == 61.0, "{before}, {within}, {after}");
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
fn an_ambiguous_or_defective_file_is_rejected_with_its_cause() {
    for (contents, expected) in [
        ("", "no row names a time column"),
        ("0,50\n1,50\n", "line 1 is \"0,50\""),
        ("t,f\n0,50\n", "1 rows below the header"),
        ("t,freq_a,freq_b\n0,50,50\n1,50,50\n", "[\"freq_a\", \"freq_b\"] are ambiguous; set frequency_column"),
        ("t,va,vb\n0,1,1\n1,1,1\n", "set voltage_columns"),
        ("t,f\n0,50,035\n1,50,036\n", "line 2 has 3 cells, but the header has 2"),
        ("t,f\r\n0,50\r\n\r\n1,5O\r\n", "line 4: \"5O\" in column \"f\" is not a number"),
        ("t,f\n0,NaN\n1,50\n", "column \"f\" has 1 numbers"),
        ("t,f\n0,50\n2,50\n2,50\n", "line 4: time \"2\" is not after"),
        ("dtm,f\n43686.66111,50\n43686.66112,50\n", "could be a spreadsheet date or seconds"),
        ("t,f\n0,35\n1,36\n", "the frequency starts at 35"),
        ("t,v\n0,0\n1,0\n", "set nominal_voltage"),
        ("t,f\n01/02/2024 23:59,50\n02/02/2024 00:00,50\n", "line 3: time \"02/02/2024 00:00\" fits both"),
        ("t,f\nnoon,50\nlater,50\n", "line 2: time \"noon\" has an unknown format"),
        ("t,f\n2024-01-01 00:00:00,50\n2024-01-01 00:61:00,50\n", "line 3"),
    ] {
        let reason = read_trace(contents, &TraceOptions::default()).unwrap_err();
        assert!(reason.contains(expected), "{contents:?}: {reason}");
    }
}
