//! The `quorumloop` binary: every command, with the reference inverter controllers.

fn main() -> std::process::ExitCode {
    let mut registry = quorumloop::Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    quorumloop::run_cli(&registry)
}
