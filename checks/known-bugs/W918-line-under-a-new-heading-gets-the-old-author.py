#!/usr/bin/env python3
# Trigger: Alice commits `interface swp48` with ` shutdown` under it. Bob changes the heading to `interface swp1`, which shuts that port.
#   The adapter is not running at that moment, and is started again afterwards.
# Expected (P172; config.md, "A line that comes under a new heading is that commit's too"): the `shutdown` within swp1 is Bob's, or nobody's.
# Got: it is Alice's, with a commit in which swp1 does not occur. Control: the adapter runs throughout, and names Bob.
import os
import subprocess

from clients_lib import *


def check():
    cluster, repo = Cluster(), f"{WORK}/repo"
    os.mkdir(repo)

    def git(*words):
        return subprocess.run(["git", "-C", repo, *words], check=True, capture_output=True)

    git("init", "-q")

    def commit(author, port):
        with open(f"{repo}/leaf.conf", "w") as file:
            file.write(f"interface {port}\n shutdown\n")
        git("add", ".")
        git("-c", f"user.name={author}", "-c", "user.email=a@example.com", "commit", "-qm", port)

    def shut(port):
        lines = map(json.loads, cluster.run("export", "--device", "config").stdout.splitlines())
        return [
            line["source"]
            for line in lines
            if line["op"] == "insert" and line["key"].get("within") == [f"interface {port}"]
        ]

    def adapter():
        return start([f"{ROOT}/fabricwise", "adapter", "config", repo, "--cluster", cluster.folder])

    commit("Alice", "swp48")
    first = adapter()
    until(lambda: shut("swp48"), 60, "the first reading")
    if not CONTROL:
        first.terminate()
        first.wait()
    commit("Bob", "swp1")
    if not CONTROL:
        adapter()
    until(lambda: shut("swp1"), 60, "Bob's commit")
    source = shut("swp1")[0]
    return source.get("author", "") not in (
        "",
        "Bob",
    ), f"the shutdown of swp1 is recorded as {source}"


main(check)
