//! Reading COMTRADE records.

use std::f64::consts::{SQRT_2, TAU};
use std::path::{Path, PathBuf};

use quorumloop_controller::{Channel, GridTrace, math};
use quorumloop_trace::{FeedOptions, GapPolicy, MissingValue, Sampling, TraceFile, TraceOptions, TransformerSide};

use crate::channels::{map_channels, read_for_channels};

/// Two sample rates, of which the second is 100 times lower.
const CONFIGURATION: &str = "Station,Relay,2013\n3,2A,1D\n1,Напряжение фазы,A,,V,0.5,1,0,-99,99,400,100,S\n\
                             2,I  b,B,,A,2,,500,-99,99,20,1,p\n1,Trip,,,0\n50\n2\n1000,4\n10,5\n\
                             01/02/2024,00:00:00.000000\n01/02/2024,00:00:00.001000\nFORMAT\n1\n";
const TIMES_S: [f64; 5] = [0.0, 0.001, 0.002, 0.003, 0.103];
/// The stored values of the two analog channels, and the status.
const ROWS: [(Option<i16>, i16, u16); 5] =
    [(Some(2), 1, 0), (Some(-4), 3, 0), (None, 5, 1), (Some(8), 7, 1), (Some(18), 9, 0)];

pub fn get_published_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/data/comtrade").join(name)
}

fn encode_data(format: &str, is_1991: bool) -> Vec<u8> {
    let encode_value = |value: Option<i16>| match format {
        "BINARY" => value.unwrap_or(if is_1991 { -1 } else { i16::MIN }).to_le_bytes().to_vec(),
        "BINARY32" => value.map_or(i32::MIN, i32::from).to_le_bytes().to_vec(),
        _ => value.map_or(f32::MIN, f32::from).to_le_bytes().to_vec(),
    };
    let encode_row = |(index, &(first, second, status)): (usize, &(Option<i16>, i16, u16))| {
        let (number, timestamp) = (index as u32 + 1, (TIMES_S[index] * 1e6).round() as u32);
        if format == "ASCII" {
            let first = first.map_or(if is_1991 { "" } else { " 99999" }.into(), |value| value.to_string());
            return format!("{number},{timestamp},{first}, {second},{status}\r\n").into_bytes();
        }
        let header = [number, timestamp].map(u32::to_le_bytes).concat();
        [header, encode_value(first), encode_value(Some(second)), status.to_le_bytes().to_vec()].concat()
    };
    ROWS.iter().enumerate().flat_map(encode_row).collect()
}

/// Writes `files` into a new directory, and reads the first for three channels.
fn read_files(files: &[(&str, &[u8])], options: &TraceOptions) -> Result<TraceFile, String> {
    let directory = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| std::fs::write(directory.path().join(name), bytes).unwrap());
    let channels = ["voltage", "current", "trip"].map(|name| Channel::new(name, ""));
    read_for_channels(&directory.path().join(files[0].0), options, channels.to_vec())
}

fn read_ascii(configuration: &str, data: &[u8], options: &TraceOptions) -> Result<TraceFile, String> {
    read_files(&[("a.cfg", configuration.replace("FORMAT", "ASCII").as_bytes()), ("a.dat", data)], options)
}

fn map_all_channels() -> TraceOptions {
    let columns = [("voltage", "напряжение фазы"), ("current", "i b"), ("trip", "Trip")];
    map_channels(columns.map(|(name, column)| (name, FeedOptions::new(column))))
}

/// An invalid reading is `None`.
fn sample_channels(trace: &TraceFile, time_s: f64) -> [Option<f32>; 3] {
    let mut channels = [f32::NAN; 3];
    trace.write_channels(time_s, &mut channels);
    channels.map(|value| value.is_finite().then_some(value))
}

#[test]
fn published_records_have_the_values_that_the_python_package_reads() {
    for name in ["line-fault-1999-binary", "line-to-line-1997-binary", "sample-2013-ascii"] {
        let text = std::fs::read_to_string(get_published_path(name).with_extension("csv")).unwrap();
        let rows: Vec<Vec<f64>> =
            text.lines().map(|line| line.split(',').map(|cell| cell.parse().unwrap()).collect()).collect();
        assert!(rows.len() >= 40);
        let numbers = 1..rows[0].len();
        let options = map_channels(numbers.clone().map(|number| (number, FeedOptions::new(&format!("#{number}")))));
        let channels = numbers.clone().map(|number| Channel::new(number.to_string(), "")).collect();
        let trace = read_for_channels(&get_published_path(name).with_extension("cfg"), &options, channels).unwrap();
        for row in rows {
            let mut readings = vec![f32::NAN; numbers.len()];
            trace.write_channels(row[0], &mut readings);
            let is_equal =
                |(&reading, expected): (&f32, &f64)| (f64::from(reading) - expected).abs() <= 1e-7 * expected.abs();
            assert!(readings.iter().zip(&row[1..]).all(is_equal), "{name}: {readings:?}, expected {row:?}");
        }
    }
}

