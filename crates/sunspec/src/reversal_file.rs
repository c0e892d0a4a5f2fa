//! Keeps [`LoopState::latch`](crate::loop_state::LoopState::latch) in the actuator node's data directory, so that
//! only `arm` ends it. It is the only state that the equipment's registers do not show.

use crate::arm::LoopStates;
use anyhow::Result;
use quorumloop_node::{SavingThread, write_atomically};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

const FILE_NAME: &str = "reversed_power.json";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node that stops waits for the last write.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// By the key of [`LoopStates`].
type Reversals = BTreeMap<String, String>;

#[derive(Clone)]
pub struct ReversalFile {
    path: PathBuf,
    /// An error if the file is unreadable.
    saved: Result<Reversals, String>,
}

impl ReversalFile {
    pub fn read_from_directory(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let saved = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Reversals::new()),
            bytes => bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let saved =
            saved.map_err(|error| format!("the power may be reversed, since {FILE_NAME} is unreadable ({error})"));
        Self { path, saved }
    }

    /// An unreadable file may have had an entry for any loop.
    pub fn find_reversal(&self, key: &str) -> Option<String> {
        self.saved.as_ref().map_or_else(|error| Some(error.clone()), |reversals| reversals.get(key).cloned())
    }

    /// Writes the file if a loop's reversal has changed. A loop that has no state in this process keeps its entry.
    fn save_changes(&mut self, states: &LoopStates, keys: &BTreeSet<String>) -> Result<()> {
        let mut reversals = self.saved.clone().unwrap_or_default();
        let added_keys = Vec::from_iter(states.lock().keys().filter(|key| !keys.contains(*key)).cloned());
        for key in keys.iter().chain(&added_keys) {
            let state = states.lock().get(key).cloned().and_then(Result::ok);
            match state.map_or_else(|| self.find_reversal(key), |state| state.lock().latch.clone()) {
                Some(reversal) => reversals.insert(key.clone(), reversal),
                None => reversals.remove(key),
            };
        }
        if self.saved.as_ref() != Ok(&reversals) {
            write_atomically(&self.path, &serde_json::to_vec_pretty(&reversals)?)?;
            self.saved = Ok(reversals);
        }
        Ok(())
    }

    /// `keys` are those of all the node's loops at its start. The thread keeps a slow disk from delaying a trip.
    pub fn start_saving(mut self, states: LoopStates, keys: BTreeSet<String>) -> Result<SavingThread> {
        let report_timeout = || tracing::error!("cannot save {FILE_NAME} within {STOP_TIMEOUT:?}");
        Ok(SavingThread::spawn_thread("reversals", STOP_TIMEOUT, report_timeout, move |stop_signal| {
            let (mut has_failed, mut is_last) = (false, false);
            while !is_last {
                let interval = if has_failed { RETRY_INTERVAL } else { POLL_INTERVAL };
                is_last = stop_signal.wait_for_stop(interval);
                let result = self.save_changes(&states, &keys);
                if let Some(error) = result.as_ref().err().filter(|_| !has_failed || is_last) {
                    tracing::error!(
                        "cannot save {}, so a restart forgets which loops need `arm`: {error}",
                        self.path.display()
                    );
                }
                has_failed = result.is_err();
            }
        })?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::loop_state::LoopState;
    use crate::test_support::create_example_group;
    use parking_lot::Mutex;
    use quorumloop_gateway::LimitSource;
    use std::sync::Arc;

    /// Runs a node in which only the loop `a` has a state, and returns what the next one finds for `a` and `b`.
    fn run_node(data_directory: &Path, reversal: Option<&str>) -> [Option<String>; 2] {
        let (configuration, states) = (create_example_group().0, LoopStates::default());
        let (program, limit_source) = (&configuration.cluster.program, LimitSource::new(&configuration, 0));
        let (mut state, _) = LoopState::new(String::new(), &[], program, Duration::from_millis(2), limit_source);
        state.latch = reversal.map(String::from);
        states.lock().insert("a".into(), Ok(Arc::new(Mutex::new(state))));
        drop(ReversalFile::read_from_directory(data_directory).start_saving(states, ["a".into(), "b".into()].into()));
        ["a", "b"].map(|key| ReversalFile::read_from_directory(data_directory).find_reversal(key))
    }

    #[test]
    fn a_reversal_lasts_until_it_is_cleared_and_an_unreadable_file_counts_for_every_loop() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(run_node(directory.path(), Some("reversed")), [Some("reversed".into()), None]);
        assert_eq!(run_node(directory.path(), None), [None, None]);
        std::fs::write(directory.path().join(FILE_NAME), "").unwrap();
        let [cleared, kept] = run_node(directory.path(), None);
        assert!(cleared.is_none() && kept.unwrap().contains("is unreadable"));
    }
}
