//! Tells an operator which changed settings keep a replica from using its stored state, and how to go on.

use crate::StorageError;
use quorumloop_controller::{ConversionError, Retention};
use quorumloop_engine::{Cluster, EarlierLayout, Layout};
use quorumloop_wire::Time;
use std::fmt;
use std::path::Path;

/// In a data directory: copies of other replicas' checkpoint files, for loops that move to this one.
pub const IMPORT_DIRECTORY: &str = "import";
const LINE_INSTRUCTION: &str = "put this line at the top of the configuration on every host";
const LISTED_LOOP_COUNT_MAX: usize = 4;

/// Why one loop cannot be carried over. A string is the loop's name.
pub enum Obstacle {
    Conversion(String, ConversionError),
    Removed(String),
    MovedAway(String),
    MovedHere(String),
    /// The controller's results depend on the loop's number, which has changed.
    Renumbered(String),
}

/// Why an import cannot be used as it is. A string is the key in `carry_over` that accepts it.
pub enum ImportObstacle {
    InvalidCertificate,
    UnknownKeys(String),
    SingleFile(String),
    NoWitness(String),
}

/// Keeps the first refusal of a start. The others are reported at the next one.
pub struct Refusals<'a> {
    cluster: &'a Cluster,
    change: Option<Refusal>,
    import: Option<StorageError>,
}

impl<'a> Refusals<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, change: None, import: None }
    }

    pub fn add_obstacle(&mut self, earlier: &EarlierLayout, obstacle: Obstacle) {
        let refusal = self.change.get_or_insert_with(|| Refusal::new(earlier, self.cluster));
        if refusal.change_id == earlier.change_id {
            refusal.add_obstacle(obstacle);
        }
    }

    pub fn refuse_import(&mut self, path: &Path, obstacle: ImportObstacle, loop_name: String) {
        let format_remedy = |id| format!("{LINE_INSTRUCTION}: carry_over.{id} = \"everything\"");
        let text = match obstacle {
            ImportObstacle::InvalidCertificate => format!(
                "its certificate of {loop_name} is invalid. Replace the file with that of another former replica"
            ),
            ImportObstacle::UnknownKeys(id) => format!(
                "its state of {loop_name} was signed with keys that are not in the configuration. If the file comes from \
                 a former replica that you trust, {}",
                format_remedy(id)
            ),
            ImportObstacle::SingleFile(id) => format!(
                "its replica did not stop together with the others, so it may lack the last command of {loop_name}. Copy \
                 the file of a second former replica into {IMPORT_DIRECTORY}/ too. If no other is left, {}",
                format_remedy(id)
            ),
            ImportObstacle::NoWitness(id) => format!(
                "it may lack the last command of {loop_name}, and no 2 other former replicas are in the configuration to \
                 confirm it. Copy the file of a second former replica into {IMPORT_DIRECTORY}/ too. If no other is left, {}",
                format_remedy(id)
            ),
        };
        self.import
            .get_or_insert(StorageError::Import { path: path.into(), cause: StorageError::Refused(text).into() });
    }

    pub fn into_result(self) -> Result<(), StorageError> {
        self.import.or(self.change.map(|refusal| StorageError::Refused(refusal.to_string()))).map_or(Ok(()), Err)
    }
}

/// The obstacles to one change of the layout.
struct Refusal {
    change_id: String,
    earlier: Layout,
    current: Layout,
    retention: Option<Retention>,
    conversion_error: Option<ConversionError>,
    unconverted: Vec<String>,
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

/// `jump` is the largest by which the timeline of one of `loop_names` would move.
pub fn create_timeline_refusal(loop_names: &[String], jump: Time, decision_id: &str) -> StorageError {
    StorageError::Refused(format!(
        "the configuration puts loops with different timelines into one shard, so the timed commands of {} would expire \
         up to {:.0} s {}. Restore the former settings until those commands have expired or commands without a duration \
         have replaced them. To accept the other expiry instead, {LINE_INSTRUCTION}: carry_over.{decision_id} = \"everything\"",
        format_loops(loop_names),
        jump.abs() as f64 / 1e9,
        if jump > 0 { "early" } else { "late" }
    ))
}

impl Refusal {
    fn new(earlier: &EarlierLayout, cluster: &Cluster) -> Self {
        let (conversion_error, unconverted, removed, moved_away, moved_here, renumbered) = Default::default();
        Self {
            change_id: earlier.change_id.clone(),
            earlier: earlier.layout.clone(),
            current: cluster.get_layout(),
            retention: cluster.carry_over.get(&earlier.change_id).copied(),
            conversion_error,
            unconverted,
            removed,
            moved_away,
            moved_here,
            renumbered,
        }
    }

    fn add_obstacle(&mut self, obstacle: Obstacle) {
        match obstacle {
            Obstacle::Conversion(name, error) => {
                if *self.conversion_error.get_or_insert(error.clone()) == error {
                    self.unconverted.push(name);
                }
            }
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
            causes.push(format!("{error} (in {})", format_loops(&self.unconverted)));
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
                 depend on loop_id unless its uses_loop_id returns false (adapt it to the new numbers)",
                format_loops(&self.renumbered)
            ));
        }
        for (names, direction) in [(&self.moved_away, "to"), (&self.moved_here, "here from")] {
            if !names.is_empty() {
                causes.push(format!(
                    "the placement moves the loops {} {direction} other replicas (copy this file from their former \
                     replicas into {IMPORT_DIRECTORY}/ in the data directory of each replica that holds them now)",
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
            "its state was stored under other settings: {}. Restore those settings, or {LINE_INSTRUCTION}: \
             carry_over.{} = {}",
            self.list_causes().join("; "),
            self.change_id,
            self.describe_choices()
        )
    }
}