#[test]
fn every_revision_format_encoding_and_file_name_gives_the_same_readings() {
    let check_files = |files: &[(&str, &[u8])]| {
        let trace = read_files(files, &map_all_channels()).unwrap();
        // The current is skewed by 0.5 ms. Its sample of 14 A is therefore at 3.5 ms.
        let expected = [
            (0.0005, [Some(0.5), Some(2.0), Some(0.0)]),
            (0.001, [Some(-1.0), Some(4.0), Some(0.0)]),
            (0.0015, [None, Some(6.0), Some(0.0)]),
            (0.002, [None, Some(8.0), Some(1.0)]),
            (0.0535, [Some(7.525), Some(16.0), Some(1.0)]),
            (1.0, [Some(10.0), Some(18.0), Some(0.0)]),
        ];
        let readings = expected.map(|(time_s, _)| (time_s, sample_channels(&trace, time_s)));
        assert_eq!(readings, expected, "{}", String::from_utf8_lossy(files[0].1));
    };
    for format in ["ASCII", "BINARY", "BINARY32", "FLOAT32"] {
        let (text, data) = (CONFIGURATION.replace("FORMAT", format), encode_data(format, false));
        let revision_1991 = text.replace(",2013", "").replace(",400,100,S", "").replace(",20,1,p", "");
        check_files(&[("a.cfg", revision_1991.as_bytes()), ("a.dat", &encode_data(format, true))]);

        let timestamped = text.replace("2\n1000,4\n10,5", "0\n0,5");
        let utf16 = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
        for configuration in [
            text.replace("2013", "1999").replace('\n', "\r\n").replace(',', " , ").as_bytes(),
            (text.to_lowercase().replace("\n1\n", "\n\x1a")).as_bytes(),
            text.replace(".000000", ".000000000").as_bytes(),
            timestamped.as_bytes(),
            timestamped.replace(".000000", ".000000000").replace("\n1\n", "\n1000\n").as_bytes(),
            &utf16,
        ] {
            check_files(&[("a.cfg", configuration), ("a.dat", &data)]);
        }
        check_files(&[("a.cfg", text.replace("10,5", "10,4").as_bytes()), ("a.dat", &data)]);
        check_files(&[("a.cfg", text.as_bytes()), ("a.dat", &[&data[..], &[0x1a; 128]].concat())]);
        check_files(&[("Fault.CFG", text.as_bytes()), ("FAULT.dat", &data)]);
        check_files(&[("a.DAT", &data), ("a.Cfg", text.as_bytes())]);
        let sections = format!(
            "--- file type: CFG ---\r\n{text}--- File Type: HDR ---\r\nNotes\r\n--- file type: DAT {format}: {} ---\r\n",
            data.len()
        );
        check_files(&[("a.CFF", &[sections.as_bytes(), &data, b"\r\n"].concat())]);
    }
}

#[test]
fn keys_convert_between_primary_and_secondary_values_and_bridge_missing_samples() {
    let read_sample = |options: TraceOptions, time_s| {
        sample_channels(&read_ascii(CONFIGURATION, &encode_data("ASCII", false), &options).unwrap(), time_s)
    };
    let select_side = |side| TraceOptions { transformer_side: Some(side), ..map_all_channels() };
    assert_eq!(read_sample(select_side(TransformerSide::Primary), 1.0), [Some(40.0), Some(18.0), Some(0.0)]);
    assert_eq!(read_sample(select_side(TransformerSide::Secondary), 1.0), [Some(10.0), Some(0.9), Some(0.0)]);
    let interpolated = TraceOptions { gaps: Some(GapPolicy::Interpolate), ..map_all_channels() };
    assert_eq!(read_sample(interpolated, 0.002)[0], Some(2.0));
    let marked = TraceOptions { missing_values: vec![MissingValue::Number(10.0)], ..map_all_channels() };
    assert_eq!(read_sample(marked, 1.0), [None, Some(18.0), Some(0.0)]);
}

