"""Trigger: a renumbering is confirmed with the printed carry_over line, and undone as docs/stored-state.md says (--empty-disk: instead the actuator's disk is empty at the renumbering).
Expected: after the undo the actuator node starts (D11); with --empty-disk it refuses (D12). With --control its file first_loop is restored or kept. NUMBERED_DEVICES is the build of numbered_devices.rs."""

from harness import *

IS_EMPTY_DISK = "--empty-disk" in sys.argv
with Deployment(site_count=2) as deployment:

    def start_actuator():
        """Returns the refusal of actuator1, or None if it runs."""
        deployment.binary = os.environ["NUMBERED_DEVICES"]
        deployment.start_nodes(["actuator1"])
        deployment.binary = BINARY
        refusal = deployment.collect_refusals(3).get("actuator1")
        print("actuator1:", refusal or re.findall(r"opened device \d+", deployment.read_log("actuator1")))
        return refusal

    def run_all_nodes():
        deployment.start_all_nodes(excluded=["actuator1"])
        refusal = start_actuator()
        deployment.stop_all_nodes()
        return refusal

    assert not run_all_nodes()
    former_text, number_path = deployment.path.read_text(), deployment.get_data_directory("actuator1") / "first_loop"
    former_number = number_path.read_text()
    deployment.settings["site"][0]["loop_count"] = 2
    deployment.write_configuration()
    if IS_EMPTY_DISK:
        if not IS_CONTROL:
            shutil.rmtree(deployment.get_data_directory("actuator1"))
        sys.exit(not run_all_nodes())
    deployment.add_carry_over(start_actuator(), "everything")
    assert not run_all_nodes()
    deployment.path.write_text(former_text)
    for name in deployment.list_replicas():
        for backup_path in deployment.get_data_directory(name).glob("checkpoints.*.backup"):
            shutil.copy(backup_path, backup_path.with_name("checkpoints"))
    if IS_CONTROL:
        number_path.write_text(former_number)
    sys.exit(bool(run_all_nodes()))
