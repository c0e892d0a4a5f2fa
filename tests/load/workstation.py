"""The operator's configuration file, and the edits that `apply` then carries out."""

import json
import re
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

# The UDP ports of one node.
PORT_COUNT = 8


class Site(NamedTuple):
    loop_count: int
    # These nodes share the sources.
    sensor_count: int
    shard_size: int = 64
    # It has each sensor node and the actuator node twice.
    is_paired: bool = False


@dataclass(frozen=True)
class Layout:
    sites: Sequence[Site]
    replica_count: int = 4
    period_us: int = 40000
    sites_per_shard: int = 1
    network_count: int = 1
    # What the nodes' kernels claim, whatever that of the machine does.
    has_synchronized_clocks: bool = False
    # Lines for the configuration's root table, and for each node's.
    settings: str = ""
    node_settings: str = 'polling = "sleep"'
    probe_flags: Sequence[str] = ()


def list_site_nodes(index: int, site: Site) -> tuple[list[str], list[str]]:
    """Returns the names of the sensor nodes and of the actuator nodes."""
    copy_count = 1 + site.is_paired
    return (
        [f"sensor{index}_{number}" for number in range(site.sensor_count * copy_count)],
        [f"actuator{index}_{number}" for number in range(copy_count)],
    )


def find_site(name: str) -> int | None:
    """Returns the site of a sensor or actuator node."""
    match = re.fullmatch(r"\D+(\d+)_\d+", name)
    return int(match[1]) if match else None


def read_generation(path: Path) -> int:
    """Returns 0 for a file that is missing, damaged or without descriptors."""
    try:
        return int(json.loads(tomllib.loads(path.read_text())["applied"]["plan"]["json"])["plan"]["generation"])
    except (OSError, KeyError, ValueError):
        return 0


class ConfigurationFile:
    def __init__(self, path: Path, layout: Layout, first_port: int) -> None:
        self.path, self.layout, self.first_port = path, layout, first_port

    def write_root_table(self) -> None:
        """Keeps only the cluster's id and the operator's key of the file that `init` has written."""
        layout = self.layout
        text = "\n".join(re.findall(r"(?m)^(?:cluster_id|operator_public_key) = .*", self.path.read_text()))
        text += f'\ncontroller = "probe"\ncontroller_library = "libprobe.so"\nperiod_us = {layout.period_us}\n'
        text += f"delay_bound_us = {layout.period_us // 9}\nsites_per_shard = {layout.sites_per_shard}\n"
        self.path.write_text(f"{text}recording_budget_mib = 8\n{layout.settings}\n")

    def replace_text(self, pattern: str, replacement: str) -> None:
        text, count = re.subn(pattern, replacement, self.path.read_text(), count=1, flags=re.MULTILINE)
        assert count == 1, f"{self.path} does not match pattern={pattern}"
        self.path.write_text(text)

    def append_tables(self, tables: str) -> None:
        self.replace_text(r"^(?=# `quorumloop apply` writes)|\Z", tables + "\n")

    def format_node(self, header: str, name: str, host: int, public_key: str) -> str:
        text = f'\n[[{header}]]\nname = "{name}"\npublic_key = "{public_key}"\n{self.layout.node_settings}\n'
        for network, key in enumerate(["address", "second_address"][: self.layout.network_count]):
            text += f'{key} = "host{host}-{network}.invalid:{self.first_port + PORT_COUNT * host}"\n'
        return text

    def format_site(self, index: int, site: Site, loop_names: list[str], nodes: dict[str, tuple[int, str]]) -> str:
        """`nodes` has the host and the public key of each node."""
        text = f'\n[[site]]\nname = "site{index}"\nloops = {json.dumps(loop_names)}\n'
        text += f"shard_size = {site.shard_size}\nshard_count = 1\n"
        sensors, actuators = list_site_nodes(index, site)
        for number, name in enumerate(sensors):
            sources = json.dumps(list("abc"[number % site.sensor_count :: site.sensor_count]))
            text += self.format_node("site.sensor", name, *nodes[name]) + f"sources = {sources}\n"
        return text + "".join(self.format_node("site.actuator", name, *nodes[name]) for name in actuators)

    def write_loops(self, site: int, loop_names: list[str]) -> None:
        self.replace_text(rf'^(name = "site{site}"\nloops = ).*', rf"\g<1>{json.dumps(loop_names)}")

    def remove_table(self, header: str, name: str) -> None:
        """Also removes its subtables."""
        line = r"(?:\w.*\n)"
        self.replace_text(rf'^\[\[{header}\]\]\n{line}*?name = "{name}"\n(?:{line}|\n|\[\[{header}\..*\n)*', "")

    def count_shards(self) -> int | None:
        """Returns `None` for a file without descriptors."""
        return self.path.read_text().count("[[applied.shard]]") or None
