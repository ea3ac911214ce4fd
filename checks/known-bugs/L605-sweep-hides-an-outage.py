#!/usr/bin/env python3
# Trigger: no fault. The spine records its only route to rack 2 as 10.0.2.1/24, and from then on spells it 10.0.2.0/24. The route is
#   changed, changed back, and then withdrawn, so the rack is cut off, and `why` blames the line. Then retention sweeps.
# Expected (P34, P35, P50, P21): the route stays withdrawn.
# Got: after the sweep, complete `tuples` lists the first route as live now, and a complete `why` says `no_fault` during the outage.
# Exits 1 while the bug is there, 0 once it is gone, 2 if the set-up failed. With --control there is one spelling.
from records_lib import *

cluster, feed, start = Cluster("a", age="12s"), Feed(), now() - 7200 * 10**6


def at(second):
    return start + second * 10**6


def base(device, relation, key, value):
    feed.put(at(0), device, relation, key, value, source="inventory")


for rack in (1, 2):
    tor, prefix = f"tor-{rack}", f"10.0.{rack}.0/24"
    base("inventory", "rack", {"rack": rack, "prefix": prefix}, {"switch": tor})
    base(tor, "attached", {"prefix": prefix}, {})
    base(tor, "link", {"peer": "spine"}, {})
    base("spine", "link", {"peer": tor}, {})
    for device, dst, action, via in (
        (tor, prefix, "local", ""),
        (tor, "10.0.0.0/16", "next", "spine"),
        ("spine", prefix, "next", tor),
    ):
        if (device, rack) == ("spine", 2) and not CONTROL:
            dst = "10.0.2.1/24"
        base(
            device,
            "route",
            {"table": "main", "dst": dst, "name": "s"},
            {"action": action, "via": via},
        )
for line, op, action, via in (
    (7, "derive", "discard", ""),
    (8, "derive", "next", "tor-2"),
    (9, "underive", "next", "tor-2"),
):
    key = {"table": "main", "dst": "10.0.2.0/24", "name": "s"}
    cause = feed.put(
        at(300 * line),
        "repo",
        "line",
        {"n": line},
        {},
        source={"file": "routes.conf", "line": line},
    )
    feed.put(
        at(300 * line + 1),
        "spine",
        "route",
        key,
        {"action": action, "via": via},
        op=op,
        rule="static",
        causes=[cause],
    )
feed.progress(now())
cluster.record("a", feed.take())


def keep_marking():
    while True:
        feed.progress(now())
        cluster.record("a", feed.take())
        time.sleep(0.3)


def answers():
    why = cluster.ask("a", "why", src=1, dst=2, since="5s")
    table = cluster.ask("a", "tuples", device="spine", relation="route")
    return {
        "why": (
            why["complete"],
            [f"{cause.get('file')}:{cause.get('line')}" for cause in why["causes"]],
            why["verdict"],
        ),
        "tuples": (table["complete"], [(each["id"], each["value"]) for each in table["records"]]),
    }


threading.Thread(target=keep_marking, daemon=True).start()
before = answers()
print("before:", before)
assert before["why"][2] != "no_fault" and before["tuples"][0] and len(before["tuples"][1]) == 1
wait_for(lambda: cluster.export("a", "spine")[1], 60)
time.sleep(3)
wrong = {
    question: answer
    for question, answer in answers().items()
    if answer[0] and answer != before[question]
}
if wrong:
    finish(
        1,
        f"BUG: the route was withdrawn over an hour ago, but after the sweep complete answers about now say {wrong}",
    )
finish(0, "ok: the entry has stayed removed")
