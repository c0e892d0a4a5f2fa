"""While an edit of `controller_library` awaits `apply`, `status` shows the commands with the new library's fields, and `backup` fails.

Version 2 has the same command fields in another order. With --control the file is not edited.
"""

from harness import CONTROLLER_SOURCE, IS_CONTROL, Deployment, compile_library, run_script, wait_until


def check_promise() -> tuple[bool, str, str]:
    with Deployment(loop_count=1) as deployment:
        deployment.start_deployment()
        deployment.edit_configuration("recording_budget_mib = 1024", "recording_budget_mib = 1000")
        deployment.run_command("apply")
        deployment.run_command("dispatch --all power=700 stop=0")
        source = CONTROLLER_SOURCE.replace(
            '{"power", 0, 1000000}, {"stop", 0, 1}', '{"stop", 0, 1}, {"power", 0, 1000000}'
        )
        compile_library(source, deployment.workstation / "libprobe2.so", "-DVERSION=2")
        if not IS_CONTROL:
            deployment.edit_configuration("libprobe1.so", "libprobe2.so")
        wait_until(lambda: "=700" in deployment.run_command("status", None, is_quiet=True).output, 5, 0.5)
        has_command = "power=700" in deployment.run_command("status", None).output
        exit_status = deployment.run_command("backup ../backup", None).returncode
        observed = f"{'' if has_command else 'no '}power=700 in `status`, and exit status {exit_status} of `backup`"
        return not has_command or exit_status != 0, "power=700 and a backup", observed


run_script(check_promise)
