//! The command `build-controller`.

use super::output::OutputArguments;
use anyhow::{Context, Result, bail};
use clap::Args;
use quorumloop_controller::{ModuleCache, Registration};
use serde_json::json;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

const HEADER: &str = include_str!("../../include/quorumloop.h");
const ADAPTER: &str = include_str!("../../include/quorumloop_module.c");
const INSTALLATION_HINT: &str =
    "on Debian or Ubuntu, install the packages clang-19, lld-19, wasi-libc and libclang-rt-19-dev-wasm32";
/// With the stack first in the memory, its overflow traps.
const OPTIONS: [&str; 8] = [
    "--target=wasm32-wasi",
    "-O2",
    "-ffp-contract=off",
    "-msimd128",
    "-mbulk-memory",
    "-mnontrapping-fptoint",
    "-nostartfiles",
    "-Wl,--no-entry,--stack-first,--strip-all,-z,stack-size=262144",
];

#[derive(Args)]
pub struct BuildControllerArguments {
    /// The C files of a controller for quorumloop.h
    #[arg(value_name = "SOURCE", required = true)]
    sources: Vec<PathBuf>,
    /// The WebAssembly module to write
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// The C compiler [default: the latest clang-VERSION in PATH, or else clang]
    #[arg(long, value_name = "PROGRAM")]
    compiler: Option<PathBuf>,
    /// Further options for the compiler, such as -DNAME or -IDIRECTORY
    #[arg(last = true, value_name = "OPTION")]
    options: Vec<OsString>,
    #[command(flatten)]
    format: OutputArguments,
}

fn find_compiler() -> PathBuf {
    let directories = Vec::from_iter(std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default()));
    let paths = directories.iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
    let parse_version = |path: &Path| path.file_name()?.to_str()?.strip_prefix("clang-")?.parse::<u32>().ok();
    paths.filter_map(|path| Some((parse_version(&path)?, path))).max().map_or("clang".into(), |(_, path)| path)
}

/// True if `compiler` has the linker and the libraries for a module.
fn is_toolchain_complete(compiler: &Path, options: &[OsString], directory: &Path) -> Result<bool> {
    fs::write(directory.join("probe.c"), "#include <math.h>\n")?;
    let mut command = Command::new(compiler);
    command.args(OPTIONS).arg(directory.join("probe.c")).args(options).arg("-o").arg(directory.join("probe.wasm"));
    Ok(command.stderr(Stdio::null()).status()?.success())
}

pub fn build_controller(arguments: BuildControllerArguments) -> Result<ExitCode> {
    let BuildControllerArguments { sources, output, compiler, options, format } = arguments;
    let canonical_output = fs::canonicalize(&output).ok();
    for source in &sources {
        let source = fs::canonicalize(source).with_context(|| format!("cannot read {}", source.display()))?;
        if Some(source) == canonical_output {
            bail!("--output is {}, which is a source file", output.display());
        }
    }
    let (compiler, temporary) = (compiler.unwrap_or_else(find_compiler), tempfile::tempdir()?);
    let [header, adapter, module] =
        ["quorumloop.h", "quorumloop_module.c", "module.wasm"].map(|name| temporary.path().join(name));
    fs::write(header, HEADER)?;
    fs::write(&adapter, ADAPTER)?;
    let mut command = Command::new(&compiler);
    command
        .args(OPTIONS)
        .arg("-I")
        .arg(temporary.path())
        .args(&sources)
        .arg(adapter)
        .args(&options)
        .arg("-o")
        .arg(&module);
    let status =
        command.status().with_context(|| format!("cannot run {} ({INSTALLATION_HINT})", compiler.display()))?;
    match status.success() {
        true => {}
        false if is_toolchain_complete(&compiler, &options, temporary.path())? => {
            bail!("the controller does not compile")
        }
        false => {
            bail!("{} cannot build any WebAssembly module with these options; {INSTALLATION_HINT}", compiler.display())
        }
    }

    let bytes = fs::read(module).context("the compiler has written no module")?;
    let registration = Registration::load_module(&bytes, &ModuleCache::from_environment());
    let program = registration.map_err(anyhow::Error::msg).context("the built module is refused")?.program;
    write_atomically(&output, &bytes).with_context(|| format!("cannot write {}", output.display()))?;
    let (description, hash) =
        (program.get_description(), program.get_module_hash().map(hex::encode).unwrap_or_default());
    let (path, name, version) = (output.display().to_string(), &description.name, description.version);
    format.start_output().print_result(
        format_args!("Wrote {path}: controller {name:?} version {version}, SHA-256 {hash}"),
        json!({ "path": path, "name": name, "version": version, "sha256": hash }),
    );
    Ok(ExitCode::SUCCESS)
}

/// A node that starts meanwhile reads the former module or the new one.
fn write_atomically(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut builder = tempfile::Builder::new();
    let file = builder
        .permissions(fs::Permissions::from_mode(0o666))
        .tempfile_in(Path::new(".").join(path).with_file_name(""))?;
    fs::write(&file, bytes)?;
    file.persist(path)?;
    Ok(())
}
