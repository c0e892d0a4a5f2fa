//! Gives the recorded steps other parameters than the defaults.

use quorumloop_controller::{ParameterValues, ProfileBuilder, Program};

use crate::recording::{LOOP_ID_END, RecordedStep};

/// Returns a program in which as many parameters as the controller accepts differ from their defaults, and `steps` in loops that
/// have those values. Returns `None` if no parameter can be varied.
pub fn vary_parameters(
    program: &Program,
    period_ns: i64,
    steps: &[RecordedStep],
) -> Option<(Program, Vec<RecordedStep>)> {
    let mut values = ParameterValues::new();
    let build_program = |values: &ParameterValues| {
        let mut builder = ProfileBuilder::new(program, period_ns);
        builder.add_loops(&[values], &Vec::from_iter(LOOP_ID_END..2 * LOOP_ID_END)).ok()?;
        Some(builder.build_program())
    };
    for parameter in program.get_parameters() {
        let (default, minimum, maximum) = (parameter.default, *parameter.range.start(), *parameter.range.end());
        let candidates = [0.9 * default, 1.1 * default, default + 1.0, default - 1.0, minimum, maximum];
        let add_value = |value| values.clone().into_iter().chain([(parameter.name.clone(), value)]).collect();
        let mut tables = candidates.into_iter().filter(|&value| value != default).map(add_value);
        if let Some(table) = tables.find(|table| build_program(table).is_some()) {
            values = table;
        }
    }
    let program = build_program(&values).filter(|_| !values.is_empty())?;
    let move_step = |step: &RecordedStep| {
        let mut step = step.clone();
        step.input.context.loop_id += LOOP_ID_END;
        step
    };
    Some((program, steps.iter().map(move_step).collect()))
}