#[test]
fn rms_values_follow_a_sag_and_are_invalid_where_the_sample_rate_is_too_low() {
    // 16.67 samples per cycle, of 200 V for 0.1 s and then 100 V. From 0.2 s there are 2 samples per cycle.
    let configuration = CONFIGURATION.replace("50\n2\n1000,4\n10,5", "60\n2\n1000,201\n120,210");
    let format_row = |index: u32| {
        let volts = if index < 100 { 200.0 } else { 100.0 } * SQRT_2 * math::sin(TAU * 0.06 * f64::from(index));
        format!("{},,{},0,0\n", index + 1, 2.0 * (volts - 1.0))
    };
    let options = map_channels([("voltage", FeedOptions { sampling: Some(Sampling::Rms), ..FeedOptions::new("#1") })]);
    let trace = read_ascii(&configuration, String::from_iter((0..210).map(format_row)).as_bytes(), &options).unwrap();
    for (times_ms, expected) in [(0..100, 200.0), (118..200, 100.0)] {
        for time_ms in times_ms {
            let volts = sample_channels(&trace, f64::from(time_ms) / 1000.0)[0].unwrap();
            assert!((volts / expected - 1.0).abs() < 0.003, "{volts} V at {time_ms} ms");
        }
    }
    assert_eq!(sample_channels(&trace, 0.21)[0], None);
}

#[test]
fn a_plant_follows_the_rms_phase_voltages_of_a_relay_record() {
    let path = get_published_path("line-fault-1999-binary.cfg");
    let trace = TraceFile::read_file(&path, &TraceOptions::default()).unwrap();
    assert_eq!((trace.get_nominal_frequency_hz(), trace.interpolate_frequency_hz(0.0)), (Some(50.0), None));
    // The relay's own magnitudes are the reference. They lag the waveforms, so only steady parts are compared.
    let magnitudes = ["Vag", "Vbg", "Vcg"].map(|phase| format!("SRC 1 {phase} Mag"));
    let options = TraceOptions { voltage_columns: Some(magnitudes.to_vec()), ..TraceOptions::default() };
    let reference = TraceFile::read_file(&path, &options).unwrap();
    for time_s in [0.0, 0.3, 0.55, 0.8, 1.6] {
        let [voltages, expected] = [&trace, &reference].map(|trace| trace.interpolate_voltages_pu(time_s).unwrap());
        let is_near = |phase: usize| (voltages[phase] - expected[phase]).abs() < 0.05;
        assert!((0..3).all(is_near), "{voltages:?} at {time_s} s, expected {expected:?}");
    }
    let error =
        TraceFile::read_file(&get_published_path("sample-2013-ascii.cfg"), &TraceOptions::default()).unwrap_err();
    assert!(error.reason.starts_with("none of [\"IA\", \"IB\"") && error.reason.ends_with("or channels"), "{error}");
}

#[test]
fn phase_voltages_without_a_phase_field_are_found_by_name() {
    let directory = tempfile::tempdir().unwrap();
    let configuration = "Station,Recorder\n5,5A,0D\n1,UC,,,kV,1\n2,UA,,,kV,1\n3,UB,,,kV,1\n4,UAB,,,kV,1\n5,F,,,Hz,0.1\n\
                         60\n1\n1,3\n,\n,\nASCII\n";
    std::fs::write(directory.path().join("a.cfg"), configuration).unwrap();
    std::fs::write(directory.path().join("a.dat"), "1,,10,10,10,17,600\n2,,10,10,10,17,600\n3,,3,1,2,3,590\n").unwrap();
    let trace = TraceFile::read_file(&directory.path().join("a.cfg"), &TraceOptions::default()).unwrap();
    assert_eq!(trace.interpolate_voltages_pu(2.0), Some([0.1, 0.2, 0.3]));
    assert_eq!(trace.interpolate_frequency_hz(2.0), Some(59.0));
}

