#!/usr/bin/env python3
"""Version 1.1 is deployed, and later deployed again with a broken rule. `why` stays `in_flight` for good. Release 0.1.0 was complete.

Run from a checkout's root, with bugs/repros/fabric.py beside this file. Exits 1 while the fault is there.
With --control the second deploy is called 1.2.
"""

from fabric import *

control = "--control" in sys.argv
f = Fabric()
f.deploy(60, "1.1")
version = "1.2" if control else "1.1"
f.deploy(200, version, {"spine_route": ("omit", f.prefix(2))})
with Cluster() as c:
    c.record(f.lines(3000))
    why = c.why(f, 2000, 2900)
finish(
    says(why, "cause", [f"version {version}"]), f"complete cause ['version {version}']", brief(why)
)
