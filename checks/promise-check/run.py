"""One phase under load: its cluster, its clients, its faults and its final audit."""

import gc
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import fabric
import ledgers
from askers import Askers
from cluster import Cluster, fabricwise
from plan import make_plan
from record import background, now, wait_for
from simulator import Simulator
from writers import Writer, rivals

AUDIT_SECONDS = 60


class Run:
    def __init__(self, folder, network, record, seed, load, only):
        self.folder, self.network, self.record, self.seed, self.load = (
            folder,
            network,
            record,
            seed,
            load,
        )
        self.only = only  # the parts of a quiet phase to run, or none for all
        self.stop = threading.Event()
        self.simulator = None
        self.short = set()  # nodes that have been short of disk, and may have dropped their packets

    def deploy(self, names, folder="cluster", **options):
        return Cluster(self.folder / folder, self.network, self.record, names, **options)

    def begin(self, cluster, declares, simulator=0, age=0, load=1, packets=1, simulator_heap=1500):
        """Starts the clients, and `simulator` seconds of real agents' load.

        `packets` multiplies only those.
        """
        self.cluster = cluster
        self.settings = {"seed": self.seed, "start": now(), "declares": declares}
        self.settings |= {"simulator": simulator, "age": age}
        self.record.add("settings", **self.settings)
        self.script, self.fabric = make_plan(self.settings)
        gc.freeze()  # scanning the script would pause the clients for a second
        tors = [fabric.tor(rack) for rack in fabric.RACKS]
        groups = [["inventory", *fabric.SPINES], [fabric.REPO], [fabric.APP], tors[::2], tors[1::2]]
        groups += [[device] for device in ledgers.RATES]
        self.writers = [Writer(cluster.client, self.script, group, self.stop) for group in groups]
        self.threads = [background(writer.run) for writer in self.writers]
        if not wait_for(self.acknowledged, 60):
            raise RuntimeError("the first records were not acknowledged")
        if simulator:
            self.simulator = Simulator(
                cluster, self.seed, simulator, load * self.load, packets, simulator_heap
            )
        time.sleep(6)
        self.askers = Askers(self)
        self.threads += [background(self.askers.on_call) for _ in range(2)]
        self.threads += [background(self.askers.lists), background(self.askers.save_evidence)]
        self.threads.append(background(rivals, cluster.client, self.stop))
        for node in cluster.addresses:
            self.probe(node)
        if simulator and not wait_for(lambda: self.simulator.began, 90):
            raise RuntimeError("the simulator sent no packets")
        time.sleep(4)

    def probe(self, node):
        self.threads.append(background(self.askers.probe, node))

    def acknowledged(self):
        """The time through which the fabric's steady devices are acknowledged."""
        steady = {"inventory", fabric.REPO, fabric.APP, *fabric.SPINES, *map(fabric.tor, (1, 2, 3))}
        return min(w.marks.get(d, 0) for w in self.writers for d in w.devices if d in steady)

    @contextmanager
    def fault(self, name, waits=None, keeps=None, exits=False, recover=True):
        """A fault lasts until the cluster is well again.

        Waits in it are held to the promise `waits`, if any. A record that is lost from then on also
        breaks the promise `keeps`. With `exits`, a node may end by itself.
        """
        began = now()
        print(f"  {self.folder.name}: {name}", flush=True)
        try:
            yield
            if recover:
                self.record.fact(
                    "P31", f"all is well 60 s after: {name}", True, wait_for(self.cluster.well, 60)
                )
        finally:
            self.record.add(
                "fault", name=name, began=began, ended=now(), waits=waits, keeps=keeps, exits=exits
            )
        time.sleep(1.5 if recover else 0)

    def finish(self):
        if self.simulator:
            self.simulator.finish()
        self.stop.set()
        wait_for(lambda: not any(thread.is_alive() for thread in self.threads), 20)
        self.audit(self.cluster.client)
        self.audit_traffic()
        self.repeat_evidence()

    def audit_traffic(self):
        """Packets and counts that were once given whole must be given so again, by every node that
        had room for them."""
        asked = [
            question
            for question in self.askers.repeats
            if question[0] != "why" and not self.settings["age"]
        ]
        for route, query in asked[:10] + random.sample(asked[10:], min(10, len(asked[10:]))):
            for node in set(self.cluster.client.members) - (
                self.short if route == "packets" else set()
            ):
                self.cluster.client.call(node, route, query, audit=True)

    def repeat_evidence(self):
        """Some of the evidence that was saved during the faults must give its own answer again."""

        def repeat(file):
            saved = json.loads(json.loads(file.read_text())["answer"]["json"])
            again = json.loads(fabricwise("why", "--from", file, "--json")[1])
            changed = [field for field in saved if saved[field] != again.get(field)]
            self.record.fact(
                "P25", f"fields that why --from gives differently ({file.name})", [], changed
            )
            return changed and file

        files = self.askers.evidence
        with ThreadPoolExecutor(4) as pool:
            differing = set(
                filter(None, pool.map(repeat, random.sample(files, min(12, len(files)))))
            )
        for file in set(files) - differing:
            file.unlink()

    def audit(self, client, **notes):
        """Gets a complete status, and every device whole, from every node."""
        deadline = time.monotonic() + AUDIT_SECONDS

        def whole(node, device):
            query = {"device": device}
            while page := client.get(node, "export", query, **notes):
                if page["incomplete"] not in (None, "expired"):
                    return False
                if page["next"] is None:
                    return True
                query = {"device": device, "from": page["next"]}
            return False

        def audit_node(node):
            def in_time(condition):
                return wait_for(condition, max(0, deadline - time.monotonic()))

            failed = [
                d
                for d in [*self.script.streams, "rival"]
                if not in_time(lambda d=d: whole(node, d))
            ]
            if not in_time(lambda: (client.get(node, "status", **notes) or {}).get("complete")):
                failed.append("status")
            self.record.fact(
                "P40" if notes else "P31", f"what {node} cannot give whole", [], failed
            )

        for thread in [background(audit_node, node) for node in client.members]:
            thread.join()