#[test]
fn a_defective_record_is_rejected_with_its_cause() {
    let data = String::from_utf8(encode_data("ASCII", false)).unwrap();
    for (original, replacement, expected) in [
        ("3,2A,1D", "3,two,1D", "line 2 of the COMTRADE configuration: field 2 is \"two\""),
        ("3,2A,1D", "3,1A,1D", "field 1 is \"3\", expected the sum of 1 and 1 channels"),
        ("3,2A,1D", "2,1A,1D", "line 5 of the COMTRADE configuration"),
        ("3,2A,1D", "100000000001,2A,99999999999D", "ends before its last channel"),
        ("0.5,1,", "0,5,1,", "line 3 of the COMTRADE configuration: field 14 is \"S\", expected at most 13 fields"),
        ("10,5", "10,3", "expected a sample number of at least 4"),
        ("10,5", "10,4000000000", "the data has 5 samples, expected the 4000000000"),
        ("FORMAT", "TEXT", "expected ASCII, BINARY, BINARY32 or FLOAT32"),
        ("FORMAT", "BINARY", "check that the data is complete and belongs to the configuration"),
        ("4,3000,", "2,3000,", "sample 4 has the sample number 2, expected 4"),
        ("5,103000,", "6,103000,", "sample 5 has the sample number 6, expected 5"),
        ("1000,4\n10,5", "1000,2\n10,3", "the data has 5 samples, expected the 3"),
        ("5,103000,", "5,903000,", "lasts 0.903 s by its timestamps, but 0.103 s by the sample rates"),
        (" 7,1", " 7,2", "sample 4: 2 in channel \"Trip\" is a status, expected 0 or 1"),
        ("0.5,1,", "inf,1,", "field 6 is \"inf\", expected a finite multiplier"),
        (",8, 7,", ",8,", "sample 4 of the ASCII data has 4 fields, expected 5"),
        (",8, 7,", ",8,x,", "sample 4 of the ASCII data: field 4 is \"x\""),
    ] {
        let [configuration, data] = [CONFIGURATION, &data].map(|text| text.replace(original, replacement));
        let reason = read_ascii(&configuration, data.as_bytes(), &map_all_channels()).unwrap_err();
        assert!(reason.contains(expected), "{replacement}: {reason}");
    }
    let reason = read_files(&[("a.cfg", CONFIGURATION.as_bytes())], &map_all_channels()).unwrap_err();
    assert!(reason.contains("a.dat: No such file"), "{reason}");
}

#[test]
fn binary_data_that_contradicts_its_configuration_is_rejected() {
    let (text, data) = (CONFIGURATION.replace("FORMAT", "BINARY"), encode_data("BINARY", false));
    let timestamped = text.replace("2\n1000,4\n10,5", "0\n0,5");
    for (data, expected) in [
        ([&[0, 0], &data[..]].concat(), "sample 1 has the sample number 65536, expected 1"),
        ([&data[..], b"end"].concat(), "the data has 73 bytes, expected 5 samples of 14 bytes"),
        (data[..69].to_vec(), "the data has 69 bytes"),
        (data[14..].to_vec(), "the data has 4 samples, expected the 5"),
        ([&data[..56], &[0; 14]].concat(), "sample 5 has the sample number 0, expected 5"),
        (data.repeat(2), "the data has 10 samples, expected the 5"),
        (encode_data("BINARY32", false), "the data has 90 bytes"),
    ] {
        for configuration in [&text, &timestamped] {
            let files = [("a.cfg", configuration.as_bytes()), ("a.dat", &data)];
            let reason = read_files(&files, &map_all_channels()).unwrap_err();
            assert!(reason.contains(expected), "{reason}");
        }
    }
}

#[test]
fn either_correction_that_the_error_proposes_gives_the_times() {
    let text = CONFIGURATION.replace("2\n1000,4\n10,5", "1\n1000,5");
    let read_duration_s = |text: &str| {
        read_ascii(text, &encode_data("ASCII", false), &map_all_channels()).map(|trace| trace.get_duration_s() as f32)
    };
    assert!(read_duration_s(&text).unwrap_err().contains("set the sample rate to 0"));
    assert_eq!(read_duration_s(&text.replace("1000,5", "0,5")), Ok(0.103));
    assert_eq!(read_duration_s(&text.replace("FORMAT\n1", "FORMAT\n0")), Ok(0.004));
}

#[test]
fn integers_that_are_declared_as_floats_are_refused() {
    let (text, data) = (CONFIGURATION.replace("FORMAT", "FLOAT32"), encode_data("BINARY32", false));
    let error = read_files(&[("a.cfg", text.as_bytes()), ("a.dat", &data)], &map_all_channels()).err();
    assert!(error.as_ref().is_some_and(|error| error.contains("declare it as BINARY32")), "{error:?}");
}
