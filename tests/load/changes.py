"""The modes that change the deployment, beside faults and with clients that are killed and run again."""

import contextlib
import itertools
import json
import random
import signal
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from deployment import parse_certificate
from faults import REPLICA_FAULTS, Faults, Phase
from workstation import Site, find_site, list_site_nodes, read_generation

# A replacement waits until no member has lied for 30 s, and a slow host needs several attempts.
APPLY_TIMEOUT_S = 240
# A replica has a port for each shard, and one for `preflight`.
SHARD_COUNT_MAX = 6
PENDING_DELAY_MS = 5000
ADDED_SITE = Site(2, 1)


class Changes(Faults):
    # The sites and names of removed loops.
    removed_names: tuple[tuple[int, str], ...] = ()

    def execute_apply(self, *arguments: object, timeout_s: float = 180) -> dict[str, Any]:
        """Also runs `restore`. It logs the generation in the workstation's file and on each node's disk."""
        deployment, text = self.deployment, self.deployment.file.path.read_text()
        result = deployment.run_client(*arguments, file="quorumloop", timeout_s=timeout_s)
        stored = {
            name: read_generation(deployment.directory / f"data/{name}/applied.toml") for name in deployment.names
        }
        deployment.log_event(
            "apply",
            arguments=list(map(str, arguments)),
            has_edited_file=deployment.file.path.read_text() != text,
            generation=read_generation(deployment.file.path),
            stored_generations=stored,
            **result,
        )
        return result

    def complete_change(self, *options: str, new_names: Sequence[str] = (), kill_delay_max_s: float = 0.4) -> None:
        """Repeats `apply` until it succeeds, and starts the nodes `new_names` once the file is signed."""
        deployment, generation = self.deployment, read_generation(self.deployment.file.path)
        deadline, kill_count = time.monotonic() + APPLY_TIMEOUT_S, self.generator.choice([0, 0, 1, 1, 2, 4])
        timeouts_s = [self.generator.uniform(0, kill_delay_max_s) for _ in range(kill_count)]
        for timeout_s in itertools.chain(timeouts_s, itertools.repeat(APPLY_TIMEOUT_S)):
            result = self.execute_apply("apply", *options, timeout_s=timeout_s)
            if read_generation(deployment.file.path) > generation or result["status"] == 0:
                deployment.install_file([*new_names, "operator"])
                deployment.start_nodes(new_names)
                new_names = ()
            if result["status"] == 0:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"apply has not succeeded within {APPLY_TIMEOUT_S} s: {result}")
            time.sleep(0.3 * (result["status"] > 0))

    @contextlib.contextmanager
    def disturb_change(self, phase: Phase, duration_s: float = 0.4, spared_names: Sequence[str] = ()) -> Iterator[None]:
        """Injects no fault, one fault, or a power loss, within the first `duration_s` of the block."""
        deployment, generator = self.deployment, random.Random(self.generator.random())
        has_liar = any(kind == "liar" for _, kind in phase.faults)
        kind = generator.choice(["none", "power", "device", "liar", *generator.sample(REPLICA_FAULTS, 3)])

        def inject_fault() -> None:
            time.sleep(generator.uniform(0, duration_s))
            candidates = [
                name
                for name in sorted(deployment.processes)
                if name not in spared_names and (find_site(name) is not None if kind == "device" else "replica" in name)
            ]
            names = candidates if kind == "power" else [generator.choice(candidates)]
            fault = {"power": "intact", "device": generator.choice(["intact", "term", "pause", "empty"])}.get(
                kind, kind
            )
            phase.faults.extend((name, fault) for name in names)
            phase.is_within_limit &= kind != "power"
            repairs = [self.start_fault(name, fault, generator) for name in names]
            time.sleep(self.draw_duration_s(generator) + 60 * self.period_s * (kind == "liar"))
            for repair in repairs:
                repair()

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(inject_fault) if kind != "none" and not has_liar else None
            yield
        if future:
            future.result()
        deployment.install_file([*deployment.names, "operator"])
        phase.repaired_at = time.monotonic_ns()

    def change_loops(self, added: dict[int, str], removed: Sequence[int], *options: str, **keywords: Any) -> Phase:
        """Applies an edit of the file that adds and removes these loops. `keywords` go to `complete_change`."""
        deployment, phase, begin = self.deployment, Phase(True, []), time.monotonic_ns()
        removed_names = [(deployment.loop_sites[loop], deployment.loop_names[loop]) for loop in removed]
        returning = [loop for loop, name in added.items() if (deployment.loop_sites[loop], name) in self.removed_names]
        deployment.loop_names = {loop: name for loop, name in deployment.loop_names.items() if loop not in removed}
        spared_names = [name for name in deployment.hosts if find_site(name) not in (None, *deployment.sites)]
        with self.disturb_change(phase, spared_names=spared_names):
            self.complete_change(*options, *["--allow-removal"] * bool(removed), **keywords)
            deployment.log_event("change", begin=begin, added=list(added), removed=removed, returning=returning)
            deployment.loop_names = deployment.loop_names | added
        self.removed_names = (*(it for it in self.removed_names if it[1] not in added.values()), *removed_names)
        return phase

    def can_add_shard(self) -> bool:
        return (self.deployment.file.count_shards() or len(self.deployment.sites)) < SHARD_COUNT_MAX

    def run_loops(self, variant: str = "") -> Phase:
        """Adds, removes or renames loops of one site, or gives an added loop the name of a removed one."""
        deployment, generator = self.deployment, self.generator
        variants = ["remove", "rename", *["add", "add", "exchange", "return"] * self.can_add_shard()]
        variant, site = variant or generator.choice(variants), generator.choice(list(deployment.sites))
        former_names = [item for item in self.removed_names if item[0] in deployment.sites]
        site, former_name = generator.choice(former_names) if variant == "return" and former_names else (site, "")
        names = {loop: name for loop, name in deployment.loop_names.items() if deployment.loop_sites[loop] == site}
        candidates = [loop for loop in list(names)[1:] if loop not in self.clients.permanent_loops]
        removed = candidates[-generator.randint(1, 3) :] if generator.random() < 0.6 else candidates[:1]
        removed, options = removed if variant in ("remove", "exchange") else [], []
        added = deployment.create_loops(site, generator.randint(1, 3) * (variant in ("add", "exchange", "return")))
        if former_name:
            added[min(added)] = former_name
        if variant == "rename":
            loop = generator.choice(list(names))
            options = ["--rename", f"site{site}/{names[loop]}={names[loop]}r"]
            names[loop] += "r"
            deployment.loop_names = deployment.loop_names | names
        deployment.file.write_loops(site, [name for loop, name in (names | added).items() if loop not in removed])
        phase = self.change_loops(added, removed, *options)
        phase.faults.append(("variant", variant))
        return phase

    def run_sites(self, variant: str = "") -> Phase:
        """Adds a site with nodes of its own, or removes an added one."""
        deployment = self.deployment
        sites = [site for site in deployment.sites if site >= len(deployment.layout.sites)]
        can_add = self.can_add_shard() and len(deployment.hosts) + 2 <= deployment.host_count
        if can_add and (variant == "add" or not sites or (not variant and self.generator.random() < 0.3)):
            site, added = deployment.add_site(ADDED_SITE)
            phase = self.change_loops(added, [], new_names=sum(list_site_nodes(site, ADDED_SITE), []))
            deployment.sites = deployment.sites | {site: ADDED_SITE}
            return phase
        if not sites:
            return self.run_none()
        site = self.generator.choice(sites)
        deployment.file.remove_table("site", f"site{site}")
        deployment.sites = {other: value for other, value in deployment.sites.items() if other != site}
        phase = self.change_loops({}, [loop for loop in deployment.loop_names if deployment.loop_sites[loop] == site])
        deployment.wait_for_exits(sum(list_site_nodes(site, ADDED_SITE), []))
        return phase

    def run_members(self, variant: str = "") -> Phase:
        """Replaces a running, a lost or a lying replica, adds one, or removes one of more than 4."""
        deployment, generator = self.deployment, self.generator
        has_host, count = len(deployment.hosts) < deployment.host_count, len(deployment.replicas)
        variants = ["running", "running", "lost", "lost", "liar", *["add"] * (count < 6)] * has_host
        if not (variant := variant or generator.choice(variants + ["remove"] * 2 * (count > 4) or [""])):
            return self.run_none()
        former_names = generator.sample(deployment.replicas, variant != "add")
        new_names = [deployment.add_replica()] if variant != "remove" else []
        phase, options = Phase(True, [("variant", variant)]), ["--rebalance"] * (variant == "add")
        for name in former_names:
            deployment.file.remove_table("replica", name)
            deployment.log_event("leaving", node=name)
            phase.faults.append((name, "liar" if variant == "liar" else "replaced"))
            if variant in ("lost", "liar"):
                self.start_fault(name, "empty" if variant == "lost" else "liar")
                time.sleep(self.draw_duration_s())
                options += ["--lost", name] * (variant == "lost")
        fault_count = len(phase.faults)
        with self.disturb_change(phase, 60 * self.period_s):
            self.complete_change(*options, new_names=new_names, kill_delay_max_s=40 * self.period_s)
            deployment.replicas = [name for name in deployment.replicas + new_names if name not in former_names]
        phase.is_within_limit &= len(phase.faults) == fault_count
        deployment.wait_for_exits(former_names)
        return phase

    def revoke_during_outage(self, phase: Phase, key: str) -> None:
        """The replicas are down from before the revocation until after the start of the pending command."""
        deployment, begin = self.deployment, time.monotonic_ns()
        deployment.stop_nodes(deployment.replicas, self.generator.choice([signal.SIGKILL, signal.SIGTERM]))
        phase.faults, phase.is_within_limit = [(name, "intact") for name in deployment.replicas], False
        outage_time = time.monotonic_ns()
        self.execute_apply("apply")
        deployment.install_file(deployment.names)
        time.sleep(PENDING_DELAY_MS / 1000)
        deployment.log_event("revocation", begin=begin, key=key, outage_time=outage_time)
        deployment.start_nodes(deployment.replicas)
        self.complete_change()
        phase.repaired_at = time.monotonic_ns()

    def run_keys(self, variant: str = "") -> Phase:
        """Replaces the clients' named key while it has a pending command, and then uses the revoked one."""
        deployment, clients, phase = self.deployment, self.clients, Phase(True, [])
        former_key, key = clients.key, f"key{read_generation(deployment.file.path)}"
        actions = "dispatch,schedule,trip,reset"
        assert deployment.run_client("key", "add", key, "--actions", actions, file="quorumloop")["status"] == 0
        if former_key == "operator":
            self.complete_change()
            deployment.install_file(deployment.names)
            clients.key = key
            return self.run_keys(variant)
        assert deployment.run_client("key", "revoke", former_key, file="quorumloop")["status"] == 0
        loops = sorted(self.generator.sample(clients.cold_loops, 3))
        with ThreadPoolExecutor(1) as executor:
            pending = executor.submit(clients.dispatch_command, loops, key=former_key, delay_ms=PENDING_DELAY_MS)
            time.sleep(1)
            with clients.schedule_lock:
                begin = time.monotonic_ns()
                # The clients' file keeps the key, so that the replicas have to refuse it.
                (deployment.directory / "former.toml").write_text((deployment.directory / "operator.toml").read_text())
                if (variant or self.generator.choice(["running", "running", "outage"])) == "outage":
                    self.revoke_during_outage(phase, former_key)
                else:
                    with self.disturb_change(phase):
                        self.complete_change()
                        deployment.log_event("revocation", begin=begin, key=former_key)
                clients.key = key
                clients.dispatch_command(loops, key=former_key, file="former")
            pending.result()
        return phase

    def run_shards(self) -> Phase:
        """Merges the shards, for which the nodes restart by themselves."""
        deployment, begin = self.deployment, time.monotonic_ns()
        self.complete_change("--merge-shards", "--allow-restart", kill_delay_max_s=1)
        deployment.install_file(deployment.names)
        deployment.log_event("restart", begin=begin)
        return Phase(False, [*((name, "restart") for name in deployment.names), ("variant", "orderly")])

    def run_restore(self, variant: str = "") -> Phase:
        """Restores a recent backup, on the running nodes or after the loss of all replicas' disks."""
        deployment, clients = self.deployment, self.clients
        directory = deployment.directory / f"backup{time.monotonic_ns()}"
        variant = variant or self.generator.choice(["running", "lost", "lost"])
        with clients.program_lock:
            result = deployment.repeat_client("backup", directory)
            assert result["status"] == 0, result
            certificates = json.loads((directory / "states.json").read_text())["certificates"]
            states = {loop: parse_certificate(bytes.fromhex(text)) for loop, text in certificates.items()}
            deployment.log_event("backup", states=states, **result)
        time.sleep(self.generator.uniform(20, 80) * self.period_s)
        with clients.program_lock, clients.schedule_lock:
            deployment.record_logs()
            begin = time.monotonic_ns()
            if variant == "lost":
                deployment.stop_nodes(deployment.replicas)
                for name in deployment.replicas:
                    deployment.change_disk(name, "empty", {})
            assert (result := self.execute_apply("restore", directory))["status"] in (0, 1), result
            deployment.install_file([*deployment.names, "operator"])
            if variant == "lost":
                deployment.stop_nodes(deployment.devices)
                deployment.start_nodes(self.generator.sample(deployment.names, len(deployment.names)))
            elif result["status"] == 1:
                self.complete_change("--allow-restart")
            deployment.log_event("restart", begin=begin)
            deployment.log_event("restore", begin=begin, loops=list(deployment.loop_names), variant=variant)
        phase = Phase(False, [*((name, "restart") for name in deployment.names), ("variant", f"restore {variant}")])
        deployment.wait_until_applied(400 * self.period_s)
        clients.send_request("reset", list(deployment.loop_names), ["reset"])
        return phase
