//! A seeded sequence of changes, after each of which the actuator node's outputs must follow a model of `docs/programs.md`.

use crate::Site;
use std::collections::BTreeMap;

const LOOP_COUNT: usize = 2;
/// Each parameter of `tests/data/integrator.c`, with its values. The first is the default.
const PARAMETERS: [(&str, [f64; 4]); 2] = [("gain", [1.0, 2.0, 3.0, 5.0]), ("limit", [100.0, 50.0, 60.0, 70.0])];

/// By index in [`PARAMETERS`].
type StatedValues = BTreeMap<usize, f64>;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Program {
    version: f64,
    values: [f64; 2],
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Set,
    Deploy,
    Rollback,
    RollbackToFile,
    Edit,
    DeferredEdit,
    UneditedApply,
    Restart,
    Backup,
    Restore,
    RestoreCommands,
    /// Changes the period with `--keep commands`.
    Conversion,
    StoppedConversion,
}

struct Model {
    site: Site,
    generator: fastrand::Rng,
    stated: StatedValues,
    programs: [Program; LOOP_COUNT],
    /// `None` where the manual leaves it open, as after a command that has changed no value.
    rollback_targets: [Option<Program>; LOOP_COUNT],
    backup: (String, StatedValues, [Program; LOOP_COUNT]),
    /// Of the outputs. Their period numbers change with the period.
    checked_counts: [usize; LOOP_COUNT],
    deployed_file: &'static str,
}

fn format_table(stated: &StatedValues) -> String {
    let entries = stated.iter().map(|(&index, value)| format!("{} = {value}", PARAMETERS[index].0));
    format!("parameters = {{ {} }}", Vec::from_iter(entries).join(", "))
}

/// Returns `program` with each value in which `stated` differs from `former`.
fn follow_edits(mut program: Program, former: &StatedValues, stated: &StatedValues) -> Program {
    for index in (0..PARAMETERS.len()).filter(|index| former.get(index) != stated.get(index)) {
        program.values[index] = stated.get(&index).copied().unwrap_or(PARAMETERS[index].1[0]);
    }
    program
}

