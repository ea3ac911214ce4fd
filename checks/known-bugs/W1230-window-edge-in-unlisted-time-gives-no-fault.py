#!/usr/bin/env python3
# Trigger: a rack is out of the inventory from 10 to 30 s, and stays attached. Line 12 denies it from 15 to 25 s. The question names an address,
#   and its window begins or ends inside the unlisted time. In a second history the deny stays.
# Expected (P21, P123; diagnosis.md, The window: "That time is traced too"): line 12, with `began` 15, or an incomplete answer,
#   or one whose window leaves the deny out.
# Got: a complete no_fault for 12..45, 2..28 and 2..20, though 2..45 names the line. Where the deny stays, `began` is 30 from 12..45.
# --control: the rack stays listed.
from answers_lib import *

plan, start, cases = [], int(time.time()) - 7200, []
for n, story in enumerate(["lifted", "stays"], 1):
    f = Fabric(f"c{n}-", start + 200 * n, plan)
    for i in 1, 2:
        f.rack(10 * n + i, f"10.{n}.{i}.0/24", f"c{n}-tor-{i}")
    listing = {"rack": 10 * n + 2, "prefix": f"10.{n}.2.0/24"}
    f.wait(10)
    if not CONTROL:
        f.drop("inventory", "rack", listing)
    f.wait(5)
    f.set(12, f.acl(f"c{n}-tor-1", listing["prefix"]))
    f.wait(10)
    if story == "lifted":
        f.set(12)
    f.wait(5)
    f.put("inventory", "rack", listing, {"switch": f"c{n}-tor-2"})
    f.wait(30)
    for window in (2, 45), (12, 45), (2, 28), (2, 20):
        cases.append((story, window, f, dict(src=f"10.{n}.1.9", dst=f"10.{n}.2.9")))
cluster, wrong = f.record(), []
for story, window, f, question in cases:
    a = cluster.get("why", **question, **f.window(*window))
    began = f.second((a.get("loss") or {}).get("began"))
    since, until = (f.second(a["window"][end]) for end in ("since", "until"))
    meets_the_deny = until >= 15 and (since < 25 or story == "stays")
    if (
        a["complete"]
        and meets_the_deny
        and (causes(a) != ["net.conf:12"] or began not in (15, None))
    ):
        wrong.append(f"{story} {since}..{until}: {brief(a)}, began {began}")
finish(not wrong, "; ".join(wrong) or "every window names the deny")
