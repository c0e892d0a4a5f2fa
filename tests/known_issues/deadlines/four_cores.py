"""Trigger: 280 inverter loops at 2 ms beside the liar, with all nodes and the checker on 4 cores (--control: 100 loops).
Expected: at most 100 deadlines per million are missed."""

import csv
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BINARY

MISSED_PPM_MAX = 100

if len(os.sched_getaffinity(0)) < 4:
    print("the case needs 4 cores")
    sys.exit(2)
loop_count = 100 if "--control" in sys.argv else 280
with tempfile.TemporaryDirectory() as directory:
    csv_path = Path(directory) / "figures.csv"
    options = ["--run-count", "1", "--duration-s", "5", "--set", f"loop_count={loop_count}", "--csv", str(csv_path)]
    # A checker that falls behind fails the command, but the row still has the misses.
    subprocess.run([BINARY, "benchmark", "machine/4-cores", *options, "--output-directory", directory], check=False)
    row = next(csv.DictReader(csv_path.read_text().splitlines()))
sys.exit(1 if float(row["missed_ppm"]) > MISSED_PPM_MAX else 0)
