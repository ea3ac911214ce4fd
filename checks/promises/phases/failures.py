"""The phases in which machines, cables and disks fail."""

import json
import time

from ..frames import faults
from ..frames.run import Run
from ..record import SECOND, background, iso, now, wait_for


def crashes(run: Run) -> None:
    run.begin(run.deploy("abcde").up(), declares=True, simulator=125)
    faults.pause(run, "a", 6)
    faults.kill(run, "b", 4)
    for node, how in (("c", "both"), ("d", "in"), ("e", "out")):
        faults.cut(run, node, how, 6)
    faults.kill_all(run)
    faults.rolling_restart(run, "abc")
    faults.node_restart(run, "d")
    run.finish()
    assert run.simulator
    run.simulator.explain_packets()
    run.simulator.weigh_packets()


def links(run: Run) -> None:
    """Cables that are slow, lossy, or broken between two nodes only."""
    run.begin(run.deploy("abc").up(), declares=True, simulator=100, load=0.5)
    faults.slow(run, "a", "1mbit", 8)
    faults.cut(run, "b", "lossy", 8)
    faults.cut(run, "c", "both", 8, others="a")
    faults.cut(run, "a", "clients", 6)
    faults.restart_beside_a_dead_node(run, "c", "a")
    run.finish()


def zones(run: Run) -> None:
    """Six nodes in three zones. A whole zone is killed, and then another loses its disks."""
    places = dict(zip("abcdef", ["east", "east", "west", "west", "north", "north"], strict=True))
    cluster = run.deploy("abcdef", zones=places, heap=768).up()
    run.begin(cluster, declares=True, simulator=60, load=0.25)
    shards = json.loads(cluster.client.send("a", "/v1/map")[1])["shards"]
    crowded = sum(len({places[node] for node in shard["nodes"]}) < 3 for shard in shards)
    run.record.fact("P74", "shards with two copies in one zone", 0, crowded)
    with run.fault("kill the zone east", "P74", keeps="P74"):
        cluster.stop("a", "b")
        time.sleep(8)
        cluster.start("a", "b")
    with run.fault("empty the disks of the zone west", "P74", keeps="P74"):
        cluster.stop("c", "d")
        for node in "cd":
            faults.empty(cluster.data(node))
        cluster.start("c", "d")
    run.finish()


def disks(run: Run) -> None:
    """Every disk is lost in turn, so whatever a refill leaves out is gone for good."""
    cluster = run.deploy("abc")
    faults.small_disk(cluster, "c")
    run.begin(cluster.up(), declares=False, simulator=85)
    faults.copy_disk(run, "b")
    faults.full_disk(run, "c", 8)
    faults.empty_disk(run, "a")
    faults.pause(run, "c", 4, name="just after that refill, pause")
    faults.old_disk(run, "b")
    faults.second_fault(run, "c", "a")
    faults.damage(run, "b")
    run.finish()


def retention(run: Run) -> None:
    age = 20
    settings = {f"{tier}.age": f"{age}s" for tier in ("changes", "counts", "packets")}
    run.begin(run.deploy("abc", settings=settings).up(), declares=True, age=age)
    time.sleep(40)
    faults.kill(run, "a", 8)
    faults.empty_disk(run, "b")
    time.sleep(15)
    run.finish()


def retention_traffic(run: Run) -> None:
    """Packets and counts expire while they are asked about."""
    settings = {"packets.age": "15s", "counts.age": "25s", "changes.age": "35s"}
    run.begin(run.deploy("abc", settings=settings).up(), True, simulator=110, age=35)
    time.sleep(50)
    faults.kill(run, "a", 8)
    faults.empty_disk(run, "b")
    run.finish()


def overload(run: Run) -> None:
    run.begin(run.deploy("abc", heap=512).up(), True, simulator=50, load=8, simulator_heap=512)
    client, saved, size = run.cluster.client, {}, 10_000
    end = now() + 15 * SECOND

    def load(device: str, node: str) -> None:
        line = {"device": device, "incarnation": 1, "seq": "SEQ", "time": iso(now() - SECOND)}
        line |= {
            "op": "insert",
            "relation": "bulk",
            "key": {"k": "SEQ"},
            "value": {"pad": "x" * 100},
        }
        pieces = json.dumps(line).split('"SEQ"')
        saved[device] = 0
        while now() < end:
            numbers = range(saved[device] + 1, saved[device] + size + 1)
            body = "\n".join(str(seq).join(pieces) for seq in numbers).encode()
            if client.call(node, "records", body=body, lines=size, flood=True)["status"] == 200:
                saved[device] += size
            else:
                time.sleep(0.3)

    def ask(node: str) -> None:
        while now() < end:
            client.send(node, "/v1/losses?since=10s")
            time.sleep(0.05)

    with run.fault("flood of loads and questions", keeps="P15"):
        floods = [background(load, f"bulk-{n}", "abc"[n % 3]) for n in range(42)]
        floods += [background(ask, "abc"[n % 3]) for n in range(60)]
        wait_for(lambda: not any(thread.is_alive() for thread in floods), 60)
        time.sleep(4)
    with run.fault("cut all nodes off from their clients", keeps="P15"):
        for node in "abc":
            run.network.cut(node, "clients")
        time.sleep(10)
        for node in "abc":
            run.network.heal(node)
        time.sleep(9)
    run.finish()
    for node in "abc":
        devices = (client.get(node, "status") or {}).get("devices", [])
        kept = {device["device"]: device["records"] for device in devices}
        short = [device for device, count in saved.items() if kept.get(device, 0) < count]
        run.record.fact(
            "P15", f"flooded devices of which {node} lacks acknowledged records", [], short
        )
