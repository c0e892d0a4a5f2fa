//! Adds a replica's recent samples, and the size of its history, to its report.

use quorumloop_client::report::{ColumnReport, HistoryUsage, LoopSample, NodeReport};
use quorumloop_controller::{Column, Indicator, Program};
use quorumloop_history::{History, HistoryReport, RecentSample, Usage};

/// Each indicator that is a column of `status`: its channel's index, and whether it is additive.
fn list_status_channels(program: &Program) -> impl Iterator<Item = (usize, bool)> {
    program.get_indicators().iter().filter_map(|indicator| match *indicator {
        Indicator::Column { channel_index } => Some((channel_index, false)),
        Indicator::AdditiveColumn { channel_index } => Some((channel_index, true)),
        _ => None,
    })
}

pub fn add_samples(mut report: NodeReport, program: &Program, history: &History) -> NodeReport {
    let HistoryReport { usages, lost_sample_count, .. } = history.create_report();
    report.counters.lost_sample_count = lost_sample_count;
    for (tier, Usage { size, hour_count }) in usages {
        report.history.insert(tier.get_name().into(), HistoryUsage { size, hour_count });
    }
    let (channels, columns) = (&program.get_description().channels, program.list_columns());
    let reconnection_index = columns.iter().position(|&column| column == Column::Reconnection).expect("it is listed");
    let convert_sample = |loop_id, RecentSample { period, values, program_hash, .. }: &RecentSample| {
        let find_value = |index: usize| Some(values[index]).filter(|value| value.is_finite());
        Some(LoopSample {
            period: *period,
            state: program.find_program(loop_id, *program_hash)?.describe_state(values).into(),
            values: list_status_channels(program).map(|(index, _)| find_value(index)).collect(),
            reconnection_s: find_value(reconnection_index).map(|remaining_s| remaining_s as u32),
        })
    };
    history.read_recent_samples(|samples| {
        for (&loop_id, samples) in samples {
            report
                .samples
                .insert(loop_id, samples.iter().filter_map(|sample| convert_sample(loop_id, sample)).collect());
            report.readings.extend(samples.back().map(|sample| (loop_id, sample.values[..channels.len()].into())));
        }
    });
    let describe_channel = |(index, is_additive): (usize, bool)| ColumnReport {
        name: channels[index].name.clone(),
        unit: channels[index].unit.clone(),
        is_additive,
    };
    NodeReport { columns: list_status_channels(program).map(describe_channel).collect(), ..report }
}
