//! The grid that a plant follows from a relay's record.

use std::f64::consts::{SQRT_2, TAU};

use quorumloop_controller::{GridTrace, math};
use quorumloop_trace::{TraceFile, TraceOptions};

use crate::comtrade::get_published_path;

/// An RMS value in pu, and an angle in degrees.
type Phasor = (f64, f64);

const BALANCED: [Phasor; 3] = [(1.0, 0.0), (1.0, -120.0), (1.0, 120.0)];

/// Reads 0.5 s of waveforms that change at 0.1 s. A channel is the fields from its name to its multiplier.
fn read_waveforms(channels: &[(&str, Phasor, Phasor)], options: &TraceOptions) -> Result<TraceFile, String> {
    let (directory, count) = (tempfile::tempdir().unwrap(), channels.len());
    let lines = String::from_iter((1..).zip(channels).map(|(number, (fields, ..))| format!("{number},{fields}\n")));
    let configuration = format!("Station,Relay,1999\n{count},{count}A,0D\n{lines}50\n1\n1000,500\n,\n,\nASCII\n1\n");
    let format_row = |index: u32| {
        let cells = channels.iter().map(|&(_, before, after)| {
            let (rms_pu, angle_deg) = if index < 100 { before } else { after };
            format!(",{}", 100.0 * rms_pu * SQRT_2 * math::sin(TAU * (f64::from(index) / 20.0 + angle_deg / 360.0)))
        });
        format!("{},{}\n", index + 1, String::from_iter(cells))
    };
    std::fs::write(directory.path().join("a.cfg"), configuration).unwrap();
    std::fs::write(directory.path().join("a.dat"), String::from_iter((0..500).map(format_row))).unwrap();
    TraceFile::read_file(&directory.path().join("a.cfg"), options).map_err(|error| error.reason)
}

fn create_phases(fields: [&'static str; 3], after: [Phasor; 3]) -> Vec<(&'static str, Phasor, Phasor)> {
    (0..3).map(|phase| (fields[phase], BALANCED[phase], after[phase])).collect()
}

#[track_caller]
fn expect_voltages(trace: &TraceFile, time_s: f64, expected: [f64; 3]) {
    let voltages = trace.interpolate_voltages_pu(time_s).unwrap();
    assert!(
        (0..3).all(|phase| (voltages[phase] - expected[phase]).abs() < 0.005),
        "{voltages:?}, expected {expected:?}"
    );
}

#[test]
fn a_ground_fault_raises_the_healthy_phases() {
    for faulted_pu in [0.0, 0.3] {
        let after = [(faulted_pu, 0.0), (1.73, -150.0), (1.73, 150.0)];
        let channels = create_phases(["UA,,,V,1", "UB,,,V,1", "UC,,,V,1"], after);
        let trace = read_waveforms(&channels, &TraceOptions::default()).unwrap();
        expect_voltages(&trace, 0.05, [1.0; 3]);
        expect_voltages(&trace, 0.4, [faulted_pu, 1.73, 1.73]);
    }
}

#[test]
fn a_record_whose_phases_all_rise_may_have_started_in_a_sag() {
    let channels = create_phases(["UA,,,V,1", "UB,,,V,1", "UC,,,V,1"], BALANCED.map(|(_, angle_deg)| (1.6, angle_deg)));
    assert!(read_waveforms(&channels, &TraceOptions::default()).unwrap_err().ends_with("set nominal_voltage"));
}

#[test]
fn a_channel_that_is_not_read_may_have_any_multiplier() {
    for fields in ["Spare,,,A,inf", "Spare,N,,V,-INF,NaN", "Spare,,,A,1.#INF00,-1.#IND00", "Spare,,,A,1e999"] {
        let mut channels = create_phases(["F5,A,,V,1", "F6,B,,V,1", "F7,C,,V,1"], BALANCED);
        channels.insert(0, (fields, BALANCED[0], BALANCED[0]));
        expect_voltages(&read_waveforms(&channels, &TraceOptions::default()).unwrap(), 0.4, [1.0; 3]);
    }
}

#[test]
fn the_third_line_to_line_voltage_follows_from_two_in_either_polarity() {
    // B and C are shorted through an impedance, so AB and CA fall to the square root of 0.75 + 0.1 * 0.1.
    let angle_deg = 6.587;
    let first = ((1.0, 30.0), (0.8718, angle_deg));
    for (fields, second_deg) in [
        (["VAB,,,V,1", "VBC,,,V,1"], -90.0),
        (["VAB,,,V,1", "VCB,,,V,1"], 90.0),
        (["Bus 1,AB,,kV,1", "Bus 2,BC,,kV,1"], -90.0),
    ] {
        let channels = [(fields[0], first.0, first.1), (fields[1], (1.0, second_deg), (0.2, second_deg))];
        let by_key = TraceOptions { voltage_columns: Some(vec!["#1".into(), "#2".into()]), ..Default::default() };
        for options in [TraceOptions::default(), by_key] {
            let trace = read_waveforms(&channels, &options).unwrap();
            expect_voltages(&trace, 0.05, [1.0; 3]);
            expect_voltages(&trace, 0.4, [0.8718, 0.2, 0.8718]);
        }
    }
}

#[test]
fn a_published_record_of_two_decaying_line_to_line_voltages_is_followed() {
    let trace =
        TraceFile::read_file(&get_published_path("line-to-line-1997-binary.cfg"), &TraceOptions::default()).unwrap();
    // The RMS values of U21, U32 and their sum over the first cycle, by NumPy's trapezoidal rule.
    let initial_volts = [3136.7, 3202.8, 3166.4];
    let nominal_volts = initial_volts.iter().sum::<f64>() / 3.0;
    expect_voltages(&trace, 0.0, initial_volts.map(|volts| volts / nominal_volts));
    assert!(trace.interpolate_voltages_pu(4.0).unwrap().iter().all(|voltage_pu| (0.2..0.23).contains(voltage_pu)));
}

#[test]
fn channels_with_unknown_names_and_no_phase_are_selected_only_by_a_key() {
    let strings = create_phases(["PV1,,,V,1", "PV2,,,V,1", "PV3,,,V,1"], BALANCED);
    assert!(read_waveforms(&strings, &TraceOptions::default()).unwrap_err().contains("set voltage_columns"));
    let mut channels = create_phases(["Va,,,V,1", "Vb,,,V,1", "Vc,,,V,1"], BALANCED);
    channels.push(("Rotor frequency,,,Hz,0,50", BALANCED[0], BALANCED[0]));
    assert!(read_waveforms(&channels, &TraceOptions::default()).unwrap_err().contains("set frequency_column"));
}
