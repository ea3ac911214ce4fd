#!/usr/bin/env python3
# Trigger: line 11 withdraws a spine's route; the app declares no rules. While the spine is unheard (15 to 45 s), line 11 gives way to line 12,
#   which withdraws it too. Either the repository's writer is away as well, and restates its lines just before or after the spine does,
#   or line 11 is removed 50 ms before the spine's last word.
# Expected (P21; causes.md, Restarts): about 60..90 s, line 12 or an incomplete answer.
# Got: a complete answer whose single cause is line 11, which is long gone.
# --control: the repository is heard throughout, and both edits lie inside the spine's gap.
from answers_lib import *

plan, start, cases = [], int(time.time()) - 7200, []
for n, story in enumerate(
    ["repository back first", "repository back last", "removed just before"], 1
):
    f = Fabric(f"c{n}-", start + 200 * n, plan)
    for i in 1, 2:
        f.rack(10 * n + i, f"10.{n}.{i}.0/24", f"c{n}-tor-{i}")
    spine, prefix = f.spines[0], f"10.{n}.2.0/24"
    mode = "control" if CONTROL else story

    def line(op, number):
        return f.write(op, f.repo, "stmt", {"line": number}, {"text": f"withdraw {number}"}, number)

    f.wait(5)
    f.drop(*f.route(spine, prefix, "group", prefix)[:3], line("insert", 11))
    f.wait(9.95)
    if mode == "removed just before":
        line("delete", 11)
    f.wait(0.05)
    f.step("stop", spine)
    if mode.startswith("repository"):
        f.step("stop", f.repo)
    f.wait(10)
    if mode == "control":
        line("delete", 11)
    f.wait(19)
    if mode != "repository back last":
        line("insert", 12)
    if mode == "repository back first":
        f.step("restated", f.repo)
    f.wait(1)
    f.restate(spine)
    f.wait(1)
    if mode == "repository back last":
        line("insert", 12)
        f.step("restated", f.repo)
    f.wait(60)
    cases.append((story, dict(src=10 * n + 1, dst=10 * n + 2, **f.window(60, 90))))
cluster = f.record()
answers = {story: cluster.get("why", **question) for story, question in cases}
finish(
    all(not a["complete"] or causes(a) == ["net.conf:12"] for a in answers.values()),
    "line 11 is gone; " + "; ".join(f"{story}: {brief(a)}" for story, a in answers.items()),
)
