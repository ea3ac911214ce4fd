"""Nodes come and go, with kills in the middle. A backup is taken meanwhile, and restored."""

import random
import shutil
import time

import faults
from cluster import fabricwise
from record import background, now, wait_for


def command(run, promise, *arguments):
    code, _, errors = run.cluster.run(*arguments, timeout=90)
    run.record.fact(
        promise, f"{' '.join(map(str, arguments[:3]))} exits ({errors[-200:]})", 0, code
    )


def settles(run, what, holders):
    """Waits until nothing moves, and these nodes, and only these, hold all the shards."""

    def settled():
        view = run.cluster.view(holders[0]).values()
        shards = {node["name"]: node["shards"] for node in view if node["shards"]}
        still = not any(node["moving"] for node in view)
        return still and sorted(shards) == sorted(holders) and sum(shards.values()) == 768

    run.record.fact(
        what, f"the shards move within 90 s (to {holders})", True, wait_for(settled, 90)
    )


def moving(run, node):
    return wait_for(lambda: any(member["moving"] for member in run.cluster.view(node).values()), 20)


def add(run, name):
    cluster = run.cluster
    cluster.addresses[name] = run.network.add(name)
    command(run, "P38", "node", "add", f"{name}={cluster.addresses[name]}")
    cluster.deploy(name)
    cluster.start(name)
    cluster.client.members.append(name)
    run.probe(name)


def bounce(run, node, seconds=1):
    run.cluster.stop(node)
    time.sleep(seconds)
    run.cluster.start(node)


def members(run):
    cluster = run.deploy("abcd", replace_after=15).up()
    run.begin(cluster, declares=True, simulator=90)
    with run.fault("add e; kill an old node during the moves", "P37", keeps="P37"):
        add(run, "e")
        moving(run, "d")
        time.sleep(random.uniform(0, 1))
        bounce(run, "b")
        settles(run, "P38", "abcde")
    with run.fault("drain a; kill it during the moves; remove it", "P37", keeps="P37"):
        command(run, "P38", "node", "drain", "a", "--no-wait")
        moving(run, "d")
        bounce(run, "a")
        command(run, "P38", "node", "drain", "a")
        settles(run, "P38", "bcde")
        command(run, "P38", "node", "remove", "a")
        cluster.client.members.remove("a")
        cluster.stop("a")
    with run.fault("back up; kill d meanwhile", "P30"):
        repeats, as_of = list(run.askers.repeats), now()
        backup = background(command, run, "P40", "backup", run.folder / "backup")
        wait_for(lambda: any((run.folder / "backup").glob("*.pages")), 20)
        bounce(run, "d")
        backup.join()
    with run.fault("lose c for good", "P30", keeps="P39"):
        cluster.stop("c")
        settles(run, "P39", "bde")
        command(run, "P38", "node", "remove", "c")
        cluster.client.members.remove("c")
    with run.fault("then kill e", "P29", keeps="P39"):
        bounce(run, "e", 3)
    run.finish()
    cluster.stop(*cluster.processes)
    restore(run, as_of, repeats)


def heavy_drain(run):
    """The drained node's disk goes at once, so the others must have all its packets and counts."""
    cluster = run.deploy("abcd").up()
    run.begin(cluster, declares=True, simulator=75, load=0.25, packets=40)
    time.sleep(15)
    with run.fault("drain a; kill b during the moves; remove a", "P37", keeps="P37"):
        command(run, "P38", "node", "drain", "a", "--no-wait")
        moving(run, "d")
        bounce(run, "b")
        command(run, "P38", "node", "drain", "a")
        settles(run, "P38", "bcd")
        command(run, "P38", "node", "remove", "a")
        cluster.client.members.remove("a")
        cluster.stop("a")
    with run.fault("then kill c", "P29", keeps="P39"):
        bounce(run, "c", 3)
    run.finish()


def leader(cluster):
    return next(
        (name for name, node in cluster.view("a").items() if node["keeper"] == "leader"), "c"
    )


def small_disks(run):
    """The map's leader runs short of disk, and then out of it.

    The runbook says to add a node, and drain the full one.
    """
    cluster = run.deploy("abc", settings={"packets.budget": "1GiB"})
    for node in "abc":
        faults.small_disk(cluster, node, "3g")
    run.begin(cluster.up(), declares=True, simulator=110, load=0.25, packets=40)
    time.sleep(10)
    full = leader(cluster)
    others = [node for node in "abc" if node != full]
    faults.short_disk(run, full, *others)
    run.audit_traffic()
    full = leader(cluster)
    others = [node for node in "abc" if node != full]
    with run.fault(f"full disk on {full}; add d; drain {full}", "P30", keeps="P17", exits=True):
        run.short.add(full)
        with faults.filled(cluster, full):
            time.sleep(4)
            add(run, "d")
            command(run, "P38", "node", "drain", full, "--no-wait")
            settles(run, ["P17", "P38"], [*others, "d"])
        settles(run, "P38", [*others, "d"])
    run.finish()


def restore(run, as_of, repeats):
    backup, copy = run.folder / "backup", run.folder / "spoiled"
    if not (backup / "backup.json").exists():
        return
    target = run.deploy("wxy", folder="restored")

    def refused(promise, what, source, folder):
        code, _, errors = fabricwise("restore", source, "--cluster", folder)
        run.record.fact(promise, f"restore refuses {what} ({errors[-200:]})", True, code in (1, 2))

    def fill(node):
        code, _, errors = fabricwise("restore", backup, "--cluster", target.host(node))
        run.record.fact("P40", f"restore exits ({errors[-200:]})", 0, code)

    shutil.copytree(backup, copy)
    largest = max(copy.glob("*.pages"), key=lambda path: path.stat().st_size)
    (copy / "backup.json").unlink()
    refused("P42", "an interrupted backup", copy, target.host("w"))
    shutil.copy(backup / "backup.json", copy)
    content = bytearray(largest.read_bytes())
    content[len(content) // 2] ^= 1
    largest.write_bytes(content)
    refused("P42", "a damaged backup", copy, target.host("w"))
    refused(
        "P42", "its source, which has data", backup, run.cluster.host(run.cluster.client.members[0])
    )
    for thread in [background(fill, node) for node in "wxy"]:
        thread.join()
    target.up()
    refused("P42", "a running cluster", backup, target.host("w"))
    run.audit(target.client, as_of=as_of)
    for route, query in random.sample(repeats, min(500, len(repeats))):
        target.client.call(random.choice("wxy"), route, query, as_of=as_of)
