//! Every `quorumloop` command, for the controller `tank`.

fn main() -> std::process::ExitCode {
    quorumloop::run_cli(&tank::create_registry())
}
