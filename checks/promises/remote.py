"""A run on a cluster elsewhere, whose faults someone else makes. Its commands share a folder."""

import contextlib
import json
import time
from pathlib import Path

from .api import READY, SERVING, Api
from .audit import is_even
from .load import Load, await_room
from .record import COMMAND_S, RECOVERY_S, SECOND, Fault, Run, add_fault, eventually, now
from .workload import running

_CLUSTER, _OPEN_FAULT, _FINISHED = "cluster", "open-fault.json", "finished"


def drive(cluster: Path, folder: Path, load: Load, retention_s: int | None) -> None:
    folder.mkdir(parents=True)
    (folder / _CLUSTER).write_text(str(cluster.resolve()))
    with running(cluster, folder, None if retention_s else load, retention_s=retention_s) as work:
        print("Running. Make each fault between `begin` and `end`, then `finish`.", flush=True)
        while not (folder / _FINISHED).exists():
            if _is_overloaded(folder):
                with work.flood():
                    while _is_overloaded(folder):
                        time.sleep(0.2)
            time.sleep(0.2)
    print(f"Done. Now run: judge {folder}")


def begin(folder: Path, kind: str, nodes: list[str], longest_s: int) -> None:
    if _open_fault(folder):
        raise SystemExit(f"`end` the fault {_open_fault(folder)} first")
    if Run.read(folder).loaded:
        await_room(folder, longest_s)
    draft = folder / f"{_OPEN_FAULT}.new"
    draft.write_text(json.dumps(vars(Fault(kind, nodes, now(), 0))))
    draft.rename(folder / _OPEN_FAULT)


def end(folder: Path) -> bool:
    fault = _open_fault(folder)
    if not fault:
        raise SystemExit("no fault has begun")
    (folder / _OPEN_FAULT).unlink()
    cluster = Path((folder / _CLUSTER).read_text())
    api = Api(cluster, on_reply=lambda _: None)
    seconds = COMMAND_S if fault.kind == "add" else RECOVERY_S
    if not eventually(lambda: _is_over(fault, api, SERVING), seconds):
        fault.failure = f"its nodes did not serve within {seconds} s"
    fault.ended = now()
    if not fault.failure and not eventually(lambda: _is_over(fault, api, READY)):
        fault.failure = f"its nodes were not ready within {RECOVERY_S} s more"
    add_fault(folder, fault)
    print(f"{fault}: {fault.failure or 'over'} after {(fault.ended - fault.began) / SECOND:.1f} s")
    return not fault.failure


def finish(folder: Path) -> None:
    (folder / _FINISHED).touch()


def _is_over(fault: Fault, api: Api, probe: str) -> bool:
    members = api.learn_members()
    if fault.kind == "add":
        return is_even(members)
    return all(api.is_ok(name, probe) for name in fault.nodes if name in api.nodes)


def _is_overloaded(folder: Path) -> bool:
    fault = _open_fault(folder)
    return fault is not None and fault.kind == "overload"


def _open_fault(folder: Path) -> Fault | None:
    with contextlib.suppress(FileNotFoundError):
        return Fault(**json.loads((folder / _OPEN_FAULT).read_text()))
    return None
