"""At 500 kW, `set rated_power_kw=800` makes the battery's unchanged current limits implausible, and the site stands by.

With --control the new rating is 1200 kW.
"""

import time

from harness import IS_CONTROL, Deployment, require_condition, run_script, wait_until


def check_promise():
    expected = "500 kW after the change of the rating, or a refusal"
    with Deployment(loop_count=1) as deployment:
        deployment.start_deployment()
        deployment.run_command("dispatch --all active_power_kw=500 reactive_power_kvar=0 mode=run")
        require_condition(
            wait_until(lambda: deployment.read_setpoints("active_power")["0"] > 495, 20), "no 500 kW after 20 s"
        )
        if deployment.run_command(f"set --all rated_power_kw={1200 if IS_CONTROL else 800}", None).returncode != 0:
            return False, expected, "`set` is refused"
        time.sleep(10)
        has_power = wait_until(lambda: deployment.read_setpoints("active_power")["0"] > 450, 10)
        deployment.run_command("status", None)
        return not has_power, expected, f"{deployment.read_setpoints('active_power')['0']:.0f} kW"


run_script(check_promise)
