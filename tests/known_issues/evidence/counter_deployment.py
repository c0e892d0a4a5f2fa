"""Runs a deployment of the controller in faulty_step.c, and corrupts the memory of replicas that it started."""

from harness import *

MARKER = b"drift-marker-001"


def write_drift(process_id, drift):
    """Writes `drift` into the controller library of `process_id` and its descendants. Returns the number of writes."""
    write_count = 0
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        for fields in map(str.split, Path(f"/proc/{process_id}/maps").read_text().splitlines()):
            start, end = (int(address, 16) for address in fields[0].split("-"))
            if fields[1] == "rw-p" and fields[4] != "0":
                offset = os.pread(memory.fileno(), end - start, start).find(MARKER)
                if offset >= 0:
                    write_count += (
                        os.pwrite(memory.fileno(), struct.pack("<I", drift), start + offset + len(MARKER)) > 0
                    )
    child_ids = subprocess.run(["pgrep", "-P", str(process_id)], capture_output=True, text=True).stdout.split()
    return write_count + sum(write_drift(child_id, drift) for child_id in child_ids)


def create_counter_deployment():
    """Returns the deployment, and the path of its controller library."""
    include_directory = os.environ.get("QUORUMLOOP_INCLUDE", Path(BINARY).resolve().parents[2] / "include")
    select_library = lambda text: re.sub(
        r"(?m)^controller = .*", 'controller = "counter"\ncontroller_library = "libcounter.so"', text
    )
    deployment = Deployment(period_us=20000, edit_text=select_library)
    library_path = deployment.directory / "libcounter.so"
    subprocess.run(
        [
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            f"-I{include_directory}",
            Path(__file__).with_name("faulty_step.c"),
            "-o",
            library_path,
        ],
        check=True,
    )
    return deployment, library_path
