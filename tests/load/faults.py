"""The fault modes. Each method `run_MODE` injects faults, repairs them, and describes that phase for the checker."""

import contextlib
import os
import random
import signal
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from clients import Clients
from deployment import Deployment, Disk
from workstation import list_site_nodes

DISK_LOSSES = ["empty", "old", "corrupt"]
RESTARTS = ["intact", "intact", *DISK_LOSSES, "term"]
LINK_FAULTS = [
    *("partition", "partial_partition", "outbound", "inbound", "partial_outbound", "partial_inbound"),
    *("lossy", "delay", "jitter", "duplicate"),
]
REPLICA_FAULTS = [*RESTARTS, "pause", "pause", "repeated_pause", *LINK_FAULTS]
LIES = [
    *("equivocate", "false_output", "false_checkpoint", "future_checkpoint"),
    *("withhold", "omit", "random_lies", "delay_votes", "replay"),
]

Repair = Callable[[], None]


@dataclass
class Phase:
    is_within_limit: bool
    # Each is a node and the kind of its fault, or "variant" and the variant of the mode.
    faults: list[tuple[str, str]]
    # Whether three replicas have resumed without the fourth, if the mode tries that.
    has_resumed: bool | None = None
    repaired_at: int = field(default_factory=time.monotonic_ns)


