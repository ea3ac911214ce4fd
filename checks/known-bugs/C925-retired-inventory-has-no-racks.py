#!/usr/bin/env python3
# Trigger: the inventory was loaded once and is silent, so `status` calls it lagging. It is retired, as the runbook and the alert advise.
#   The switches go on recording, and one denies the pair. The window begins after the retirement, as the default does 15 minutes later.
# Expected: `why` is incomplete and names `inventory`, as before the retirement (P13, P71, P46).
# Got: status 400 and exit 2, "the inventory lists no rack '1'": the retirement's unknown state is read as an empty one.
# --control: it is silent, and not retired.
from index_lib import *

with Cluster("a") as cluster:
    book, start = Book(), now() - 60 * S
    prefix = chain(book, 0, start)
    book.add(
        "mid-0",
        start + 10 * S,
        "insert",
        "acl",
        {"name": "f", "priority": 10, "src": "0.0.0.0/0", "dst": prefix, "port": 0},
        {"action": "deny"},
        source={"file": "acl.conf", "line": 1},
    )
    book.mark(start + 30 * S)
    cluster.record(book.take())
    if not CONTROL:
        print(cluster.command("device", "retire", "inventory").stdout)
    time.sleep(4)
    book.mark(now(), ["src-0", "mid-0", "dst-0"])
    cluster.record(book.take())
    asked = cluster.command("why", "1", "2", "--since", iso(now() - 2 * S))
print(f"`why 1 2` exits {asked.returncode}: {(asked.stdout + asked.stderr).splitlines()[0]}")
sys.exit(0 if asked.returncode == 3 else 1)
