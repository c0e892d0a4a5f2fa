"""`equipment.toml` through concurrent and interrupted commissioning, `apply` and an upgrade."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from deployment import FIRST_PORT, HOST, QUORUMLOOP, ROOT_DIRECTORY, TIMEOUT_S, wait_until
from field_equipment import BUSY, DISCONNECT, FieldEquipment
from test_field_equipment import Loop, create_deployment, serve_equipment


def test_concurrent_commissioning_keeps_the_record_of_each_command_that_succeeds(tmp_path: Path) -> None:
    deployment, loop_names = create_deployment(tmp_path, 2), ["site0/0", "site0/1"]

    def commission_loop(name: str) -> str:
        return deployment.run_command("check-sunspec", "--commission", "--yes", f"--loop={name}", expected_status=None)

    with serve_equipment(FieldEquipment(), 0), serve_equipment(FieldEquipment(), 1), ThreadPoolExecutor() as executor:
        outputs = list(executor.map(commission_loop, loop_names))
    text = (tmp_path / "equipment.toml").read_text()
    for name, output in zip(loop_names, outputs, strict=True):
        # On a slow host the second command's wait for the lock ends.
        assert f'"{name}"' in text if f"{name}: commissioned" in output else "another command has held" in output


def test_only_a_disproof_removes_an_earlier_proof(tmp_path: Path) -> None:
    deployment, path = create_deployment(tmp_path, 1), tmp_path / "equipment.toml"
    with serve_equipment(FieldEquipment()) as equipment:
        deployment.commission_equipment()
        text, write_count = path.read_text(), len(equipment.writes)
        # Without a response to the test value, the proof is still running when the signal comes.
        equipment.compute_power_kw = lambda _setpoint_kw: 0
        command = [str(QUORUMLOOP), "check-sunspec", "--commission", "--yes"]
        with subprocess.Popen(command, env=deployment.environment) as process:
            wait_until(lambda: len(equipment.writes) > write_count, lambda: equipment.writes)
            process.send_signal(signal.SIGINT)
            assert process.wait(TIMEOUT_S) == 1
        assert path.read_text() == text
        equipment.compute_power_kw = lambda setpoint_kw: -setpoint_kw
        assert "earlier proof no longer holds" in deployment.commission_equipment(expected_status=1)
    assert "704.WSet has not been commissioned" in deployment.run_command("actuator", "actuator0", expected_status=2)


def test_a_file_of_version_0_5_0_works_and_apply_refuses_what_it_does_not_cover(tmp_path: Path) -> None:
    deployment, equipment = create_deployment(tmp_path, 1), FieldEquipment()
    text = (ROOT_DIRECTORY / "tests/data/release-0.5.0/equipment.toml").read_text()
    (tmp_path / "equipment.toml").write_text(text.replace("127.0.0.1", HOST))
    equipment.set_serial_number("7310\0\0A")
    with serve_equipment(equipment):
        assert "yes, but without its rating or 802.Hb" in deployment.run_command("check-sunspec")
        with deployment.run_nodes():
            loop, configuration = Loop(deployment, 0, equipment), deployment.path.read_text()
            loop.dispatch_power()
            loop.wait_for_power()
            for original, replacement, cause in [
                (
                    "interval_ms = 100",
                    'interval_ms = 100\nlocal_control = ["802.LocRemCtl"]',
                    "local_control has changed",
                ),
                (f"{HOST}:{FIRST_PORT}", f"{HOST}:{FIRST_PORT + 1}", "has no equipment at"),
            ]:
                deployment.path.write_text(configuration.replace(original, replacement))
                assert cause in deployment.run_command("apply", "--allow-restart", expected_status=2)
            deployment.path.write_text(configuration)
            deployment.run_command("trip", "--all")
            loop.wait_for_integer("802.SetOp", DISCONNECT)


def test_an_edit_that_needs_commissioning_is_applied_as_the_manual_says(tmp_path: Path) -> None:
    deployment, equipment = create_deployment(tmp_path, 1), FieldEquipment()

    def apply_change() -> str:
        return deployment.run_command("apply", "--allow-restart", expected_status=None)

    with serve_equipment(FieldEquipment()) as former, serve_equipment(equipment, 1), deployment.run_nodes():
        deployment.replace_text(f"{HOST}:{FIRST_PORT}", f"{HOST}:{FIRST_PORT + 1}")
        deployment.processes["actuator0"].terminate()
        deployment.processes["actuator0"].wait(TIMEOUT_S)
        deployment.commission_equipment()
        assert "actuator0 lacks it" in deployment.run_command("apply", "--allow-restart", expected_status=1)
        deployment.start_node("actuator0")
        wait_until(lambda: "actuator0 lacks it" not in apply_change(), deployment.fetch_status)
        # The sensor node must no longer depend on it.
        former.model_exceptions = {701: BUSY}
        deployment.run_command("arm", "--all", f"--wait-s={TIMEOUT_S}")
        loop = Loop(deployment, 0, equipment)
        loop.dispatch_power()
        loop.wait_for_power()
