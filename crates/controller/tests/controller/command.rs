//! Operator commands in the input and in the state.

use quorumloop_controller::*;

/// Outputs the command in force, or -1. A mode of 2 is a trip, which a miss keeps.
pub struct Follower;

impl Controller for Follower {
    type State = ();

    fn get_description(&self) -> Description {
        Description {
            name: "follower".into(),
            version: 1,
            channels: vec![Channel::new("unused", "")],
            sources: vec![Source::new("meter", [0])],
            setpoints: vec![Setpoint::new("power", "kW", 0.0), Setpoint::new("mode", "", 0.0)],
            command_fields: vec![CommandField::new("power", 0.0..=100.0)],
        }
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), input: &Input, setpoints: &mut [f32]) {
        setpoints[0] = input.command.map_or(-1.0, |command| command[0]);
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        held.copy_from_slice(&[declared[0], if held[1] == 2.0 { 2.0 } else { declared[1] }]);
    }
}

fn create_command(sequence: u64, power: f32) -> Command {
    let values = [power].into_iter().collect();
    Command { sequence, activation_period: 10, expiry_period: 1000, values, fallback: None }
}

/// Executes a step in each period, with the command as input if there is one, and returns the outputs.
fn execute_steps<const COUNT: usize>(steps: [(i64, Option<Command>); COUNT]) -> [f32; COUNT] {
    let program = Program::new(Follower).unwrap();
    let mut state = vec![0xaa; program.get_state_size()];
    program.write_initial_state(0, &mut state);
    steps.map(|(period, command)| {
        let frame = command.map(|command| command.encode()).unwrap_or_default();
        let (context, mut setpoints) = (StepContext { period, ..StepContext::default() }, [0.0; 2]);
        program.execute_step(&context, &[&[], &[], &[], &[], &frame], &mut state, &mut setpoints).unwrap();
        setpoints[0]
    })
}

#[test]
fn a_command_stays_in_force_until_its_expiry_and_then_gives_way_to_its_fallback() {
    let command = create_command(1, 50.0);
    assert_eq!(
        execute_steps([(9, None), (10, Some(command.clone())), (999, None), (1000, None)]),
        [-1.0, 50.0, 50.0, -1.0]
    );
    let command = Command { fallback: Some([5.0].into_iter().collect()), ..command };
    assert_eq!(Command::decode(&command.encode()).as_ref(), Some(&command));
    assert_eq!(execute_steps([(10, Some(command)), (1000, None)]), [50.0, 5.0]);
}

#[test]
fn a_decided_command_is_ignored_if_it_is_old_early_late_or_invalid() {
    let valid = create_command(6, 60.0);
    for (command, expected) in [
        (valid.clone(), 60.0),
        (create_command(5, 60.0), 50.0),
        (create_command(6, 101.0), 50.0),
        (create_command(6, f32::NAN), 50.0),
        (Command { activation_period: 12, ..valid.clone() }, 50.0),
        (Command { activation_period: 11 - 256, ..valid.clone() }, 50.0),
        (Command { expiry_period: 11, ..valid.clone() }, 50.0),
        (Command { values: [1.0, 2.0].into_iter().collect(), ..valid.clone() }, 50.0),
        (Command { fallback: Some([-1.0].into_iter().collect()), ..valid }, 50.0),
    ] {
        assert_eq!(
            execute_steps([(10, Some(create_command(5, 50.0))), (11, Some(command.clone()))])[1],
            expected,
            "{command:?}"
        );
    }
}
