//! Traces that feed a controller's channels.

use std::path::Path;

use quorumloop_controller::{
    Channel, Controller, Description, GridTrace, Input, NoisePlant, Registry, Setpoint, Source,
};
use quorumloop_trace::{FeedOptions, Sampling, TraceFile, TraceOptions};

struct IdleController(Vec<Channel>);

impl Controller for IdleController {
    type State = ();

    fn get_description(&self) -> Description {
        let indexes = Vec::from_iter(0..self.0.len());
        let sources = indexes.chunks(60).map(|indexes| Source::new(indexes[0].to_string(), indexes.to_vec()));
        Description {
            name: "idle".into(),
            channels: self.0.clone(),
            sources: sources.collect(),
            setpoints: vec![Setpoint::new("output", "", 0.0)],
            ..Description::default()
        }
    }

    fn get_initial_state(&self, _loop_id: u32) {}
    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}
}

/// Reads a trace for a controller with `channels`, whose plant cannot follow a grid.
pub fn read_for_channels(path: &Path, options: &TraceOptions, channels: Vec<Channel>) -> Result<TraceFile, String> {
    let mut registry = Registry::default();
    registry.register(IdleController(channels), NoisePlant::new, &[]).unwrap();
    TraceFile::read_for_controller(path, options, registry.get("idle").unwrap()).map_err(|error| error.reason)
}

pub fn map_channels<Name: ToString>(feeds: impl IntoIterator<Item = (Name, FeedOptions)>) -> TraceOptions {
    let channels = feeds.into_iter().map(|(name, feed)| (name.to_string(), feed));
    TraceOptions { channels: Some(channels.collect()), ..TraceOptions::default() }
}

fn read_csv(contents: impl AsRef<[u8]>, options: &TraceOptions) -> Result<TraceFile, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    let measured = [("level", "m"), ("power", "MW"), ("frequency", "Hz")].map(|(name, unit)| Channel::new(name, unit));
    read_for_channels(file.path(), options, [&measured[..], &[Channel::new_feedback("applied", "", 0)]].concat())
}

/// A channel that the trace does not feed stays -1.
fn sample_channels(trace: &TraceFile, time_s: f64) -> [f32; 4] {
    let mut channels = [-1.0; 4];
    trace.write_channels(time_s, &mut channels);
    channels
}

#[test]
fn columns_with_the_names_of_channels_feed_them_by_default() {
    let contents = "Plant log\nLevel (m);applied;Time (ms);POWER\n1,5;9;0;10\n2,5;9;2000;30\n";
    let trace = read_csv(contents, &TraceOptions::default()).unwrap();
    let expected = [[1.5, 10.0, -1.0, -1.0], [2.0, 20.0, -1.0, -1.0], [2.5, 30.0, -1.0, -1.0]];
    assert_eq!([0.0, 1.0, 9.0].map(|time_s| sample_channels(&trace, time_s)), expected);
    assert!(trace.has_channels() && !trace.has_grid() && trace.get_nominal_frequency_hz().is_none());
    let reason = read_csv("time,level\n,km\n0,1\n1,2\n", &TraceOptions::default()).unwrap_err();
    assert!(reason.contains("is in km, but the channel is in m"), "{reason}");
}

#[test]
fn the_key_channels_selects_scales_and_holds_columns() {
    let options = map_channels([
        ("level", FeedOptions { sampling: Some(Sampling::Hold), ..FeedOptions::new("füllhöhe") }),
        ("power", FeedOptions { scale: Some(1e-3), offset: 1.0, ..FeedOptions::new("#3") }),
        ("frequency", FeedOptions::new("f")),
    ]);
    let contents = "t,Füllhöhe,P (kW),f\n0,1,1000,50\n2,3,3000,49\n";
    let trace = read_csv(contents, &options).unwrap();
    assert_eq!(sample_channels(&trace, 1.0), [1.0, 3.0, 49.5, -1.0]);
    assert_eq!(trace.get_nominal_frequency_hz(), Some(50.0));
    assert!(trace.get_description().contains("channel    power from \"P (kW)\" in kW: 2.000 to 4.000 MW"));
}

#[test]
fn a_name_that_is_not_utf_8_is_selected_by_its_number() {
    let windows_1252 = b"t,F\xfcllh\xf6he\n0,1\n2,3\n";
    let trace = read_csv(windows_1252, &map_channels([("level", FeedOptions::new("#2"))])).unwrap();
    assert_eq!(sample_channels(&trace, 1.0)[0], 2.0);
    let reason = read_csv(b"Time (\xb5s),level\n0,1\n2,3\n", &TraceOptions::default()).unwrap_err();
    assert!(reason.contains("set time_unit"), "{reason}");
}

#[test]
fn a_wrong_mapping_is_rejected_with_its_cause() {
    let contents = "t,a,b (kW),c (mW),twice,twice\n0,1,1,1,1,1\n1,1,1,1,1,1\n";
    let map_column = |channel, column| map_channels([(channel, FeedOptions::new(column))]);
    let rms = FeedOptions { sampling: Some(Sampling::Rms), ..FeedOptions::new("a") };
    for (options, expected) in [
        (TraceOptions::default(), "channels are [\"level\", \"power\", \"frequency\"], and the file's columns are"),
        (map_column("depth", "a"), "has the key \"depth\", but the controller's measured channels are"),
        (map_column("applied", "a"), "has the key \"applied\""),
        (map_column("level", "z"), "channels.level names \"z\", but the columns are [\"t\", \"a\","),
        (map_column("level", "twice"), "use one of [\"#5\", \"#6\"]"),
        (map_column("power", "b"), "is in kW, but the channel is in MW"),
        (map_column("power", "c"), "scale = 0.000000001 }"),
        (map_channels([("level", rms)]), "needs a COMTRADE record"),
        (TraceOptions { frequency_column: Some("a".into()), ..Default::default() }, "cannot follow a grid"),
    ] {
        let reason = read_csv(contents, &options).unwrap_err();
        assert!(reason.contains(expected), "{reason}");
    }
}
