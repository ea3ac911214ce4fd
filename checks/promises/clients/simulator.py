"""Real agents: `fabricwise sim run` against the cluster, which scores its own questions."""

import atexit
import json
import os
import subprocess
import time

from ..machines.cluster import COMMAND, Cluster, Nodes
from ..record import SECOND, background, iso, micros, now, wait_for
from .askers import SIMULATED_PAIR

SCENARIO = """
seed: {seed}
duration_s: {seconds}
fabric:
  pod_groups: [{{pods: 4, tors_per_pod: 10, planes: [0, 1]}}]
  spines_per_plane: 2
tables: {{routes: {{tor: 100, agg: 100, spine: 100}}, config_lines_per_app: 200}}
change_rate:
  phases: [{{from: 0, to: {seconds}, per_s: {changes}}}]
  in_use_share: 0.1
traffic: {{packets_per_s: {packets}, active_pairs: 500, zipf: 0.9, asked_pair_pps: 200}}
incidents:
- id: deny
  changes:
  - {{id: deny, at: 12, until: 18, kind: config, file: acl.conf, line: 9, stmt: {{type: acl,
     devices: tor-30, priority: 500, action: deny, src: 'rack:1', dst: 'rack:30'}}}}
  questions:
  - {{id: why, at: 17, src: 1, dst: 30, about: [0, 17], truth: {{verdict: cause, causes: [deny]}}}}
extra_incidents: {{count: 6, between: [1, 20]}}
question_load: {{askers: 4, per_s: 4, between: [8, {seconds}], mix: {{faulty: 0.5, healthy: 0.5}}}}
must_hold: {{promises: [durable, closed, no_silent_loss, deterministic]}}
"""


class Simulation:
    """One run. Its exit code is not used, since it knows of no fault."""

    def __init__(self, cluster: Nodes, name: str, scenario: str, jvm: str) -> None:
        self.record = cluster.record
        file, self.log, self.report = (
            cluster.folder / f"{name}.{ending}" for ending in ("yaml", "log", "json")
        )
        file.write_text(scenario)
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                [COMMAND, "sim", "run", file, "--cluster", cluster.admin, "--report", self.report],
                stdout=log,
                stderr=log,
                env=os.environ | {"FABRICWISE_JAVA_OPTS": jvm},
            )
        atexit.register(self.process.kill)

    def ended(self) -> bool:
        return self.process.poll() is not None

    def finish(self, seconds: float, **notes: object) -> None:
        if not wait_for(self.ended, seconds):
            self.process.kill()
        report = json.loads(self.report.read_text()) if self.report.exists() else None
        log = self.log.read_text().splitlines()
        tail = next((line for line in log if "stops" in line), "\n".join(log[-5:]))
        self.record.add("simulator", report=report, tail=tail or "it printed nothing", **notes)


class Simulator(Simulation):
    """A run in which one known pair is denied for a while."""

    def __init__(
        self, cluster: Cluster, seed: int, seconds: int, load: float, packets: float, heap: int
    ) -> None:
        self.cluster, self.seconds, self.began = cluster, seconds, 0
        rates = {"changes": int(2000 * load), "packets": int(100_000 * load * packets)}
        scenario = SCENARIO.format(seed=seed, seconds=seconds, **rates)
        super().__init__(cluster, "load", scenario, f"-Xmx{heap}m -XX:ActiveProcessorCount=3")
        background(self.watch_start)

    def watch_start(self) -> None:
        def sends() -> bool:
            query = "/v1/traffic?src=1&dst=30&since=3s"
            status, text, _ = self.cluster.client.send(self.cluster.client.members[0], query)
            time.sleep(0.4)
            return status == 200 and any(span["sent"] for span in json.loads(text)["spans"])

        if wait_for(sends, 90):
            self.began = now()

    def weigh_packets(self) -> None:
        """All nodes' packet files, against three copies of what the simulator sent."""
        report, cluster = json.loads(self.report.read_text()), self.cluster
        files = [
            path
            for node in cluster.addresses
            for path in (cluster.data(node) / "packets").rglob("*")
        ]
        size = sum(path.stat().st_size for path in files) / (
            3 * report["packets_per_s"] * self.seconds
        )
        cluster.record.fact("P27", f"a packet takes under 10 bytes ({size:.1f})", True, size < 10)

    def explain_packets(self) -> None:
        """Packets from before, during and after the deny: only the denied may cite its line."""
        client, record = self.cluster.client, self.cluster.record
        window = {"since": iso(self.began), "until": iso(self.began + 25 * SECOND)}
        listing = client.any_node("packets", SIMULATED_PAIR | window | {"limit": 10_000})
        packets = json.loads(listing["text"])["packets"] if listing["status"] == 200 else []
        record.fact(
            "P26",
            "the listing has denied and delivered packets",
            True,
            {"acl_deny", "delivered"} <= {p["outcome"] for p in packets},
        )
        for packet in packets[:: max(1, len(packets) // 60)]:
            call = client.any_node("explain", {"id": packet["id"]})
            tree = json.loads(call["text"])
            record.fact(
                "P54",
                f"a packet's explanation is complete ({packet['id']})",
                True,
                tree.get("complete"),
            )
            if tree.get("complete"):
                denies = [
                    v
                    for v in tree["vertices"]
                    if v["relation"] == "acl" and v["device"] == "tor-30"
                ]
                cited = any(v["value"].get("action") == "deny" for v in denies)
                denied = packet["outcome"] == "acl_deny"
                record.fact("P26", f"a packet cites the deny ({packet['id']})", denied, cited)
                newest = max(micros(vertex["time"]) for vertex in denies or tree["vertices"])
                late = cited and newest > micros(packet["time"]) + SECOND
                record.fact("P26", f"a packet cites a later entry ({packet['id']})", False, late)
