"""The long form of the load check: runs and checks each case for each seed. It exits with 1 after a violation.

It keeps the directory of a run that has failed, and prints the sums of the checker's counts.
"""

import argparse
import json
import queue
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check import TIMING_RULES

DIRECTORY = Path(__file__).resolve().parent
# For the 32 hosts of one run.
PORT_COUNT = 256
CLIENTS = "--switches --schedules --kill-probability 0.05"
CHANGES = "loops loops sites members members keys restore shards"
CASES = {
    "changes": f"--modes {CHANGES} single power",
    "changes_pairs": f"--layout pairs --modes {CHANGES} network site",
    "changes_six": f"--layout six --modes {CHANGES} double",
    "changes_early": f"--layout early --modes {CHANGES} liar",
    "members": "--modes members members power --unreachable-counts 0 0 1",
    "liar": "--modes liar liar single power keys",
    "networks": "--layout networks --modes network frames device worker",
    "frames": "--layout medium --modes frames frames stalls site",
    "devices": "--layout devices --modes site device frames stalls power",
    "large": "--layout large --modes power frames liar",
    "past_limit": "--modes concurrent degraded lossy triple power --unreachable-counts 0 0 1 2",
    "memory": "--layout standby --modes memory memory_double worker steps",
    "failing": "--layout failing --modes single power keys members",
    "clocks": "--modes clock clock members",
}


def run_case(directory: Path, arguments: list[str], first_ports: queue.Queue[int]) -> tuple[Counter[str], list[str]]:
    """Returns the counts, and a line for each failure."""
    first_port = first_ports.get()
    command = [sys.executable, str(DIRECTORY / "load.py"), str(directory), f"--first-port={first_port}", *arguments]
    run = subprocess.run(command, capture_output=True, text=True)
    first_ports.put(first_port)
    check = subprocess.run([sys.executable, DIRECTORY / "check.py", directory], capture_output=True, text=True)
    report = " ".join(arguments) + "\n" + check.stdout + check.stderr + run.stderr
    directory.with_suffix(".txt").write_text(report)
    lines = check.stdout.splitlines()
    counts, failures = Counter(json.loads(lines[0]) if lines else {}), (run.stderr + check.stderr).splitlines()[-1:]
    for finding, _, count in (line.rpartition(": ") for line in lines if line.startswith(("VIOLATION", "NOTE"))):
        counts[finding] = int(count)
        if finding.startswith("VIOLATION") and finding.removeprefix("VIOLATION ") not in TIMING_RULES:
            failures.append(f"{finding}: {count}")
    print(directory.name, *failures or ["passed"], sep="\n    " if failures else " ", flush=True)
    if not failures:
        shutil.rmtree(directory)
    return counts, failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="odd ones have synchronized clocks")
    parser.add_argument("--cases", choices=CASES, nargs="+", default=list(CASES))
    parser.add_argument("--duration-s", type=float, default=180, help="of each run")
    parser.add_argument("--job-count", type=int, default=3, help="runs at a time")
    parser.add_argument("--first-port", type=int, default=18000, help=f"of {PORT_COUNT} per job")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    first_ports: queue.Queue[int] = queue.Queue()
    for index in range(options.job_count):
        first_ports.put(options.first_port + PORT_COUNT * index)
    # The further threads check finished runs.
    with ThreadPoolExecutor(options.job_count + 2) as executor:
        futures = [
            executor.submit(
                run_case,
                options.output_directory / f"{case}-{seed}",
                f"{CASES[case]} {CLIENTS} --seed {100 * seed + list(CASES).index(case)}".split()
                + [f"--duration-s={options.duration_s}", *["--synchronized-clocks"] * (seed % 2)],
                first_ports,
            )
            for seed in options.seeds
            for case in options.cases
        ]
    results = [future.result() for future in futures]
    totals = sum((counts for counts, _ in results), Counter[str]())
    totals["longest recovery in periods"] = max(counts["longest recovery in periods"] for counts, _ in results)
    print(json.dumps(dict(sorted(totals.items())), indent=2))
    return int(any(failures for _, failures in results))


if __name__ == "__main__":
    sys.exit(main())
