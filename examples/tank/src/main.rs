//! Every `quorumloop` command, for the controller `tank`.

fn main() -> std::process::ExitCode {
    let mut registry = quorumloop::Registry::default();
    registry.register(tank::LevelController, tank::create_tank, &["leak"]).expect("the description is valid");
    quorumloop::run_cli(&registry)
}
