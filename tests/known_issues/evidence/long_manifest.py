"""Trigger: the manifest of a simulated recording of 1.5 s claims a duration of 7 days.
Expected: `check` ends within 30 s."""

from harness import *

with tempfile.TemporaryDirectory() as directory:
    scenario_path, output_directory = Path(directory, "scenario.toml"), Path(directory, "output")
    scenario_path.write_text("loop_count = 2\nduration_ms = 1500\n")
    assert run_tool("simulate", scenario_path, "--output-directory", output_directory).returncode == 0
    manifest = json.loads((output_directory / "manifest.json").read_text())
    manifest["scenario"] = manifest["scenario"].replace("1500", "1500" if IS_CONTROL else "604800000")
    (output_directory / "manifest.json").write_text(json.dumps(manifest))
    try:
        print_result("check", run_tool("check", output_directory, timeout_s=30), 3)
    except subprocess.TimeoutExpired:
        sys.exit("check: timeout after 30 s")
