#!/usr/bin/env python3
# Trigger: a pair sends 1,000 packets a second. Port 443 is denied at 10 s, and loses 800 a second until its clients back off to 10 at 48 s.
#   The same switch also denies port 80 (100 a second) from 50 to 105 s. All packets are recorded.
# Expected (P125; answers.md, loss.share): the counted share of port 443 since second 10, or bounds that hold it.
# Got: an observed share of 0.01 with no bounds, in a complete answer. For 5..108 that is 3 seconds of 98, and the counted share is 0.32.
# --control: port 80 is not denied.
from answers_lib import *

f = Fabric()
for i in 1, 2:
    f.rack(i, f"10.0.{i}.0/24", f"tor-{i}")


def flows(https):
    rates = {443: https, 80: 100, 22: 900 - https}
    return [Flow("10.0.1.9", "10.0.2.9", 6, port, rate) for port, rate in rates.items()]


f.run(10, *flows(800))
f.set(11, f.acl("tor-2", "10.0.2.0/24", port=443, name="a"))
f.run(38, *flows(800))
f.run(2, *flows(10))
if not CONTROL:
    f.set(12, f.acl("tor-2", "10.0.2.0/24", port=80, name="b"))
f.run(55, *flows(10))
if not CONTROL:
    f.set(12)
f.run(60, *flows(10))
cluster, right, told = f.record(), True, []
for until in 108, 160:
    a = cluster.get("why", src=1, dst=2, **f.window(5, until))
    rows = [row for row in f.log if 10 <= row[0] < until]
    true = sum(row[5] for row in rows if row[2].port == 443) / sum(row[5] for row in rows)
    loss = a["loss"]
    bounds = loss.get("share_bounds") or {"least": loss["share"], "most": loss["share"]}
    right &= not a["complete"] or bounds["least"] - 0.03 <= true <= bounds["most"] + 0.03
    told.append(
        f"5..{until}: {brief(a)}, {loss['evidence']} {loss['share']:.3f}, bounds {loss.get('share_bounds')}, counted {true:.3f}"
    )
finish(right, "; ".join(told))
