#!/usr/bin/env python3
# Trigger: `restore` into three local nodes is killed in its last milliseconds, between releasing the first node and the last.
# Expected (P152; backup.md: "The node refuses to start until `restore` has been run again"): it can be run again, or it had finished.
# Got: the repeat is refused, since the first node "already has data", and the others refuse to start until it is repeated.
# --control: it is killed earlier, while it fills the second node.
from glob import glob

from records_lib import *

source = Cluster("a", "source", start=False)
source.start("a")
source.ready("a", path="/serving")
fw("record", "example/records.jsonl", "--cluster", source.folder, check=True)
fw("backup", TMP + "/backup", "--cluster", source.folder, check=True)
source.kill("a")
for attempt in range(5):
    folder = f"{TMP}/study-{attempt}"

    def unfinished():
        return glob(folder + "/*/data/restore.unfinished")

    restore = subprocess.Popen(
        [FW, "restore", TMP + "/backup", "--cluster", folder],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    STARTED.append(restore)
    while restore.poll() is None and not (
        len(glob(folder + "/*/data/FORMAT")) > 1 and (CONTROL or len(unfinished()) < 3)
    ):
        pass
    restore.kill()
    restore.wait()
    if unfinished():
        again = fw("restore", TMP + "/backup", "--cluster", folder)
        if again.returncode:
            finish(
                1,
                f"BUG: {len(unfinished())} nodes need the restore to be repeated, and that exits {again.returncode}: {again.stderr.strip()}",
            )
finish(0, "ok: every interrupted restore could be repeated")
