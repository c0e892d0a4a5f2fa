//! The checker, the recording and the export, on simulated runs and on edited copies of them.

mod changes;
mod clean_runs;
mod clocks;
mod commands;
mod conditions;
mod device_pairs;
mod early_votes;
mod export;
mod faulty_replica;
mod feedback;
mod fixture;
mod html;
mod inverter;
mod miss_causes;
mod planted_violations;
mod recording;
mod replacements;
mod replay;
mod ride_through;
mod runs;
mod switches;
mod verdict;
mod wire_format;
