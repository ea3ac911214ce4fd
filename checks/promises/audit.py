"""What each node is asked once the faults are over. It is asked again until it can say."""

import functools
import time

from . import rollouts
from .api import NODES, Api
from .readers import EXPORT, STATUS, WHY
from .record import RECOVERY_S, SECOND, Json, Run, eventually, stamp

SHARD_COPIES = 3 * 256


def node(api: Api, run: Run, devices: list[str], name: str) -> None:
    steps = [functools.partial(_status, api, name), functools.partial(_members, api, name)]
    steps += [functools.partial(_device, api, run, name, device) for device in devices]
    steps += [functools.partial(_why, api, name, window) for window in repair_windows(run)]
    deadline = time.monotonic() + RECOVERY_S
    for step in steps:
        eventually(step, deadline - time.monotonic())


def repair_windows(run: Run) -> list[dict[str, str]]:
    """They end just after each step of two repairs, one of which follows a harmless deploy."""
    if run.retention:
        return []
    windows = []
    for number in 0, 1:
        outage = rollouts.outage_of(run.fabric_start, number)
        repair = outage.repair
        pair = {"src": rollouts.SOURCE, "dst": rollouts.DESTINATION}
        for step in repair.line, repair.controller, *repair.switches.values():
            since, until = outage.removal.line - SECOND, step + 1
            windows.append(pair | {"since": stamp(since), "until": stamp(until)})
    return windows


def is_settled(members: list[Json]) -> bool:
    """Every shard has three copies, all on nodes that are up and in service."""
    return sum(member["shards"] for member in members) == SHARD_COPIES and all(
        member["state"] == "up"
        and not member["moving"]
        and bool(member["shards"]) != member["draining"]
        for member in members
    )


def is_even(members: list[Json]) -> bool:
    """Between two waves of moves nothing is moving, but the new node does not have its share."""
    shards = [member["shards"] for member in members if not member["draining"]]
    return is_settled(members) and max(shards) - min(shards) <= 1


def is_whole(page: Json, run: Run) -> bool:
    """Whether a page of an export claims to have all that retention has left."""
    return page["incomplete"] in (None, "expired" if run.retention else None)


def _status(api: Api, name: str) -> bool:
    return bool(api.one(name, "audit", STATUS).reply.get("complete"))


def _members(api: Api, name: str) -> bool:
    return is_settled(api.one(name, "audit", NODES).reply.get("nodes", []))


def _why(api: Api, name: str, window: dict[str, str]) -> bool:
    return bool(api.one(name, "audit", WHY, **window).reply.get("complete"))


def _device(api: Api, run: Run, name: str, device: str) -> bool:
    page = {"from": f"{device}/1/1"}
    while True:
        attempt = api.one(name, "audit", EXPORT, device=device, **page)
        if attempt.status != 200 or not is_whole(attempt.reply, run):
            return False
        if not attempt.reply["next"]:
            return True
        page = {"from": attempt.reply["next"]}
