#!/usr/bin/env python3
# Trigger: at second 10 a line denies port 443. 8,000 packets are dropped, and then the clients give up. At second 40 the inventory
#   records rack 2 again on the same switch, with a new `owner`, which is a remark. The window begins after that.
# Expected (P144 "a remark changes nothing", P126, P123, P120, P52): the line, with `began` 10, as from a window that begins sooner.
# Got: a complete `no_fault` with the port as unused, and an empty `losses`. With --port 443, `began` is 40 and `trigger` is null.
# With --control the rack is not recorded again. Needs answers_lib.py beside it.
from answers_lib import *

WEB, DNS = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400), Flow("10.0.1.5", "10.0.2.9", 17, 53, 80)
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.run(10, WEB, DNS)
fabric.set(7, fabric.acl("tor-2", "10.0.2.0/24", port=443))
fabric.run(20, WEB, DNS)
fabric.run(10, DNS)
if not CONTROL:
    fabric.put(
        "inventory",
        "rack",
        {"rack": 2, "prefix": "10.0.2.0/24"},
        {"switch": "tor-2", "owner": "storage"},
    )
fabric.run(60, DNS)
cluster, window = fabric.record(), fabric.window(50, 98)

said = []
for narrowing in {}, {"port": 443}:
    answer = cluster.get("why", src=1, dst=2, **narrowing, **window)
    said.append(
        (
            brief(answer),
            fabric.second((answer.get("loss") or {}).get("began")),
            named(answer.get("trigger")),
        )
    )
listed = len(cluster.get("losses", **window)["pairs"])
finish(
    listed == 1
    and all(each == ("complete cause ['net.conf:7']", 10, "net.conf:7") for each in said),
    f"(answer, began, trigger) is {said[0]}, and with the port {said[1]}; losses lists {listed} pairs",
)
