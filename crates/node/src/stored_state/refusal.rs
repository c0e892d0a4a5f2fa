//! Tells an operator which changed settings keep a replica from using its stored state, and how to go on.

use quorumloop_controller::{ConversionError, Retention};
use quorumloop_engine::Layout;
use std::fmt;

/// In a data directory: copies of other replicas' checkpoint files, for loops that move to this one.
pub const IMPORT_DIRECTORY: &str = "import";
const LISTED_LOOP_COUNT_MAX: usize = 4;

/// Why one loop cannot be carried over. A string is the loop's name.
pub enum Obstacle {
    Conversion(ConversionError),
    Removed(String),
    MovedAway(String),
    MovedHere(String),
    /// The controller's results depend on the loop's number, which has changed.
    Renumbered(String),
}

/// The obstacles to one change of the layout.
pub struct Refusal {
    earlier: Layout,
    current: Layout,
    retention: Option<Retention>,
    conversion_error: Option<ConversionError>,
    removed: Vec<String>,
    moved_away: Vec<String>,
    moved_here: Vec<String>,
    renumbered: Vec<String>,
}

fn format_loops(names: &[String]) -> String {
    let listed = names[..names.len().min(LISTED_LOOP_COUNT_MAX)].join(", ");
    match names.len().saturating_sub(LISTED_LOOP_COUNT_MAX) {
        0 => listed,
        count => format!("{listed} and {count} more"),
    }
}

impl Refusal {
    pub fn new(earlier: &Layout, current: &Layout, retention: Option<Retention>) -> Self {
        let (conversion_error, removed, moved_away, moved_here, renumbered) = Default::default();
        Self {
            earlier: earlier.clone(),
            current: current.clone(),
            retention,
            conversion_error,
            removed,
            moved_away,
            moved_here,
            renumbered,
        }
    }

    /// An obstacle to another change is reported at the next start.
    pub fn add_obstacle(&mut self, earlier: &Layout, obstacle: Obstacle) {
        match obstacle {
            _ if *earlier != self.earlier => {}
            Obstacle::Conversion(error) => _ = self.conversion_error.get_or_insert(error),
            Obstacle::Removed(name) => self.removed.push(name),
            Obstacle::MovedAway(name) => self.moved_away.push(name),
            Obstacle::MovedHere(name) => self.moved_here.push(name),
            Obstacle::Renumbered(name) => self.renumbered.push(name),
        }
    }

    fn list_causes(&self) -> Vec<String> {
        let (earlier, current, mut causes) = (&self.earlier, &self.current, Vec::new());
        if let Some(error) = &self.conversion_error {
            if earlier.period_ns != current.period_ns {
                let [earlier_us, current_us] = [earlier, current].map(|layout| layout.period_ns as f64 / 1e3);
                causes.push(format!("period_us was {earlier_us} and is {current_us}"));
            }
            if earlier.controller != current.controller {
                causes.push(format!("the controller was {} and is {}", earlier.controller, current.controller));
            }
            causes.push(error.to_string());
        }
        if !self.removed.is_empty() {
            causes.push(format!(
                "no [[site]] name and loop_count cover the stored loops {} (a renamed site needs its former name as `id`)",
                format_loops(&self.removed)
            ));
        }
        if !self.renumbered.is_empty() {
            causes.push(format!(
                "loop_count or the order of the sites gives the loops {} other numbers, and the controller's results \
                 depend on loop_id (adapt it to the new numbers)",
                format_loops(&self.renumbered)
            ));
        }
        for (names, direction) in [(&self.moved_away, "to"), (&self.moved_here, "here from")] {
            if !names.is_empty() {
                causes.push(format!(
                    "the placement moves the loops {} {direction} other replicas (copy this file from one former replica \
                     into {IMPORT_DIRECTORY}/ in the data directory of each new one)",
                    format_loops(names)
                ));
            }
        }
        causes
    }

    fn describe_choices(&self) -> &'static str {
        match &self.conversion_error {
            Some(ConversionError::NotConverted) => {
                "\"commands\", which keeps the operator commands and gives the controller its initial state. \
                 \"everything\" also keeps the controller's state, which is right only if that has kept its meaning, and \
                 \"nothing\" keeps neither"
            }
            Some(ConversionError::StateSize { .. }) => {
                "\"commands\", which keeps the operator commands and gives the controller its initial state. \
                 \"nothing\" discards the commands too"
            }
            Some(_) => "\"nothing\", which discards the state and the operator commands of every loop",
            None if self.retention.is_some() => "\"nothing\", which discards the state and the commands of every loop",
            None => "\"everything\", which keeps the state of every loop that remains",
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "its state was stored under other settings: {}. Restore those settings, or put this line at the top of the \
             configuration on every host: carry_over.{} = {}",
            self.list_causes().join("; "),
            self.earlier.compute_change_id(&self.current),
            self.describe_choices()
        )
    }
}
