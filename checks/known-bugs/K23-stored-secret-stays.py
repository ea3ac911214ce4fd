#!/usr/bin/env python3
# Trigger: an earlier release's `adapter config` stores `switch = X` in the clear. Today's adapter, which masks that line, takes over.
# Expected (P59, P161): no reader sees the secret. Got: the export still has it. Control: only today's adapter runs.
# It needs $FABRICWISE_8018822.
import os

from clients_lib import *


def check():
    cluster, files = Cluster(), f"{WORK}/files"
    os.mkdir(files)
    with open(f"{files}/logins.conf", "w") as file:
        file.write("switch = Tr0ub4dor\n")

    def export():
        return cluster.run("export", "--device", "config").stdout

    def adapter(root):
        return start(
            [
                f"{root}/fabricwise",
                "adapter",
                "config",
                files,
                "--cluster",
                cluster.folder,
                "--mask-key",
                f"{WORK}/key",
            ]
        )

    if not CONTROL:
        earlier = adapter(os.environ["FABRICWISE_8018822"])
        until(lambda: "logins.conf" in export(), 60, "the earlier release's reading")
        earlier.terminate()
        earlier.wait()
    adapter(ROOT)
    until(lambda: "<masked>" in export(), 60, "today's reading")
    stored = "Tr0ub4dor" in export()
    return stored, f"the export {'has' if stored else 'lacks'} the secret"


main(check)
