"""Trigger: 30 changes and switches of 200 inverter loops at 2 ms beside the liar, with the default workers.
Expected: no deadline is missed meanwhile. It uses 900 ports, so it must run alone."""

import os
import re
import subprocess
import sys

from harness import BASE_PORT, BINARY, SCRIPT_DIRECTORY

command = [sys.executable, SCRIPT_DIRECTORY.parents[2] / "scripts/measure-changes", "--program", BINARY]
command += ["--liar", os.environ["QUORUMLOOP_LIAR"], "--base-port", str(BASE_PORT), "--loop-count", "200"]
command += ["--change-count", "30", "--replacement-interval", "0", "--idle-s", "1"]
output = subprocess.run(command, check=False, stdout=subprocess.PIPE, text=True).stdout
print(output, end="")
result = re.search(r"with changes: (\d+) missed", output)
if not result:
    sys.exit(2)
sys.exit(1 if int(result[1]) > 0 else 0)
