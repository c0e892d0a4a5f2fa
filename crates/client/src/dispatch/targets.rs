//! Names the loops that a command addresses.

use quorumloop_alarm::format_loops;
use quorumloop_configuration::Configuration;
use quorumloop_wire::LoopId;

const LISTED_SITE_COUNT_MAX: usize = 4;

/// Formats ascending `loops` as `loops 3 to 5`. With several sites it adds theirs.
pub fn describe_loops(configuration: &Configuration, loops: &[LoopId]) -> String {
    let text = format_loops(loops);
    if configuration.sites.len() == 1 {
        return text;
    }
    let sites = configuration.sites.iter().filter(|site| site.loops.iter().any(|id| loops.binary_search(id).is_ok()));
    let names: Vec<_> = sites.map(|site| site.name.as_str()).collect();
    match names.len() {
        ..=LISTED_SITE_COUNT_MAX => format!("{text} ({})", names.join(", ")),
        site_count => format!("{text} ({site_count} sites)"),
    }
}
