"""With the accepted `droop_deadband_hz=0`, the 60 Hz inverter follows no new active power, not even a command of 0 kW.

With --control the deadband stays at its default.
"""

from harness import IS_CONTROL, Deployment, require_condition, run_script, wait_until


def check_promise():
    expected = (
        "0 kW and then 1000 kW within 15 s of each command (the ramps take 2 s and 4 s), or a refusal of the parameter"
    )
    with Deployment(loop_count=1) as deployment:
        deployment.start_deployment()
        deployment.run_command("dispatch --all active_power_kw=500 reactive_power_kvar=0 mode=run")
        has_power = wait_until(lambda: deployment.read_setpoints("active_power")["0"] > 495, 20)
        require_condition(has_power, "the loop does not reach 500 kW")
        if not IS_CONTROL and deployment.run_command("set --all droop_deadband_hz=0", None).returncode != 0:
            return False, expected, "`set` is refused"
        has_bug, powers_kw = False, []
        for command_kw in [0, 1000]:
            deployment.run_command(f"dispatch --all active_power_kw={command_kw} reactive_power_kvar=0 mode=run")

            def is_following():
                is_running = deployment.read_setpoints("mode")["0"] == 1
                return is_running and abs(deployment.read_setpoints("active_power")["0"] - command_kw) < 50

            has_bug |= not wait_until(is_following, 15)
            powers_kw.append(round(deployment.read_setpoints("active_power")["0"]))
        deployment.run_command("status", None)
        return has_bug, expected, f"{powers_kw} kW"


run_script(check_promise)
