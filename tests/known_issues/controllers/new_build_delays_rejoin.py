"""Trigger: a C controller with a parameter_hash has a step of a fifth of the period, and one replica is restarted with another build of the same control law,
or with --peer-down with the same build while a peer is down.
Expected: the replica votes again within 50 periods of its process's creation (B6, C6)."""

from harness import *

defines = ["PARAMETER_HASH=1", f"STEP_ITERATION_COUNT={count_iterations(0.004)}"]
with Deployment("small.c", defines) as site:
    site.start_nodes(site.names)
    assert site.wait_until_applied(timeout_s=60), "the loops did not start"
    if not IS_CONTROL and "--peer-down" in sys.argv:
        site.stop_nodes(REPLICAS[3:])
    elif not IS_CONTROL:
        compile_library(
            "small.c", site.directory / "new.so", defines + ["compute_constant=renamed_function", "GAINS=RENAMED_GAINS"]
        )
        os.replace(site.directory / "new.so", site.library)
    delays = []
    for name in REPLICAS[:1]:
        site.stop_nodes([name])
        started_in = site.get_period()
        site.start_nodes([name])
        while site.read_log(name).count("is running at") < 2:
            time.sleep(0.01)
        delays.append(site.get_period() - started_in)
        time.sleep(2)
    print("periods from the process's creation until its workers start:", delays)
    sys.exit(1 if min(delays) > 50 else 0)
