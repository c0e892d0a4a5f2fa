"""Trigger: a replica with 2 workers restarts on its intact disk in a deployment of 200 sites with 1 inverter loop each, at the
default period of 2 ms (--control: 1 site with 200 loops). Expected: it votes for every site within 50 periods of its creation."""

import json
import subprocess
import sys

from harness import BASE_PORT, BINARY, SCRIPT_DIRECTORY

site_count = 1 if "--control" in sys.argv else 200
command = [sys.executable, SCRIPT_DIRECTORY.parents[2] / "scripts/measure-rejoin", "--program", BINARY]
command += ["--base-port", str(BASE_PORT), "--site-count", str(site_count), "--restart-count", "20"]
output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
print(f"site_count={site_count}, limit 50, {output}", end="")
rejoin_periods = json.loads(output[output.index("[") :])
sys.exit(1 if sum(period_count > 50 for period_count in rejoin_periods) >= 2 else 0)
