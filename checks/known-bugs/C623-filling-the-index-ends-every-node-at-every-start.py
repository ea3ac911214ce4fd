#!/usr/bin/env python3
# Trigger: 250 switches, each of which has restarted once, hold 2,000 ordinary host routes of their own. They are recorded slowly, and the
#   inventory then lists a rack in the same /8. The node, which has 192 MiB of heap, is restarted in the ordinary way. No question is asked.
# Expected: the index stops at a sixth of the heap (P117), and the node stays up (P15, P31).
# Got: loading goes on past the limit, and the node runs out of heap. It does so again within a minute of each start.
# With --control the rack is in another /8.
from index_lib import *

SWITCHES, ROUTES = 250, 2000
NODES = os.environ.get("NODES", "a")


def ended_within(cluster, seconds):
    """Only marks are sent meanwhile."""
    end = time.time() + seconds
    while True:
        ended = sorted(
            name for name, process in cluster.processes.items() if process.poll() is not None
        )
        if len(ended) == len(NODES) or time.time() > end:
            return ended
        book.mark(now())
        body = "\n".join(map(json.dumps, book.take())).encode()
        any(cluster.call(name, "POST", "/v1/records", body, 3)["status"] == 200 for name in NODES)
        time.sleep(0.5)


with Cluster(NODES, heap="192m") as cluster:
    book = Book()
    leaf_spine(book, now() - 60 * S, idle=SWITCHES)
    for number in range(SWITCHES):
        switch, at = f"idle-{number}", now()
        book.mark(at - 1, [switch])
        book.restart(switch)
        for host in range(ROUTES):
            key = {
                "table": "main",
                "dst": f"100.{number}.{host // 256}.{host % 256}/32",
                "name": "host",
            }
            book.fact(switch, at, "route", key, {"action": "next", "via": "nobody"})
        book.add(switch, at, "restated")
        book.mark(at, [switch])
        cluster.record(book.take())
    if ended_within(cluster, 3):
        give_up("a node ended before the rack was listed")
    book.fact(
        "inventory",
        now(),
        "rack",
        {"rack": 3, "prefix": f"{101 if CONTROL else 100}.0.0.0/21"},
        {"switch": "idle-0"},
    )
    cluster.record(book.take())
    for name in NODES:
        cluster.stop(name, signal.SIGTERM)
        cluster.start(name, wait=None)
    ends = [ended_within(cluster, 60)]
    while ends[-1] and len(ends) < 3:
        cluster.start(*ends[-1], wait=None)
        ends.append(ended_within(cluster, 60))
    print(
        *{
            line.strip()
            for name in ends[0]
            for line in open(f"{cluster.top}/{name}.log")
            if "OutOfMemory" in line
        }
    )
print(f"nodes that ended after the restart: {ends[0]}; after each further start: {ends[1:]}")
sys.exit(1 if ends[0] else 0)
