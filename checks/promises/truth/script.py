"""All that the writers will send, made ahead from a seed.

It is the truth that replies are held to.
"""

import heapq
import json
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from ..record import SECOND, Json, iso

Slot = tuple[str, str]  # a relation and a key
Story = Iterator[float]


@dataclass
class Entry:
    id: str
    index: int  # its place among all its device's entries
    t: int
    line: Json
    parents: list[str]  # ids, with citations by key resolved


@dataclass
class Restart:
    down: int
    up: int
    restated: int
    gap_line: bool  # whether the new incarnation begins with a `gap` record


def slot(relation: str, key: Any) -> Slot:
    return relation, json.dumps(key, sort_keys=True)


class Script:
    """Entries have even times. Marks and questions take odd ones, so that no edge is in doubt."""

    def __init__(self) -> None:
        self.t = 0
        self.entries: dict[str, Entry] = {}
        self.streams: dict[str, list[Entry]] = defaultdict(list)
        self.versions: dict[str, dict[Slot, list[Entry]]] = defaultdict(lambda: defaultdict(list))
        self.live: dict[str, dict[Slot, Entry]] = defaultdict(dict)
        self.next: dict[str, tuple[int, int]] = defaultdict(lambda: (1, 1))  # incarnation and seq
        self.restarts: dict[str, list[Restart]] = defaultdict(list)
        # The spans in which a device works on, but sends nothing.
        self.holds: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self.last_marks: dict[str, int] = {}  # of the devices that fall silent for good
        self.behind: dict[str, int] = defaultdict(int)  # how far a device is behind the wall clock

    def play(self, stories: list[Story], end: int) -> None:
        """Runs generators side by side. Each yields the seconds until its next step."""
        waiting = [(self.t, number, story) for number, story in enumerate(stories)]
        while waiting and waiting[0][0] < end:
            t, number, story = heapq.heappop(waiting)
            self.t = max(self.t, t)
            heapq.heappush(waiting, (self.t + int(next(story) * SECOND), number, story))

    def add(
        self,
        device: str,
        op: str,
        relation: str | None = None,
        key: Any = None,
        value: Any = None,
        **more: Any,
    ) -> Entry:
        self.t += 2 - self.t % 2
        incarnation, seq = self.next[device]
        self.next[device] = incarnation, seq + 1
        line = {
            "device": device,
            "incarnation": incarnation,
            "seq": seq,
            "time": iso(self.t),
            "op": op,
        }
        if relation:
            line |= {"relation": relation, "key": key}
        if value is not None:
            line["value"] = value
        parents = [self.resolve(cause) for cause in more.get("causes", [])]
        stream = self.streams[device]
        entry = Entry(f"{device}/{incarnation}/{seq}", len(stream), self.t, line | more, parents)
        stream.append(entry)
        self.entries[entry.id] = entry
        if relation:
            self.versions[device][slot(relation, key)].append(entry)
            self.live[device].pop(slot(relation, key), None)
            if op in ("insert", "derive"):
                self.live[device][slot(relation, key)] = entry
        return entry

    def resolve(self, cause: str | Json) -> str:
        if isinstance(cause, str):
            return cause
        return self.live[cause["device"]][slot(cause["relation"], cause["key"])].id

    def restart(self, device: str, seconds: float, gap_line: bool) -> Story:
        """A story's step: the device is down, and then restates its tuples as a new incarnation."""
        restart = Restart(self.t + 2, 2**62, 2**62, gap_line)
        self.restarts[device].append(restart)
        tuples = list(self.live.pop(device).values())
        yield seconds
        self.next[device] = self.next[device][0] + 1, 1
        restart.up = self.t + 2 - self.t % 2
        if gap_line:
            gap = {"stream": "state", "from": iso(self.t), "to": iso(self.t), "reason": "restarted"}
            self.add(device, "gap", value=gap)
        for old in tuples:
            own = ("device", "incarnation", "seq", "time")
            fields = {name: value for name, value in old.line.items() if name not in own}
            if "causes" in fields:
                fields["causes"] = old.parents
            self.add(device, **fields)
            yield 0.01
        restart.restated = self.add(device, "restated").t

    def count_through(self, device: str, t: int) -> int:
        return bisect_right(self.streams[device], t, key=lambda entry: entry.t)

    def version_at(self, device: str, which: Slot, t: int) -> Entry | None:
        """The key's last entry by then in the incarnation of that time, even a removal."""
        versions = self.versions[device].get(which, [])
        place = bisect_right(versions, t, key=lambda entry: entry.t)
        if not place:
            return None
        newest = self.streams[device][self.count_through(device, t) - 1]
        entry = versions[place - 1]
        return entry if entry.line["incarnation"] == newest.line["incarnation"] else None

    def live_until(self, entry: Entry) -> int | None:
        """When its key got another version, or its incarnation ended."""
        line = entry.line
        versions = self.versions[line["device"]][slot(line["relation"], line["key"])]
        place = bisect_right(versions, entry.t, key=lambda entry: entry.t)
        ends = [restart.down for restart in self.restarts[line["device"]] if restart.down > entry.t]
        return min([*ends, *(later.t for later in versions[place : place + 1])], default=None)

    def removal_before(self, device: str, which: Slot, t: int) -> Entry | None:
        """The key's last entry by then in any incarnation, if that is a removal."""
        versions = self.versions[device].get(which, [])
        place = bisect_right(versions, t, key=lambda entry: entry.t)
        removed = place and versions[place - 1].line["op"] in ("delete", "underive")
        return versions[place - 1] if removed else None

    def restart_in(self, device: str, since: int, until: int) -> Restart | None:
        """A restart that leaves the device's state unknown at some time in the window."""
        return next(
            (r for r in self.restarts[device] if r.down < until and since < r.restated), None
        )

    def ancestry(self, root: str) -> set[str]:
        found, waiting = set(), [root]
        while waiting:
            name = waiting.pop()
            if name not in found:
                found.add(name)
                waiting += self.entries[name].parents if name in self.entries else []
        return found
