#!/usr/bin/env python3
"""A link is reported up, and routing uses it again, but the leaf's port stays down for another minute. Half of the packets are lost.
A window that ends inside that minute says so. One that holds all of it is a complete `no_fault`.

Run from a checkout's root, with bugs/repros/fabric.py beside this file. Exits 1 while the fault is there.
With --control the port's return cites an event of its own.
"""

from fabric import *

control = "--control" in sys.argv
f = Fabric()
link = f.link_down("leaf-1", "spine-1")
f.commit(60, link)
f.commit(120, f.gone(link))
for event in f.events:
    if event["place"][1] == "port_down" and event["op"] == "underive":
        event["t"] += 60
        if control:
            del event["causes"], event["rule"]
            event.update(op="delete", source={"event": "link_up", "devices": ["leaf-1", "spine-1"]})
with Cluster() as c:
    c.record(f.lines(600))
    during, after = c.why(f, 100, 170), c.why(f, 100, 300)
    listed = c.get("losses", since=f.at(100), until=f.at(300))
finish(
    not says(after, "no_fault"),
    "the loss from second 120 to 180, also once it is over",
    f"{brief(during)} while it lasts, and then {brief(after)}, with the losing pairs {pairs(listed)}",
)