class Faults:
    def __init__(self, deployment: Deployment, clients: Clients, seed: int) -> None:
        self.deployment, self.clients, self.generator = deployment, clients, random.Random(seed)
        self.period_s = deployment.period_ns / 1e9
        self.old_disks: dict[str, Disk] = {}

    def copy_disks(self) -> None:
        self.old_disks = {name: self.deployment.copy_disk(name) for name in self.deployment.replicas}

    def draw_duration_s(self, generator: random.Random | None = None) -> float:
        generator = generator or self.generator
        return generator.choice([0, 1, 3, 7, 15, 25, 40, 70, 140]) * self.period_s * (0.5 + generator.random())

    def start_fault(
        self, name: str, kind: str, generator: random.Random | None = None, peers: Sequence[str] = ()
    ) -> Repair:
        """Link faults affect only the links to `peers`, by default all."""
        deployment, generator = self.deployment, generator or self.generator
        if kind in RESTARTS:
            deployment.stop_nodes([name], signal.SIGTERM if kind == "term" else signal.SIGKILL)
            deployment.change_disk(name, kind, self.old_disks.get(name, {}))
            return lambda: deployment.start_nodes([name])
        if kind == "liar":
            return self.start_liar(name, generator.sample(LIES, generator.randint(1, 3)))
        if kind in LINK_FAULTS:
            return self.start_link_fault(
                name, kind, generator, peers or [other for other in deployment.names if other != name]
            )
        for _ in range(generator.randint(3, 12) if kind == "repeated_pause" else 0):
            deployment.pause_node(name, generator.random() < 0.5)
            time.sleep(generator.uniform(0, 3) * self.period_s)
            deployment.resume_node(name)
            time.sleep(generator.uniform(0, 2) * self.period_s)
        deployment.pause_node(name, generator.random() < 0.5)
        return lambda: deployment.resume_node(name)

    def start_liar(self, name: str, lies: Sequence[str]) -> Repair:
        self.deployment.stop_nodes([name])
        log_size = (self.deployment.directory / f"{name}.log").stat().st_size
        self.deployment.start_nodes([name], lies)
        self.deployment.wait_for_start(name, log_size)
        return lambda: self.start_fault(name, "intact")()

    def start_link_fault(
        self, name: str, kind: str, generator: random.Random, peers: Sequence[str], networks: Sequence[int] = (0, 1)
    ) -> Repair:
        if "partial" in kind or (kind in ("lossy", "delay", "jitter") and generator.random() < 0.4):
            peers = [peer for peer in peers if generator.random() < 0.45] or peers[:1]
        direction = kind.removeprefix("partial_").replace("partition", "both")
        if direction not in ("both", "outbound", "inbound"):
            direction = generator.choice(["both", "outbound", "inbound"])
        period_us, choose = self.deployment.period_ns // 1000, generator.choice
        settings = {
            "lossy": {"loss_permille": choose([30, 200, 600])},
            "delay": {"delay_us": int(period_us * choose([0.15, 0.3, 0.6, 1.1, 3, 9, 30]))},
            "jitter": {"jitter_us": int(period_us * choose([0.3, 1, 3, 12])), "loss_permille": choose([0, 100])},
            "duplicate": {"duplicate_delay_us": period_us * choose([1, 10, 40]), "loss_permille": choose([0, 300])},
        }.get(kind, {"loss_permille": 1000})
        self.deployment.impair_links(name, peers, direction, networks, **settings)

        def restore_links() -> None:
            self.deployment.impair_links(name, peers, direction, networks)
            time.sleep(max(settings.get("delay_us", 0), settings.get("jitter_us", 0)) / 1e6)

        return restore_links

    def wait_for_three_replicas(self, period_count: int) -> bool:
        since = time.monotonic_ns() + 3 * self.deployment.period_ns
        return self.deployment.wait_until_voting(period_count * self.period_s, since, voter_count=2)

    def fail_replicas(self, replica_count: int) -> Phase:
        faults = [
            (name, self.generator.choice(REPLICA_FAULTS))
            for name in self.generator.sample(self.deployment.replicas, replica_count)
        ]
        repairs = []
        for name, kind in faults:
            repairs.append(self.start_fault(name, kind))
            time.sleep(self.draw_duration_s() * (1 if replica_count == 1 else 0.4))
        self.generator.shuffle(repairs)
        started_at = time.monotonic_ns()
        for index, repair in enumerate(repairs):
            time.sleep(self.draw_duration_s() * 0.4 * bool(index))
            repair()
        is_single_restart = replica_count == 1 and faults[0][1] in RESTARTS
        return Phase(replica_count == 1, faults, repaired_at=started_at if is_single_restart else time.monotonic_ns())

    def run_none(self) -> Phase:
        time.sleep(50 * self.period_s)
        return Phase(True, [])

    def run_single(self) -> Phase:
        return self.fail_replicas(1)

    def run_double(self) -> Phase:
        return self.fail_replicas(2)

    def run_triple(self) -> Phase:
        return self.fail_replicas(3)

    def run_concurrent(self) -> Phase:
        """Each node fails and is repaired independently of the others. Only one replica can lose its disk."""
        deployment, faults = self.deployment, []
        deadline = time.monotonic() + self.generator.uniform(60, 250) * self.period_s
        disk_loser = self.generator.choice(deployment.replicas)

        def inject_faults(name: str, seed: float) -> None:
            generator = random.Random(seed)
            kinds = [kind for kind in REPLICA_FAULTS if name == disk_loser or kind not in DISK_LOSSES]

            def wait_before_deadline(factor: float) -> bool:
                time.sleep(min(self.draw_duration_s(generator) * factor, max(0, deadline - time.monotonic())))
                return time.monotonic() < deadline

            while wait_before_deadline(1 if name in deployment.replicas else 2):
                faults.append((name, kind := generator.choice(kinds)))
                repair = self.start_fault(name, kind, generator)
                wait_before_deadline(0.6)
                repair()

        with ThreadPoolExecutor(len(deployment.names)) as executor:
            list(executor.map(inject_faults, deployment.names, [self.generator.random() for _ in deployment.names]))
        deployment.restore_links()
        return Phase(False, faults)

    def run_lossy(self) -> Phase:
        """All links lose and delay datagrams while one replica restarts. Another stays down until three vote."""
        deployment, generator = self.deployment, self.generator
        first, second = generator.sample(deployment.replicas, 2)
        for name in deployment.names:
            loss_permille, jitter_us = (
                generator.choice([50, 150, 300]),
                deployment.period_ns * generator.choice([0, 2, 8]) // 10000,
            )
            deployment.impair_links(name, direction="outbound", loss_permille=loss_permille, jitter_us=jitter_us)
        time.sleep(generator.uniform(5, 30) * self.period_s)
        faults = [(first, generator.choice(RESTARTS)), (second, generator.choice(["intact", "pause", "partition"]))]
        repairs = [self.start_fault(*fault) for fault in faults]
        repairs[0]()
        time.sleep(generator.uniform(0, 30) * self.period_s)
        deployment.restore_links()
        if faults[1][1] == "partition":
            deployment.impair_links(second, loss_permille=1000)
        has_resumed = self.wait_for_three_replicas(260)
        repairs[1]()
        return Phase(False, [*faults, ("network", "lossy")], has_resumed)

    def run_degraded(self) -> Phase:
        """Two to four replicas fail in turn. One stays down until the other three vote, or for 300 periods."""
        deployment, generator = self.deployment, self.generator
        names = generator.sample(deployment.replicas, generator.choice([2, 3, 3, 4]))
        absent_name, disk_loser, faults, repairs = generator.choice(names), generator.choice(names), {}, {}
        for name in names:
            kinds = ["intact", "intact", "term", "pause", "pause", "partition"] + ["inbound", "outbound"] * (
                name != absent_name
            )
            faults[name] = generator.choice(
                ["empty", "old"] if name == disk_loser and generator.random() < 0.7 else kinds
            )
            repairs[name] = self.start_fault(name, faults[name])
            time.sleep(self.draw_duration_s() * 0.4)
        for name in generator.sample([name for name in names if name != absent_name], len(names) - 1):
            if faults[name] in LINK_FAULTS:
                deployment.impair_links(name, [other for other in deployment.names if other not in (name, absent_name)])
            else:
                repairs[name]()
            time.sleep(self.draw_duration_s() * 0.2)
        if faults[absent_name] != "partition":
            deployment.restore_links()
        has_resumed = self.wait_for_three_replicas(300)
        repairs[absent_name]()
        deployment.restore_links()
        return Phase(False, [*faults.items(), ("variant", f"{absent_name} absent")], has_resumed)

    def run_power(self) -> Phase:
        """Kills 3 or all replicas just after a command. One may lose its disk, and one be paused, cut off or late."""
        deployment, generator = self.deployment, self.generator
        names = generator.sample(deployment.replicas, len(deployment.replicas))
        variant = generator.choice(
            [
                "all",
                "all",
                "paused_survivor",
                "cut_survivor",
                "one_stays_down",
                "second_loss",
                "with_devices",
                "orderly",
            ]
        )
        survivor_fault = {"paused_survivor": "pause", "cut_survivor": "partition"}.get(variant)
        repair_survivor = self.start_fault(names[-1], survivor_fault) if survivor_fault else lambda: None
        loops = sorted(generator.sample(self.clients.cold_loops, min(5, len(self.clients.cold_loops))))
        self.clients.dispatch_command(loops, is_latching=generator.random() < 0.5)
        killed = (names[:-1] if survivor_fault else names) + (deployment.devices if variant == "with_devices" else [])
        deployment.stop_nodes(killed, signal.SIGTERM if variant == "orderly" else signal.SIGKILL)
        condition = generator.choice(["intact", *DISK_LOSSES])
        deployment.change_disk(names[1], condition, self.old_disks.get(names[1], {}))
        late_names = [names[2]] if variant == "one_stays_down" else []
        repair_survivor()
        for name in generator.sample(killed, len(killed)):
            if name not in late_names:
                deployment.start_nodes([name])
                time.sleep(generator.choice([0, 0, 0, 3, 20]) * self.period_s)
        if variant == "second_loss":
            time.sleep(generator.uniform(55, 90) * self.period_s)
            killed = generator.sample(deployment.replicas, generator.randint(1, 4))
            deployment.stop_nodes(killed)
            deployment.start_nodes(killed)
        has_resumed = self.wait_for_three_replicas(260) if late_names else None
        deployment.start_nodes(late_names)
        faults = [(name, condition if name == names[1] else "intact") for name in names]
        return Phase(False, [*faults, ("variant", variant)], has_resumed)

    def run_site(self) -> Phase:
        """Disturbs one site's device nodes, usually beside one faulty replica."""
        deployment, generator = self.deployment, self.generator
        site = generator.choice(list(deployment.sites))
        sensors, actuators = list_site_nodes(site, deployment.sites[site])
        names = sorted(set(generator.sample([*sensors * 2, *actuators], generator.randint(1, 2))))
        faults = [
            (name, generator.choice(["intact", "term", "pause", "repeated_pause", *LINK_FAULTS])) for name in names
        ]
        repairs = [self.start_fault(name, kind, peers=deployment.replicas) for name, kind in faults]
        time.sleep(self.draw_duration_s() * 0.5)
        if replica := generator.choice([*deployment.replicas, ""]):
            faults.append((replica, kind := generator.choice([*RESTARTS, "pause", *LINK_FAULTS])))
            repair = self.start_fault(
                replica, kind, peers=[name for name in deployment.names if name not in (*names, replica)]
            )
            time.sleep(self.draw_duration_s() * 0.5)
            repair()
            time.sleep(self.draw_duration_s() * 0.5)
        for repair in repairs:
            repair()
        return Phase(True, faults)

    def run_liar(self, *lies: str) -> Phase:
        """One replica lies, and in a third of the phases another fails. Given `lies` must not withhold its votes."""
        name, other = self.generator.sample(self.deployment.replicas, 2)
        faults, repair_liar = [(name, "liar")], self.start_liar(name, lies) if lies else self.start_fault(name, "liar")
        if lies:
            self.deployment.wait_until_voting(1000 * self.period_s)
        time.sleep(self.generator.uniform(60, 150) * self.period_s)
        if self.generator.random() < 1 / 3:
            faults.append((other, self.generator.choice(REPLICA_FAULTS)))
            repair = self.start_fault(*faults[1])
            time.sleep(self.draw_duration_s())
            repair()
            time.sleep(self.draw_duration_s())
        repair_liar()
        return Phase(len(faults) == 1, faults)

    def run_network(self) -> Phase:
        """One of two networks fails on all links, beside one replica that is restarted or paused."""
        deployment, generator = self.deployment, self.generator
        assert deployment.layout.network_count == 2, "the mode network needs a layout with two networks"
        network, kind = generator.randrange(2), generator.choice(LINK_FAULTS)
        repairs = [
            self.start_link_fault(name, kind, generator, [it for it in deployment.names if it != name], [network])
            for name in deployment.names
        ]
        time.sleep(self.draw_duration_s())
        faults = [(generator.choice(deployment.replicas), generator.choice([*RESTARTS, "pause"]))]
        repair = self.start_fault(*faults[0])
        time.sleep(self.draw_duration_s())
        phase = Phase(True, [*faults, (f"network{network}", kind)])
        repair()
        deployment.wait_until_voting(300 * self.period_s, time.monotonic_ns() + 2 * deployment.period_ns)
        with ThreadPoolExecutor(len(repairs)) as executor:
            list(executor.map(lambda repair_links: repair_links(), repairs))
        return phase

    def run_frames(self) -> Phase:
        """One or two replicas get few or no frames, so that their peers forward them. Another may fail."""
        deployment, generator = self.deployment, self.generator
        *names, other = generator.sample(deployment.replicas, generator.choice([2, 2, 3]))
        sensors = [name for name in deployment.devices if name.startswith("sensor")]
        for name in names:
            delay_us = generator.choice([0, 0, deployment.period_ns // 3000])
            loss_permille = 0 if delay_us else generator.choice([700, 1000])
            deployment.impair_links(name, sensors, "inbound", loss_permille=loss_permille, delay_us=delay_us)
        time.sleep(generator.uniform(20, 80) * self.period_s)
        faults = [(other, generator.choice([*RESTARTS, "pause", "liar"]))] * (generator.random() < 0.6)
        for repair in [self.start_fault(*fault) for fault in faults]:
            time.sleep(self.draw_duration_s() + 60 * self.period_s * (faults[0][1] == "liar"))
            repair()
        phase = Phase(True, faults + [(name, "lossy") for name in sensors])
        deployment.wait_until_voting(300 * self.period_s, time.monotonic_ns() + 2 * deployment.period_ns)
        deployment.restore_links()
        return phase

    def run_clock(self) -> Phase:
        """Steps the wall clocks of any nodes, beside one faulty replica. Each steps back at the end."""
        deployment, generator = self.deployment, self.generator
        names = generator.sample(deployment.names, generator.choice([1, 1, 2, 4, len(deployment.names)]))
        for name in names:
            scale_s = generator.choice([0.5 * self.period_s, 3 * self.period_s, 1.5, 3600, 400 * 86400])
            deployment.set_clock_offset(name, int(generator.choice([-1e9, 1e9]) * generator.uniform(0.3, 1) * scale_s))
            time.sleep(self.draw_duration_s() * 0.1)
        phase = self.fail_replicas(1)
        time.sleep(self.draw_duration_s() * 0.3)
        for name in names:
            deployment.set_clock_offset(name, 0)
        phase.faults.append(("variant", f"clocks of {names}"))
        return phase

    def run_worker(self) -> Phase:
        """Stalls the worker threads of one node, one at a time and just after a tick."""
        deployment, generator = self.deployment, self.generator
        name = generator.choice(deployment.replicas * 3 + deployment.devices)
        for _ in range(generator.randint(10, 40)):
            thread_id = generator.choice(deployment.list_worker_threads(name))
            time.sleep((-time.time_ns() % deployment.period_ns) / 1e9 + generator.uniform(0, 0.002))
            deployment.stall_thread(
                name, thread_id, generator.choice([0.2, 0.5, 0.5, 0.8, 0.8, 0.8, 1.5, 3, 10]) * self.period_s
            )
        return Phase(True, [(name, "worker_stall")])

    def run_device(self) -> Phase:
        """Blocks device calls of one actuator node, whose other workers substitute. A replica may fail too."""
        deployment, generator = self.deployment, self.generator
        name = generator.choice([name for name in deployment.devices if name.startswith("actuator")])
        faults = [(generator.choice(deployment.replicas), generator.choice(REPLICA_FAULTS))] * generator.randrange(2)
        repairs = [self.start_fault(*fault) for fault in faults]
        for _ in range(generator.randint(3, 8)):
            deployment.processes[name].send_signal(signal.SIGUSR2)
            time.sleep(generator.uniform(14, 20) * self.period_s)
        for repair in repairs:
            repair()
        return Phase(True, [*faults, (name, "worker_stall")])

    def run_steps(self) -> Phase:
        """Kills or stops the step processes of 1 or 2 replicas, which causes crashed steps and timeouts."""
        deployment, generator = self.deployment, self.generator
        names = generator.sample(deployment.replicas, generator.choice([1, 2, 2]))
        number = generator.choice([signal.SIGKILL, signal.SIGSTOP])
        for _ in range(generator.randint(1, 4)):
            descriptors = []
            for process_id in [process_id for name in names for process_id in deployment.list_step_processes(name)]:
                with contextlib.suppress(ProcessLookupError):
                    descriptors.append(os.pidfd_open(process_id))
                    signal.pidfd_send_signal(descriptors[-1], number)
            time.sleep(self.draw_duration_s() * 0.3)
            for descriptor in descriptors:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(descriptor, signal.SIGCONT)
                os.close(descriptor)
        return Phase(len(names) == 1, [(name, f"step_{number.name}") for name in names])

    def run_memory(self, other_fault_count: int = 0) -> Phase:
        """Corrupts copies of the loops' states in one replica's memory."""
        deployment, generator = self.deployment, self.generator
        name, *others = generator.sample(deployment.replicas, len(deployment.replicas))
        deployment.corrupt_states(name, generator.choice([0.1, 0.4, 1, 1]), generator)
        faults = [
            (other, generator.choice(["intact", "intact", "term", "pause", "partition", "lossy"]))
            for other in others[:other_fault_count]
        ]
        for repair in [self.start_fault(*fault) for fault in faults]:
            time.sleep(self.draw_duration_s() * 0.5)
            repair()
        phase = Phase(not faults, [(name, "memory"), *faults])
        deployment.wait_until_voting(300 * self.period_s, phase.repaired_at + 2 * deployment.period_ns)
        time.sleep(45 * self.period_s)
        return phase

    def run_memory_double(self) -> Phase:
        return self.run_memory(self.generator.randint(1, 3))

    def run_stalls(self) -> Phase:
        """Pauses all replicas for up to 3 periods, several times."""
        for _ in range(self.generator.randint(1, 8)):
            for name in self.deployment.replicas:
                self.deployment.pause_node(name)
            time.sleep(self.generator.uniform(0.3, 3) * self.period_s)
            for name in self.deployment.replicas:
                self.deployment.resume_node(name)
            time.sleep(self.generator.uniform(0, 6) * self.period_s)
        return Phase(False, [("replicas", "host_stall")])
