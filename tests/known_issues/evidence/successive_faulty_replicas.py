"""Trigger: the memory of replica0 is corrupted for 1 s; 4 s later, that of replica1. The control has only the first fault.
Expected: `check` finds no violation, and `replay` no difference, because at most one replica was faulty at a time."""

from counter_deployment import *

deployment, library_path = create_counter_deployment()
with deployment:
    deployment.start_all_nodes()
    time.sleep(2)
    for name in REPLICAS[: 1 if IS_CONTROL else 2]:
        assert write_drift(deployment.processes[name].pid, 7) > 0, f"the marker is not in the memory of {name}"
        time.sleep(1)
        write_drift(deployment.processes[name].pid, 0)
        time.sleep(4)
    deployment.run_command("save-recording")
    copy_directory = deployment.copy_data()
    check = run_tool("check", copy_directory, "--controller-library", library_path)
    print_result("check", check, 18)
    replay = run_tool(
        "replay",
        copy_directory,
        "--loop",
        0,
        "--csv",
        deployment.directory / "loop0.csv",
        "--controller-library",
        library_path,
    )
    print_result("replay", replay)
    sys.exit(int(check.returncode != 0 or replay.returncode != 0))
