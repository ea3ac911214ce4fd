#!/usr/bin/env python3
# Trigger: a config in git has a bare carriage return near its top, as a capture from a router's terminal has (after a pager's prompt, or in a banner).
#   Alice, Bob and Carol each commit one line. Then `adapter config` starts.
# Expected (P172): each line has its true revision and author, or none. Got: Bob's deny is Carol's, with her commit, and Alice's line is Bob's.
# Control: no carriage return.
import os
import subprocess

from clients_lib import *


def check():
    cluster, repo = Cluster(), f"{WORK}/repo"
    os.mkdir(repo)

    def git(*words):
        return subprocess.run(
            ["git", "-C", repo, *words], check=True, capture_output=True, text=True
        ).stdout.strip()

    git("init", "-q")
    truth, head = {}, "! Building configuration..." + ("" if CONTROL else "\r") + "\r\n"
    for author, line in [
        ("Alice", "permit 10.1.0.0/16"),
        ("Bob", "deny 10.3.135.0/24"),
        ("Carol", "permit 10.9.0.0/16"),
    ]:
        with open(f"{repo}/acl.conf", "a", newline="") as file:
            file.write(head + line + "\r\n")
        head = ""
        git("add", ".")
        git("-c", f"user.name={author}", "-c", "user.email=a@example.com", "commit", "-qm", line)
        truth[line] = (author, git("rev-parse", "HEAD")[:12], len(truth) + 2)
    start([f"{ROOT}/fabricwise", "adapter", "config", repo, "--cluster", cluster.folder])

    def lines():
        return [
            record["source"]
            for record in cluster.export("config")
            if record.get("relation") == "line"
        ]

    until(
        lambda: (
            "config" in str(cluster.get("/v1/status")[1].get("devices"))
            or cluster.run("export", "--device", "config").stdout
        ),
        60,
        "the adapter",
    )
    until(lambda: len(lines()) == 3, 60, "three lines")
    wrong = 0
    for source in lines():
        print("recorded", source, "true", truth[source["text"]])
        wrong += source.get("author", "") not in ("", truth[source["text"]][0])
    return wrong > 0, f"{wrong} of 3 lines have another person's name and commit"


main(check)
