#!/usr/bin/env python3
# Trigger: two racks, 1,200 records. A line that denies one of them comes and goes 300 times in ten minutes, and then stays.
#   `impact` is asked about that last change, over those minutes.
# Expected (docs/traffic.md, Lists of pairs): the pair, or `too_large` after 40 s. `why` and `losses` take about a second.
# Got: 503 after 60 s.
# --control: it comes and goes 30 times.
from lines_lib import *

DENY = (
    "acl",
    {"name": "f", "priority": 100, "src": "0.0.0.0/0", "dst": RACK, "port": 0},
    {"action": "deny"},
)
FLAPS = int(os.environ.get("FLAPS", 30 if CONTROL else 300))
add(0, "tor-1", "insert", *route(RACK, "next", "tor-2"), source="inventory")
for second in range(10, 10 + 2 * FLAPS + 1):
    put = second % 2 == 0
    source = {"file": "net.conf", "line": 1, "revision": f"r{second}"}
    change = add(
        second,
        "config",
        "insert" if put else "delete",
        "text",
        {"line": 1},
        {"text": "deny"},
        source=source,
    )
    add(second + 0.01, "tor-2", "derive" if put else "underive", *DENY, change)
cluster = recorded()
began = time.time()
status, reply = cluster.call("impact", change=change, since=iso(START + 5), until=iso(START + 700))
took = time.time() - began
finish(
    status == 200 and took < 50,
    f"status {status} after {took:.1f} s: {reply.get('error') or (len(reply['pairs']), reply['missing'])}",
)
