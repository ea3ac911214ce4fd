"""Small file systems for nodes. Import it first: it starts the script again in a mount namespace of its own."""

import os
import subprocess
import sys

if not os.environ.get("FW_OWN_MOUNTS"):
    unshare = ["unshare", "-m" if os.geteuid() == 0 else "-rm"]
    if subprocess.run([*unshare, "true"]).returncode:
        print("set-up failed: this needs a mount namespace")
        sys.exit(2)
    os.execvpe(
        "unshare", [*unshare, sys.executable, "-u", *sys.argv], os.environ | {"FW_OWN_MOUNTS": "1"}
    )

import records_lib
from records_lib import *

MOUNTS, _clean_up = [], records_lib.clean_up


def _unmount_and_clean_up():
    while MOUNTS:
        subprocess.run(["umount", "-l", MOUNTS.pop()])
    _clean_up()


records_lib.clean_up = _unmount_and_clean_up


def mount(folder, mib):
    os.makedirs(folder, exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "tmpfs", folder], check=True
    )
    MOUNTS.append(folder)
    return folder


def resize(folder, mib):
    subprocess.run(["mount", "-o", f"remount,size={mib}m", folder], check=True)


def free_mib(folder):
    return shutil.disk_usage(folder).free >> 20


def fill(folder):
    """Another program's file takes every free byte."""
    with open(folder + "/other-file", "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError:
            pass


def unfill(folder):
    os.remove(folder + "/other-file")


def metric(cluster, node, name, label=""):
    status, text = cluster.call(node, "/metrics", timeout=5)
    found = (
        [
            line
            for line in text.splitlines()
            if line.startswith(f"fabricwise_{name}{{") and label in line
        ]
        if status == 200
        else []
    )
    return float(found[0].split()[-1]) if found else None