fn create_file_program(stated: &StatedValues) -> Program {
    let defaults = Program { version: 1.0, values: PARAMETERS.map(|(_, values)| values[0]) };
    follow_edits(defaults, &StatedValues::new(), stated)
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut site = Site::new(LOOP_COUNT);
        site.compile_integrator("first", &["CONVERSION 1"]);
        site.compile_integrator("second", &["VERSION 2", "CONVERSION 1"]);
        site.edit_configuration("\"inverter\"", "'integrator'\ncontroller_library = 'libfirst.so'");
        let stated = StatedValues::from([(0, 1.0)]);
        site.set_parameters("gain = 1");
        site.start_nodes();
        site.run_command("apply", 0);
        let (programs, generator) = ([create_file_program(&stated); LOOP_COUNT], fastrand::Rng::with_seed(seed));
        let backup = (String::new(), stated.clone(), programs);
        Self {
            site,
            generator,
            stated,
            programs,
            rollback_targets: [None; _],
            backup,
            checked_counts: [0; _],
            deployed_file: "libsecond.so",
        }
    }

    fn switch_loop(&mut self, loop_index: usize, arguments: &str, program: Program) {
        self.site.run_command(&format!("{arguments} --loop {loop_index}"), 0);
        let former = std::mem::replace(&mut self.programs[loop_index], program);
        self.rollback_targets[loop_index] = Some(former).filter(|&former| former != program);
    }

    fn restart_nodes(&mut self) {
        self.site.stop_sites();
        self.site.start_nodes();
    }

    fn edit_file(&mut self, (index, value): (usize, f64), is_deferred: bool) {
        let former = self.stated.clone();
        if self.stated.insert(index, value) == Some(value) {
            self.stated.remove(&index);
        }
        self.site.edit_configuration(&format_table(&former), &format_table(&self.stated));
        if is_deferred {
            self.site.run_command("apply --defer", 0);
            self.restart_nodes();
        }
        self.site.run_command("apply", 0);
        for (program, target) in self.programs.iter_mut().zip(&mut self.rollback_targets) {
            let former_program = std::mem::replace(program, follow_edits(*program, &former, &self.stated));
            *target = if former_program == *program {
                target.filter(|_| program.version == 1.0)
            } else {
                Some(former_program)
            };
        }
    }

    fn restore_backup(&mut self, keeps_controllers: bool) {
        let (directory, former, programs) = &self.backup;
        self.site
            .run_command(&format!("restore {directory}{}", if keeps_controllers { "" } else { " --keep commands" }), 0);
        self.programs = programs.map(|it| Program { version: if keeps_controllers { it.version } else { 1.0 }, ..it });
        self.programs = self.programs.map(|program| follow_edits(program, former, &self.stated));
        self.rollback_targets = [None; _];
        self.site.wait_for_recovery();
        self.site.run_command("reset --all", 0);
    }

    /// Each loop keeps its values and gets the file's controller, or `apply` refuses because a deployed one would lose them.
    fn change_period(&mut self, is_stopped: bool) {
        let mut lines = ["period_us = 20000", "period_us = 25000"];
        lines.sort_by_key(|line| !self.site.read_file("quorumloop.toml").contains(line));
        if is_stopped {
            self.site.stop_sites();
        }
        self.site.edit_configuration(lines[0], lines[1]);
        let output = self.site.create_command("apply --allow-restart --keep commands").output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        println!("{text}");
        if output.status.code() == Some(2) {
            let has_deployment = self.programs.iter().any(|program| program.version == 2.0);
            assert!(has_deployment && text.contains("would lose its values"), "{text}");
            self.site.edit_configuration(lines[1], lines[0]);
        } else {
            self.programs = self.programs.map(|program| Program { version: 1.0, ..program });
            self.rollback_targets = [None; _];
        }
        if is_stopped {
            self.site.start_nodes();
        }
        self.site.wait_for_recovery();
    }

    fn execute_action(&mut self, action: Action, step_index: usize) {
        let (loop_index, index) = (self.generator.usize(..LOOP_COUNT), self.generator.usize(..PARAMETERS.len()));
        let (name, value) = (PARAMETERS[index].0, self.generator.choice(PARAMETERS[index].1).unwrap());
        let mut program = self.programs[loop_index];
        println!("{action:?} with loop {loop_index} and {name}={value}");
        match action {
            Action::Set => {
                program.values[index] = value;
                self.switch_loop(loop_index, &format!("set {name}={value}"), program);
            }
            Action::Deploy => self.switch_loop(
                loop_index,
                &format!("deploy {}", self.deployed_file),
                Program { version: 2.0, ..program },
            ),
            Action::Rollback => {
                for (loop_index, target) in self.rollback_targets.into_iter().enumerate() {
                    target.into_iter().for_each(|target| self.switch_loop(loop_index, "rollback", target));
                }
            }
            Action::RollbackToFile => {
                self.switch_loop(loop_index, "rollback --to-file", create_file_program(&self.stated))
            }
            Action::Edit => self.edit_file((index, value), false),
            Action::DeferredEdit => self.edit_file((index, value), true),
            Action::UneditedApply => _ = self.site.run_command("apply", 0),
            Action::Restart => self.restart_nodes(),
            Action::Backup => {
                self.backup = (format!("backup{step_index}"), self.stated.clone(), self.programs);
                self.site.run_command(&format!("backup {}", self.backup.0), 0);
            }
            Action::Restore => self.restore_backup(true),
            Action::RestoreCommands => self.restore_backup(false),
            Action::Conversion | Action::StoppedConversion => {
                self.change_period(matches!(action, Action::StoppedConversion));
                // The state of a deployed controller cannot be restored at another period.
                self.execute_action(Action::Backup, step_index);
            }
        }
    }

    /// Each output since the last call must be of the loop's `former` program or of its present one, which it must reach.
    fn check_outputs(&mut self, former: [Program; LOOP_COUNT]) {
        for (loop_index, program) in self.programs.into_iter().enumerate() {
            let list_outputs = |Program { version, values: [gain, _] }| [version, gain];
            self.site.wait_for_program(loop_index as u32, program.version, program.values[0], -1.0);
            // The limit shows only in the range of the commands.
            let refusal =
                self.site.create_command(&format!("dispatch --loop {loop_index} target=999")).output().unwrap();
            let text = String::from_utf8([refusal.stdout, refusal.stderr].concat()).unwrap();
            assert!(text.contains(&format!("expected 0 to {}", program.values[1])), "{text}, expected {program:?}");
            let outputs = self.site.list_integrator_outputs(loop_index as u32);
            for (index, &[before, output]) in (1..).zip(outputs.array_windows()) {
                // A trip has the version 0.
                let is_comparable = (before.epoch, before.period + 1) == (output.epoch, output.period)
                    && before.version > 0.0
                    && output.version > 0.0;
                let observed = [output.version, output.integral - before.integral];
                let is_expected = [former[loop_index], program].map(list_outputs).contains(&observed);
                let is_new = index >= self.checked_counts[loop_index];
                assert!(
                    is_expected || !is_comparable || !is_new,
                    "loop {loop_index}: {output:?} after {before:?}, expected {program:?}"
                );
            }
            self.checked_counts[loop_index] = outputs.len();
        }
    }
}

fn check_actions(mut model: Model, further_actions: &[Action]) {
    use Action::*;
    let mut actions = [[Set; 6].as_slice(), &[Edit; 4], &[Rollback; 3], &[Deploy; 2]].concat();
    actions.extend([RollbackToFile, DeferredEdit, UneditedApply, Restart, Backup, Backup, Restore, RestoreCommands]);
    actions.extend(further_actions);
    model.generator.shuffle(&mut actions);
    for (step_index, action) in [Set, Backup].into_iter().chain(actions).enumerate() {
        let former = model.programs;
        model.execute_action(action, step_index);
        model.check_outputs(former);
    }
}

/// `build_file` creates the controller of version 2 that the loops get from `deploy`, and returns its name.
pub fn check_conversions(seed: u64, build_file: impl FnOnce(&Site) -> &'static str) {
    let mut model = Model::new(seed);
    model.deployed_file = build_file(&model.site);
    check_actions(model, &[Action::Conversion, Action::StoppedConversion].repeat(2));
}

#[test]
fn each_loop_runs_the_program_of_the_model_through_conversions() {
    check_conversions(3, |_| "libsecond.so");
}

#[test]
fn each_loop_runs_the_program_of_the_model_with_seed_1() {
    check_actions(Model::new(1), &[]);
}

#[test]
fn each_loop_runs_the_program_of_the_model_with_seed_2() {
    check_actions(Model::new(2), &[]);
}
