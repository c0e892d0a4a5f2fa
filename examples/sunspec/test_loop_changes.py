"""The gateway follows `quorumloop apply` without a restart, as docs/sunspec.md describes."""

import json
from pathlib import Path

from deployment import FIRST_PORT, HOST, wait_until
from field_equipment import FieldEquipment
from test_field_equipment import Loop, create_deployment, serve_equipment

ADDRESSES = [f"{HOST}:{FIRST_PORT + index}" for index in range(2)]


def test_a_loop_is_added_and_another_removed_while_the_gateway_runs(tmp_path: Path) -> None:
    deployment, equipment = create_deployment(tmp_path, 1), [FieldEquipment(), FieldEquipment()]
    first, second = (Loop(deployment, index, equipment[index]) for index in range(2))
    with serve_equipment(equipment[0]), serve_equipment(equipment[1], 1), deployment.run_nodes():
        first.dispatch_power()
        with first.expect_power():
            deployment.replace_text("loop_count = 1", 'loops = ["0", "1"]')
            deployment.replace_text(json.dumps(ADDRESSES[:1]), json.dumps(ADDRESSES))
            refusal = deployment.run_command("apply", expected_status=2)
            assert "site site0: sunspec.1.addresses from" in refusal
            assert f"must restart, because equipment.toml has no equipment at {ADDRESSES[1]}" in refusal
            deployment.run_command("apply", "--defer")
            assert "actuator0 is running" in deployment.commission_equipment(expected_status=2)
            deployment.commission_equipment("--loop=site0/1")
            assert "No node restarts" in deployment.run_command("apply")
            assert "actuator0 is running" in deployment.commission_equipment("--loop=site0/1", expected_status=2)
            deployment.run_command("arm", "--loop=site0/1")
            second.dispatch_power(300)
            second.wait_for_power(300)

        with second.expect_power(300):
            deployment.replace_text('loops = ["0", "1"]', 'loops = ["1"]')
            deployment.replace_text(json.dumps(ADDRESSES), json.dumps(ADDRESSES[1:]))
            assert "No node restarts" in deployment.run_command("apply", "--allow-removal")
            wait_until(lambda: not equipment[0].clients, first.describe_state)
            assert equipment[0].get_integer("704.WSet") == 0
            deployment.wait_for_health()

        text = deployment.path.read_text()
        for original, replacement, cause in [
            ("interval_ms = 100", "interval_ms = 90", "a table [[site.sunspec]] of its site changes"),
            ('loops = ["1"]', 'loops = ["2"]', "site0/2 takes the name or the equipment of a loop that still runs"),
        ]:
            deployment.path.write_text(text.replace(original, replacement))
            plan = deployment.run_command("apply", "--dry-run", "--allow-removal", expected_status=None)
            assert f"must restart, because {cause}" in plan
        deployment.path.write_text(text.replace(ADDRESSES[1], ADDRESSES[0]))
        refusal = deployment.run_command("apply", "--dry-run", "--allow-restart", expected_status=2)
        assert f"equipment.toml has no equipment at {ADDRESSES[0]} unit 1 for site0/1" in refusal
