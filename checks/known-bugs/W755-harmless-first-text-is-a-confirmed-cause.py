#!/usr/bin/env python3
# Trigger: at second 10 a line denies telnet, which nobody uses. At 30 it is edited to port 443, which breaks the pair. The window begins after the edit.
# Expected (P21, P118, P53; causes.md: "a sound text that an edit spoiled" is never a cause): the edit alone, as from a window that begins sooner.
# Got: a complete, confirmed answer that names the harmless first text too, as `each_sufficient`. `impact` of that record lists the pair.
# With --control the window begins before the edit. Needs answers_lib.py beside it.
from answers_lib import *

FLOWS = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400), Flow("10.0.1.5", "10.0.2.9", 17, 53, 80)
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.run(10, *FLOWS)
fabric.set(7, fabric.acl("tor-2", "10.0.2.0/24", port=23))
fabric.run(20, *FLOWS)
fabric.set(7, fabric.acl("tor-2", "10.0.2.0/24", port=443))
fabric.run(30, *FLOWS)
cluster, window = fabric.record(), fabric.window(15 if CONTROL else 45, 58)

first, edit = (record["id"] for record in cluster.get("changes", **fabric.window(5, 58))["records"])
assert cluster.get("why", src=1, dst=2, **fabric.window(2, 28))["verdict"] == "no_fault"
why = cluster.get("why", src=1, dst=2, **window)
blamed = [cause["vertex"] for cause in why["causes"]]
impact = [
    pair["lost"]
    for pair in cluster.get("impact", change=first, **window)["pairs"]
    if pair["racks"] == {"src": 1, "dst": 2}
]
finish(
    blamed == [edit] and not impact,
    f"the edit is {edit}; why (complete {why['complete']}, confirmed {why['confirmed']}) names {blamed} as {why['relation']}; "
    f"impact of the first text: {impact}",
)
