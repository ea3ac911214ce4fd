#!/usr/bin/env python3
# Trigger: the node that leads a sweep is paused (SIGSTOP) while it removes records. The next node leads a sweep of its own. Meanwhile
#   a new record cites old ones that the first sweep has not reached, so the second spares them, and `explain` is complete on both
#   running nodes. Then the first leader resumes.
# Expected (P148, P35, P20; storage.md: "a citation either keeps its cause or never shows it"): a cause that was shown stays.
# Got: the first leader goes on with its old list and removes the causes from every node, for good.
# Exits 1 while the bug is there, 0 once it is gone, 2 if the set-up failed. --control kills the leader and starts it again instead.
from records_lib import *

DEVICES, VERSIONS = [f"app-{i:04}" for i in range(2000)], 40
cluster, feed, old = Cluster("abc", age="10s"), Feed(), now() - 3600 * 10**6


def attempt(round):
    devices = [f"r{round}-{name}" for name in DEVICES]
    # No device has a mark yet, and its records lie within a second, so that all become due in one sweep.
    for device in devices:
        for version in range(VERSIONS):
            feed.put(old + version, device, "wanted", {"name": "x"}, {"version": version})
        feed.progress(old + VERSIONS, device)
    lines = feed.take()
    for at in range(0, len(lines), 200 * (VERSIONS + 1)):
        cluster.record("b", lines[at : at + 200 * (VERSIONS + 1)])
    time.sleep(13)
    feed.progress(now(), *devices)
    cluster.record("b", feed.take())

    def is_swept(device, node):
        return len([line for line in cluster.export(node, device)[0] if "seq" in line]) < VERSIONS

    end = time.time() + 60
    while not is_swept(devices[0], "b"):
        assert time.time() < end, "no sweep began"
    if CONTROL:
        cluster.kill("a")
    else:
        cluster.process["a"].send_signal(signal.SIGSTOP)
    cause, user = devices[-1] + "/1/5", f"switch-{round}"
    citing = feed.put(
        now(), user, "entry", {"name": "x"}, {}, op="derive", rule="r", causes=[cause]
    )
    feed.progress(now(), user)
    cluster.record("b", feed.take())
    shown = wait_for(
        lambda: all(cluster.ask(node, "explain", id=citing)["complete"] for node in "bc"), 40
    )
    if shown:
        wait_for(lambda: all(is_swept(devices[-1], node) for node in "bc"), 30)
        time.sleep(3)
        shown = all(cluster.ask(node, "explain", id=citing)["complete"] for node in "bc")
    print(
        f"after the second leader's sweep, {citing} is shown with its cause {cause}: {bool(shown)}"
    )
    if CONTROL:
        cluster.start("a")
    else:
        cluster.process["a"].send_signal(signal.SIGCONT)
    cluster.ready("a")
    time.sleep(15)
    answers = {node: cluster.ask(node, "explain", id=citing) for node in "abc"}
    print({node: answer["missing"] for node, answer in answers.items()})
    held = [
        node
        for node in "abc"
        if any(line.get("seq") == 5 for line in cluster.export(node, devices[-1])[0])
    ]
    if shown and not all(answer["complete"] for answer in answers.values()):
        finish(
            1,
            f"BUG: {cause} was shown as the cause of the young record {citing}, and is now expired; nodes that export it: {held}",
        )
    return shown


for round in range(2):
    if attempt(round):
        finish(0, "ok: the cause that was shown has stayed")
finish(0, "ok: the cause was never shown")
