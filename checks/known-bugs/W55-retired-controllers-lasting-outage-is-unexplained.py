#!/usr/bin/env python3
"""A deploy takes a rack's routes away. The controller is then taken out of the inventory, while the outage goes on. `why` is a complete
`unexplained`, although the window holds the deploy and the controller's listing.

Run from a checkout's root, with bugs/repros/fabric.py beside this file. Exits 1 while the fault is there.
With --control the controller stays listed.
"""

from fabric import *

control = "--control" in sys.argv
f = Fabric()
f.deploy(100, "1.1", {"spine_route": ("omit", f.prefix(2))})
if not control:
    f.write(
        place("inventory", "controller", device="ctl"),
        300,
        "delete",
        {"app": "ctl"},
        source="inventory",
    )
with Cluster() as c:
    c.record(f.lines(600))
    why = c.why(f, 50, 500)
finish(
    incomplete(why) or says(why, "cause", ["version 1.1"]),
    "version 1.1, or an incomplete answer",
    brief(why),
)
