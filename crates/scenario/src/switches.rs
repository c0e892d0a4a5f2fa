//! Validates the `[[set]]`, `[[deploy]]` and `[[rollback]]` tables, each of which switches loops to another program.

use crate::commands::TripTable;
use crate::ranges::Checked;
use crate::{Loops, Scenario, ScheduledCommand, ScheduledProgram};
use quorumloop_controller::commands::Action;
use quorumloop_controller::{
    ArtifactHash, LoopSetup, ParameterValues, Program, ProgramArtifact, Registration, Retention,
};
use quorumloop_wire::LoopId;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq)]
pub enum SwitchKind {
    Set,
    Deploy,
    Rollback,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SwitchTable {
    #[serde(default)]
    at_ms: f64,
    loops: Option<Vec<LoopId>>,
    to: Option<Vec<String>>,
    #[serde(default)]
    parameters: ParameterValues,
    controller: Option<String>,
    controller_library: Option<PathBuf>,
    keep: Option<Retention>,
    #[serde(default)]
    delays_ms: BTreeMap<String, f64>,
}

/// Takes the keys `controller` and `controller_library`. A recorded scenario has none, since it may open no file.
pub type ControllerLoader<'a> = Option<&'a dyn Fn(Option<&str>, Option<&Path>) -> Checked<Registration>>;

impl SwitchKind {
    fn get_name(self) -> &'static str {
        match self {
            Self::Set => "set",
            Self::Deploy => "deploy",
            Self::Rollback => "rollback",
        }
    }
}

impl SwitchTable {
    fn check_keys(&self, kind: SwitchKind) -> Checked<()> {
        let has_controller = self.controller.is_some() || self.controller_library.is_some();
        let reason = match kind {
            _ if self.keep == Some(Retention::Nothing) => "keep = \"nothing\": expected \"everything\" or \"commands\"",
            SwitchKind::Set if self.parameters.is_empty() => "the key parameters is missing",
            SwitchKind::Deploy if !has_controller => "the key controller or controller_library is missing",
            SwitchKind::Set | SwitchKind::Rollback if has_controller => "only [[deploy]] names a controller",
            SwitchKind::Set if self.keep.is_some() => "the key keep does not apply, since the controller stays",
            SwitchKind::Rollback if !self.parameters.is_empty() => "the key parameters does not apply",
            _ => return Ok(()),
        };
        Err(reason.into())
    }

    /// It is that of the controller's name and path, because a recorded scenario cannot read the file.
    fn compute_controller_hash(&self) -> ArtifactHash {
        let path = self.controller_library.as_deref().unwrap_or(Path::new(""));
        ArtifactHash::compute(format!("{}\n{}", self.controller.as_deref().unwrap_or(""), path.display()).as_bytes())
    }

    fn create_artifact(&self, kind: SwitchKind, former: &ProgramArtifact) -> Checked<ProgramArtifact> {
        let mut setup: LoopSetup = match kind {
            SwitchKind::Rollback => former.previous.clone().ok_or("no earlier table has switched it")?,
            _ => former.setup.clone(),
        };
        setup.controller =
            if kind == SwitchKind::Deploy { Some(self.compute_controller_hash()) } else { setup.controller };
        setup.parameters.extend(self.parameters.clone());
        // As for the command `rollback`.
        let rollback_retention =
            former.retention.filter(|&it| it == Retention::Everything).or(Some(Retention::Commands));
        Ok(former.create_successor(setup, self.keep.or(rollback_retention.filter(|_| kind == SwitchKind::Rollback))))
    }
}

impl Scenario {
    /// Sets [`Self::deployed_controllers`]. Each program follows from the loop's earlier tables, whether or not those take effect.
    pub(crate) fn convert_switches(
        &mut self,
        tables: [(SwitchKind, Vec<SwitchTable>); 3],
        load_controller: ControllerLoader,
    ) -> Checked<Vec<ScheduledCommand>> {
        let tables = tables.into_iter().flat_map(|(kind, tables)| (1..).zip(tables).map(move |it| (kind, it)));
        let mut tables = Vec::from_iter(tables);
        tables.sort_by(|(_, (_, left)), (_, (_, right))| left.at_ms.total_cmp(&right.at_ms));
        let program = self.registration.program.with_period(self.timing.period_ns).without_artifacts();
        let (mut artifacts, mut commands) = (BTreeMap::new(), Vec::new());
        for (kind, (number, table)) in tables {
            let converted = self.convert_switch(kind, &table, &program, &mut artifacts, load_controller);
            commands.extend(converted.map_err(|reason| format!("[[{}]] number {number}: {reason}", kind.get_name()))?);
        }
        Ok(commands)
    }

    /// Returns one command for the loops of each former program. `artifacts` has the newest program of each switched loop.
    fn convert_switch(
        &mut self,
        kind: SwitchKind,
        table: &SwitchTable,
        program: &Program,
        artifacts: &mut BTreeMap<LoopId, Arc<ProgramArtifact>>,
        load_controller: ControllerLoader,
    ) -> Checked<Vec<ScheduledCommand>> {
        table.check_keys(kind)?;
        if self.is_unreplicated() {
            return Err("it does not apply to execution = \"unreplicated\"".into());
        }
        if let Some(load_controller) = load_controller.filter(|_| kind == SwitchKind::Deploy) {
            let controller = load_controller(table.controller.as_deref(), table.controller_library.as_deref())?.program;
            let hash = table.compute_controller_hash();
            program
                .add_controller(hash, &controller, 0)
                .map_err(|error| format!("the controller is refused: {error}"))?;
            self.deployed_controllers.insert(hash, controller);
        }
        let recipients = TripTable { at_ms: table.at_ms, loops: table.loops.clone(), to: table.to.clone() };
        let (template, delays) =
            (self.convert_action(recipients, Action::Reset)?, self.convert_delays(&table.delays_ms)?);
        let mut groups = BTreeMap::<ArtifactHash, (Arc<ProgramArtifact>, Vec<LoopId>)>::new();
        for loop_id in (0..self.loop_count as LoopId).filter(|&loop_id| template.loops.contains(loop_id)) {
            let former = artifacts.get(&loop_id).cloned().unwrap_or_else(|| program.get_artifact(loop_id).into());
            groups.entry(former.compute_hash()).or_insert((former, Vec::new())).1.push(loop_id);
        }
        let convert_group = |(former, loop_ids): (Arc<ProgramArtifact>, Vec<LoopId>)| {
            let locate = |reason: String| format!("loop {}: {reason}", loop_ids[0]);
            let artifact = Arc::new(table.create_artifact(kind, &former).map_err(locate)?);
            if load_controller.is_some() {
                let result = program.add_program(&artifact);
                result.map_err(|error| locate(error.to_string()))?;
            }
            artifacts.extend(loop_ids.iter().map(|&loop_id| (loop_id, artifact.clone())));
            let (action, loops) = (Action::Switch(artifact.compute_hash()), Loops(Some(loop_ids)));
            let program = Some(ScheduledProgram { artifact, delays: delays.clone() });
            Ok(ScheduledCommand { action, loops, program, ..template.clone() })
        };
        groups.into_values().map(convert_group).collect()
    }
}
