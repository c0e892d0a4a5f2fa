"""Two sites have 4 replicas each. One `apply` removes site1, and the next removes its replicas, which are then spares.

The control keeps those spares.
"""

import time

from harness import IS_CONTROL, Deployment, require_condition, run_script

ENTRY_TEXT = "dispatch power=777"


def check_promise() -> tuple[bool, str, str]:
    with Deployment(replica_count=8, site_count=2) as deployment:
        deployment.start_deployment()
        deployment.run_command("dispatch --site site1 power=777 stop=0")
        text = deployment.configuration_path.read_text()
        deployment.configuration_path.write_text(text[: text.rindex("[[site]]")])
        deployment.run_command("apply --allow-removal")
        time.sleep(15)  # The replicas compare their logs 4 s and 12 s after their start.
        require_condition(
            ENTRY_TEXT in deployment.run_command("audit").stdout, "the entry is missing before the trigger"
        )
        if not IS_CONTROL:
            for name in deployment.replicas[4:]:
                deployment.delete_replica_table(name)
        deployment.run_command("apply")
        result = deployment.run_command("audit", None)
        has_entry = ENTRY_TEXT in result.stdout
        return (
            not has_entry,
            f"that `audit` lists `{ENTRY_TEXT}`",
            f"has_entry={has_entry}, exit status {result.returncode}",
        )


run_script(check_promise)
