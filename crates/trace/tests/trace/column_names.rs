//! Which columns of a CSV file are selected without a key.

use quorumloop_controller::GridTrace;
use quorumloop_trace::TraceOptions;

use crate::csv_file::read_trace;

/// Returns the frequency and the voltages after 1 s.
fn read_grid(header: &str, options: &TraceOptions) -> Result<(Option<f64>, Option<[f64; 3]>), String> {
    let trace = read_trace(format!("{header}\n0,50,100\n1,49,100\n"), options)?;
    Ok((trace.interpolate_frequency_hz(1.0), trace.interpolate_voltages_pu(1.0)))
}

#[test]
fn a_known_name_is_selected_in_any_spelling_and_with_a_unit() {
    for header in ["t,f,v", "TIME_S,FREQUENCY_HZ,VOLTAGE_KV", "Elapsed time (s),Grid Frequency [Hz],U (V)", "t,Hz,va"] {
        assert_eq!(read_grid(header, &TraceOptions::default()), Ok((Some(49.0), Some([1.0; 3]))), "{header}");
    }
}

#[test]
fn any_other_name_is_selected_only_by_a_key() {
    for name in ["PV1 Voltage", "PV Voltage", "String 2 voltage", "Voltage (DC)", "Voltage PV1", "Excitation volts"] {
        let header = format!("time,frequency,{name}");
        let reason = read_grid(&header, &TraceOptions::default()).unwrap_err();
        assert!(reason.contains(name) && reason.contains("set voltage_columns"), "{reason}");
        for (names, expected) in [(vec![], None), (vec![name.into()], Some([1.0; 3]))] {
            let options = TraceOptions { voltage_columns: Some(names), ..Default::default() };
            assert_eq!(read_grid(&header, &options), Ok((Some(49.0), expected)), "{name}");
        }
    }
    for name in ["Rotor frequency", "Frequency (nominal)", "Frequency 2"] {
        let header = format!("time,{name},voltage");
        assert!(read_grid(&header, &TraceOptions::default()).unwrap_err().contains("set frequency_column"), "{name}");
        for (key, expected) in [("", None), (name, Some(49.0))] {
            let options = TraceOptions { frequency_column: Some(key.into()), ..Default::default() };
            assert_eq!(read_grid(&header, &options), Ok((expected, Some([1.0; 3]))), "{name}");
        }
    }
    for name in ["V dc", "UV", "V_pv1", "U Batt"] {
        assert_eq!(read_grid(&format!("t,f,{name}"), &TraceOptions::default()), Ok((Some(49.0), None)), "{name}");
    }
    assert!(read_grid("Response time (s),f,v", &TraceOptions::default()).unwrap_err().contains("set time_column"));
}

#[test]
fn a_known_name_is_selected_beside_similar_ones() {
    let contents = "uptime,time,Nominal frequency,frequency,PV1 Voltage,voltage\n7,0,50,50,600,230\n9,1,50,49,0,230\n";
    let trace = read_trace(contents, &TraceOptions::default()).unwrap();
    assert_eq!((trace.interpolate_frequency_hz(1.0), trace.interpolate_voltages_pu(1.0)), (Some(49.0), Some([1.0; 3])));
}
