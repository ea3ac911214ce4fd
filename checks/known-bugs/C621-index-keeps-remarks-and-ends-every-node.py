#!/usr/bin/env python3
# Trigger: 100 switches each record 1,100 host routes of their own inside the racks' /8, slowly. Each route has a `description` of 2 KB,
#   which is a remark. The three nodes have 256 MiB of heap each. No question is asked until the end.
# Expected: the index and the feed take at most a quarter of a node's heap (P117), and no node ends (P15, P71).
# Got: the index keeps every route whole and counts 400 bytes for it. All nodes run out of heap together.
# With --control the same routes lie outside the racks' /8, so the index leaves them out.
from index_lib import *

SWITCHES, ROUTES, PART = 100, 1100, 220


def dead(cluster):
    return sorted(name for name, process in cluster.processes.items() if process.poll() is not None)


def send(cluster, lines):
    body, end = "\n".join(map(json.dumps, lines)).encode(), time.time() + 40
    while time.time() < end and len(dead(cluster)) < 2:
        if any(
            cluster.call(name, "POST", "/v1/records", body, 10)["status"] == 200
            for name in cluster.names
        ):
            return True
        time.sleep(0.2)
    return False


with Cluster("abc", heap="256m") as cluster:
    book, saved = Book(), 0
    leaf_spine(book, now() - 60 * S, idle=SWITCHES)
    book.mark(now())
    cluster.record(book.take())
    time.sleep(1)
    while saved < SWITCHES * ROUTES:
        switch = f"idle-{saved // ROUTES}"
        for number in range(saved, saved + PART):
            dst = f"{172 if CONTROL else 10}.{16 + number // 65536}.{number // 256 % 256}.{number % 256}/32"
            book.fact(
                switch,
                now(),
                "route",
                {"table": "main", "dst": dst, "name": "host"},
                {"action": "next", "via": "nobody", "description": f"{number} " + "x" * 2000},
            )
        book.mark(now(), [switch])
        if not send(cluster, book.take()):
            break
        saved += PART
        time.sleep(0.02)
    time.sleep(2)
    ended = dead(cluster)
    print(
        *{
            line.strip()
            for name in ended
            for line in open(f"{cluster.top}/{name}.log")
            if "OutOfMemory" in line
        }
    )
print(f"{saved} of {SWITCHES * ROUTES} routes were saved; nodes that ended: {ended}")
sys.exit(1 if ended or saved < SWITCHES * ROUTES else 0)
