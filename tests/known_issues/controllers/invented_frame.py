"""Trigger: replica 3 equivocates while the source `gauge` is inconsistent; the step hangs on a `meter` frame that no sensor sends.
Expected: a discarded candidate has no effect, so no deadline is missed (C5, B8; K29). --control omits the liar."""

from harness import *

with tempfile.TemporaryDirectory() as directory:
    directory = Path(directory)
    compile_library("checksum.c", directory / "libchecksum.so")
    liar = "" if IS_CONTROL else '[[fault]]\nkind = "equivocate"\nnode = "replica3"\nat_ms = 500\n'
    (directory / "scenario.toml").write_text(
        'controller_library = "libchecksum.so"\nloop_count = 1\nperiod_us = 40000\ndelay_bound_us = 4000\nduration_ms = 10000\n'
        'polling = "sleep"\nworker_count = 6\n[[fault]]\nkind = "link"\ndelay_us = 2500\n[[fault]]\nkind = "divergent_sensor"\nsources = ["gauge"]\nat_ms = 500\n'
        + liar
    )
    # `run` selects its own ports, so it gets a network namespace of its own.
    result = subprocess.run(
        [
            "unshare",
            "--net",
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "sh",
            BINARY,
            "run",
            directory / "scenario.toml",
            "--output-directory",
            directory / "output",
        ],
        capture_output=True,
        text=True,
        timeout=150,
    )
    logs = result.stderr + "".join(path.read_text() for path in directory.glob("output/**/*.log"))
    print(result.stdout, "run exits with", result.returncode, "; steps on invalid frames:", logs.count("invalid frame"))
    missed_count = int(re.search(r"missed +(\d+) of", result.stdout)[1])
    sys.exit(1 if "invalid frame" in logs and missed_count > 10 else 0)
