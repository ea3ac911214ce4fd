#!/usr/bin/env python3
# Trigger: two racks, 2,000 records. A rollout gives one switch 1,000 harmless permits, each for one port, half a second apart.
#   Then a line denies the rack on the other switch. `why` is asked about those ten minutes. No limit of docs/diagnosis.md is passed.
# Expected (docs/limits.md, "a question that needs too much work is incomplete"): the deny, or `too_large`.
# Got: 503 after 60 s.
# --control: 100 permits.
from lines_lib import *


def acl(line, port, action):
    return (
        "acl",
        {"name": f"l{line}", "priority": 100, "src": "0.0.0.0/0", "dst": RACK, "port": port},
        {"action": action},
    )


add(0, "tor-1", "insert", *route(RACK, "next", "tor-2"), source="inventory")
for n in range(100 if CONTROL else 1000):
    add(
        10 + n / 2,
        "tor-2",
        "derive",
        *acl(10 + n, 1000 + n, "permit"),
        save(10 + n / 2, 10 + n, f"r{n}", "permit"),
    )
add(550, "tor-1", "derive", *acl(1, 0, "deny"), save(550, 1, "last", "deny"))
cluster = recorded()
began = time.time()
status, reply = cluster.call("why", src=1, dst=2, since=iso(START + 5), until=iso(START + 600))
took = time.time() - began
busy = lambda: (
    sum(map(int, open(f"/proc/{cluster.process.pid}/stat").read().rsplit(")", 1)[1].split()[11:13]))
    / 100
)
before = busy()
time.sleep(5)
finish(
    status == 200 and (causes(reply) == ["net.conf:1"] or not reply["complete"]),
    f"status {status} after {took:.1f} s: {reply.get('error') or brief(reply)}; {busy() - before:.1f} s of CPU in the next 5 s",
)
