"""A trial of a cluster elsewhere, whose faults someone else makes.

`drive` keeps the record. The other commands leave it requests in its folder.
"""

import json
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from .clients.load import Load
from .frames.operator import terms_of
from .frames.trial import Stuck, Trial
from .machines.cluster import Nodes, is_even
from .record import COMMAND_SECONDS, Json, Record, wait_for

LONGEST_SECONDS = 4 * 3600
REQUEST, REPLY = "request.json", "reply.json"


def put(path: Path, message: Json) -> None:
    path.with_suffix(".new").write_text(json.dumps(message))
    path.with_suffix(".new").rename(path)


def take(path: Path) -> Json:
    while not path.exists():
        time.sleep(0.1)
    message: Json = json.loads(path.read_text())
    path.unlink()
    return message


def request(folder: Path, **message: object) -> str | None:
    """Returns what went wrong."""
    if not wait_for((folder / "record.jsonl").exists, 10):
        return f"`drive` was not started in {folder}"
    put(folder / REQUEST, message)
    return take(folder / REPLY).get("problem")


class Driver:
    def __init__(self, admin: Path, folder: Path, load: Load | None, age: int) -> None:
        folder.mkdir(parents=True)
        nodes = json.loads((admin / "cluster.json").read_text())["nodes"]
        addresses = {node["name"]: f"{node['host']}:{node['port']}" for node in nodes}
        self.cluster = Nodes(folder, admin, addresses, Record(folder / "record.jsonl"))
        self.folder, self.trial = folder, Trial(self.cluster, 1, load, age, longest=LONGEST_SECONDS)
        self.trial.every(0.5, self.meet_new_nodes)

    def meet_new_nodes(self) -> None:
        for member in self.cluster.members():
            if member["name"] not in self.cluster.addresses:
                self.cluster.addresses[member["name"]] = member["address"]
                self.cluster.client.members.append(member["name"])
                self.trial.probe(member["name"])

    def next_request(self, *allowed: str) -> Json:
        while (message := take(self.folder / REQUEST))["command"] not in allowed:
            put(self.folder / REPLY, {"problem": f"next comes `{'` or `'.join(allowed)}`"})
        return message

    def fault(self, kind: str, nodes: list[str], longest: int) -> None:
        terms, members = terms_of(kind, nodes), self.cluster.client.members
        if terms.get("keeps") == "P2" and len(nodes) < len(members):
            terms = {}
        with self.trial.fault(kind, nodes, longest, False, **terms), ExitStack() as flood:
            if kind == "overload":
                flood.enter_context(self.trial.flood())
            put(self.folder / REPLY, {})
            self.next_request("end")
            if kind == "remove":
                members[:] = [member for member in members if member not in nodes]
            elif kind == "add":
                even = wait_for(lambda: is_even(self.cluster.members()), COMMAND_SECONDS)
                self.trial.require("P38", "the new node gets its share", True, even)

    def run(self) -> None:
        print("Running. Make each fault between `begin` and `end`, then `finish`.", flush=True)
        while (message := self.next_request("begin", "finish"))["command"] == "begin":
            reply = {"problem": "its nodes did not come back in time"}
            with suppress(Stuck):
                self.fault(message["kind"], message["nodes"], message["longest"])
                reply = {}
            put(self.folder / REPLY, reply)
        put(self.folder / REPLY, {})
        self.trial.finish()
        print(f"Done. Now run: judge {self.folder}")
