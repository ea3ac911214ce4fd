"""All that the writers will send, made ahead from a seed.

It is the truth that replies are held to.
"""

import heapq
import json
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass

from record import SECOND, iso


@dataclass
class Entry:
    id: str
    index: int  # its place among all its device's entries
    t: int
    line: dict
    parents: list  # ids, with citations by key resolved


@dataclass
class Restart:
    down: int
    up: int
    restated: int
    gap_line: bool  # whether the new incarnation begins with a `gap` record


def slot(relation, key):
    return relation, json.dumps(key, sort_keys=True)


class Script:
    """Entries have even times. Marks and questions take odd ones, so that no edge is in doubt."""

    def __init__(self):
        self.t = 0
        self.entries = {}
        self.streams = defaultdict(list)
        self.versions = defaultdict(lambda: defaultdict(list))  # device, slot: entries
        self.live = defaultdict(dict)
        self.next = defaultdict(lambda: (1, 1))  # incarnation and seq
        self.restarts = defaultdict(list)
        self.holds = defaultdict(list)  # spans in which a device works on but sends nothing
        self.behind = defaultdict(int)  # how far a device's times are behind the wall clock

    def play(self, stories, end):
        """Runs generators side by side. Each yields the seconds until its next step."""
        waiting = [(self.t, number, story) for number, story in enumerate(stories)]
        while waiting and waiting[0][0] < end:
            t, number, story = heapq.heappop(waiting)
            self.t = max(self.t, t)
            heapq.heappush(waiting, (self.t + int(next(story) * SECOND), number, story))

    def add(self, device, op, relation=None, key=None, value=None, **more):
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

    def resolve(self, cause):
        if isinstance(cause, str):
            return cause
        return self.live[cause["device"]][slot(cause["relation"], cause["key"])].id

    def restart(self, device, seconds, gap_line):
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

    def count_through(self, device, t):
        return bisect_right(self.streams[device], t, key=lambda entry: entry.t)

    def version_at(self, device, which, t):
        """The key's last entry by then in the incarnation of that time, even a removal."""
        versions = self.versions[device].get(which, [])
        place = bisect_right(versions, t, key=lambda entry: entry.t)
        if not place:
            return None
        newest = self.streams[device][self.count_through(device, t) - 1]
        entry = versions[place - 1]
        return entry if entry.line["incarnation"] == newest.line["incarnation"] else None

    def removal_before(self, device, which, t):
        """The key's last entry by then in any incarnation, if that is a removal."""
        versions = self.versions[device].get(which, [])
        place = bisect_right(versions, t, key=lambda entry: entry.t)
        removed = place and versions[place - 1].line["op"] in ("delete", "underive")
        return versions[place - 1] if removed else None

    def restart_in(self, device, since, until):
        """A restart that leaves the device's state unknown at some time in the window."""
        return next(
            (r for r in self.restarts[device] if r.down < until and since < r.restated), None
        )

    def ancestry(self, root):
        found, waiting = set(), [root]
        while waiting:
            name = waiting.pop()
            if name not in found:
                found.add(name)
                waiting += self.entries[name].parents if name in self.entries else []
        return found
