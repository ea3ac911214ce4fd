"""One phase under load: its cluster, its clients, its faults and its final audit."""

import json
import random
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any

from ..clients.askers import FabricAskers
from ..clients.simulator import Simulator
from ..clients.workload import Workload
from ..clients.writers import rivals
from ..machines.cluster import Cluster, fabricwise
from ..machines.network import Network
from ..record import Record, background, now, wait_for


class Run:
    def __init__(
        self, folder: Path, record: Record, seed: int, load: float, only: list[str]
    ) -> None:
        self.folder, self.record, self.seed, self.load = folder, record, seed, load
        self.only = only  # the parts of a quiet phase to run, or none for all
        self.simulator: Simulator | None = None
        self.short: set[str] = set()  # nodes that were short of disk, and may have dropped packets

    @cached_property
    def network(self) -> Network:
        return Network()

    def deploy(self, names: Sequence[str], folder: str = "cluster", **options: Any) -> Cluster:
        return Cluster(self.folder / folder, self.network, self.record, names, **options)

    def begin(
        self,
        cluster: Cluster,
        declares: bool,
        simulator: int = 0,
        age: int = 0,
        load: float = 1,
        packets: float = 1,
        simulator_heap: int = 1500,
    ) -> None:
        """Starts the clients, and `simulator` seconds of real agents' load.

        `packets` multiplies only those.
        """
        self.cluster = cluster
        settings = {"seed": self.seed, "declares": declares, "simulator": simulator, "age": age}
        self.work = work = Workload(cluster, settings)
        if simulator:
            self.simulator = Simulator(
                cluster, self.seed, simulator, load * self.load, packets, simulator_heap
            )
        time.sleep(6)
        self.askers = askers = FabricAskers(work, self.simulating_since)
        work.threads += [background(askers.on_call) for _ in range(2)]
        work.threads += [background(askers.lists), background(askers.save_evidence, self.folder)]
        work.threads.append(background(rivals, cluster.client, work.stop))
        for node in cluster.addresses:
            self.probe(node)
        if simulator and not wait_for(self.simulating_since, 90):
            raise RuntimeError("the simulator sent no packets")
        time.sleep(4)

    def probe(self, node: str) -> None:
        self.work.threads.append(background(self.askers.probe, node))

    def simulating_since(self) -> int:
        return self.simulator.began if self.simulator else 0

    @contextmanager
    def fault(
        self, name: str, waits: str | None = None, recover: bool = True, **terms: object
    ) -> Iterator[None]:
        """A fault lasts until the cluster is well again. Its terms are those of `record.TERMS`."""
        began = now()
        self.record.say(name)
        try:
            yield
            if recover:
                self.record.fact(
                    "P31", f"all is well 60 s after: {name}", True, wait_for(self.cluster.well, 60)
                )
        finally:
            self.record.fault(name, began, now(), waits=waits, **terms)
        time.sleep(1.5 if recover else 0)

    def finish(self) -> None:
        if self.simulator:
            self.simulator.finish(self.simulator.seconds + 120)
        self.work.finish()
        self.audit_traffic()
        self.repeat_evidence()

    def audit_traffic(self) -> None:
        """Packets and counts that were once given whole must be given so again, by every node that
        had room for them."""
        asked = [
            question
            for question in self.askers.repeats
            if question[0] != "why" and not self.askers.age
        ]
        for route, query in asked[:10] + random.sample(asked[10:], min(10, len(asked[10:]))):
            for node in set(self.cluster.client.members) - (
                self.short if route == "packets" else set()
            ):
                self.cluster.client.call(node, route, query, audit=True)

    def repeat_evidence(self) -> None:
        """Some of the evidence that was saved during the faults must give its own answer again."""

        def repeat(file: Path) -> Path | None:
            saved = json.loads(json.loads(file.read_text())["answer"]["json"])
            again = json.loads(fabricwise("why", "--from", file, "--json")[1])
            changed = [field for field in saved if saved[field] != again.get(field)]
            self.record.fact(
                "P25", f"fields that why --from gives differently ({file.name})", [], changed
            )
            return file if changed else None

        files = self.askers.evidence
        with ThreadPoolExecutor(4) as pool:
            differing = set(
                filter(None, pool.map(repeat, random.sample(files, min(12, len(files)))))
            )
        for file in set(files) - differing:
            file.unlink()
