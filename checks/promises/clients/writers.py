"""The writers: those that send the script as its time comes, and two rivals."""

import json
import random
import threading
import time
from collections import defaultdict

from ..record import SECOND, Json, background, iso, now
from ..truth.script import Script
from .client import Client


class Writer:
    """Sends some devices' entries and marks until each is acknowledged, some of them twice."""

    def __init__(
        self, client: Client, script: Script, devices: list[str], stop: threading.Event, pace: float
    ) -> None:
        self.client, self.script, self.devices, self.stop = client, script, devices, stop
        self.saved: dict[str, int] = defaultdict(int)  # entries acknowledged
        self.marks: dict[str, int] = {}
        self.pace = pace

    def run(self) -> None:
        began, unsaved = now(), False
        while unsaved or not self.stop.is_set():
            parts, lines = self.due()
            if lines:
                body = "\n".join(map(json.dumps, lines)).encode()
                call = self.client.any_node("records", body=body, parts=parts, lines=len(lines))
                if unsaved := call["status"] != 200:
                    time.sleep(0.05 / self.pace)
                    continue
                self.client.record.add("wait", what="write", began=began, ended=now(), failure=None)
                for device, (_, last, mark) in parts.items():
                    self.saved[device] = last
                    self.marks[device] = mark or self.marks.get(device, 0)
            time.sleep(random.uniform(0.1, 0.3) / self.pace)
            began = now()

    def due(self) -> tuple[dict[str, tuple[int, int, int | None]], list[Json]]:
        """For each device, the range of its entries and its mark; and the lines for all that."""
        parts, lines = {}, []
        for device in self.devices:
            t = (now() - self.script.behind[device]) | 1
            t = min(t, self.script.last_marks.get(device, t))
            if t == self.marks.get(device):
                continue
            if any(begin < t < end for begin, end in self.script.holds[device]):
                continue
            stream, first = self.script.streams[device], self.saved[device]
            if random.random() < 0.1:
                first = max(0, first - random.randint(1, 20))
            last = self.script.count_through(device, t)
            if last > first + 2000:
                last, t = first + 2000, stream[first + 2000].t - 1
            lines += [entry.line for entry in stream[first:last]]
            down = any(r.down <= t < r.up for r in self.script.restarts[device])
            mark = None if down or not last else t
            if mark:
                incarnation = stream[last - 1].line["incarnation"]
                lines.append(
                    {"device": device, "incarnation": incarnation, "time": iso(t), "op": "progress"}
                )
            parts[device] = first, last, mark
        return parts, lines


def rivals(client: Client, stop: threading.Event, pause: float = 0.2) -> None:
    """Two writers send different contents for each id of one device, at first to different nodes.

    The loser tries once more.
    """

    def side(node: str, seq: int, number: int, t: int, winners: list[int]) -> None:
        line = {"device": "rival", "incarnation": 1, "seq": seq, "time": iso(t), "op": "insert"}
        line |= {"relation": "turn", "key": {"seq": seq}, "value": {"side": number}}
        body = json.dumps(line).encode()
        while not winners:
            call = client.call(node, "records", body=body, rival=[seq, number])
            if call["status"] == 200:
                winners.append(number)
                return
            if call["status"] == 422 and json.loads(call["text"])["refusal"]["bad"]:
                break
            time.sleep(pause / 4)
            node = random.choice(client.members)
        client.any_node("records", body=body, rival=[seq, number])

    seq = 1
    while not stop.is_set():
        began, nodes = now(), random.sample(client.members, 2)
        winners: list[int] = []
        sides = [background(side, nodes[n], seq, n, began - 5 * SECOND, winners) for n in (0, 1)]
        while not winners and any(thread.is_alive() for thread in sides):
            time.sleep(0.02)
        client.record.add("duel", seq=seq, began=began, ended=now(), settled=bool(winners))
        if not winners:
            return
        seq += 1
        stop.wait(pause)
