"""The writers: those that send the script as its time comes, and two rivals."""

import json
import random
import time
from collections import defaultdict

from record import SECOND, background, iso, now


class Writer:
    """Sends some devices' entries and marks until each is acknowledged, some of them twice."""

    def __init__(self, client, script, devices, stop):
        self.client, self.script, self.devices, self.stop = client, script, devices, stop
        self.saved = defaultdict(int)  # entries acknowledged
        self.marks = {}

    def run(self):
        began = now()
        while not self.stop.is_set():
            parts, lines = self.due()
            if lines:
                body = "\n".join(map(json.dumps, lines)).encode()
                call = self.client.any_node("records", body=body, parts=parts, lines=len(lines))
                if call["status"] != 200:
                    time.sleep(0.05)
                    continue
                self.client.record.add("wait", what="write", began=began, ended=now(), failure=None)
                for device, (_, last, mark) in parts.items():
                    self.saved[device] = last
                    self.marks[device] = mark or self.marks.get(device, 0)
            time.sleep(random.uniform(0.1, 0.3))
            began = now()
        if now() - began > SECOND:
            self.client.record.add("wait", what="write", began=began, ended=now(), failure=None)

    def due(self):
        """For each device, the range of its entries and its mark; and the lines for all that."""
        parts, lines = {}, []
        for device in self.devices:
            t = (now() - self.script.behind[device]) | 1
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
                newest = stream[last - 1].line
                line = {"device": device, "incarnation": newest["incarnation"], "time": iso(t)}
                lines.append(line | {"op": "progress", "after_seq": newest["seq"]})
            parts[device] = first, last, mark
        return parts, lines


def rivals(client, stop):
    """Two writers send different contents for each id of one device, to different nodes."""

    def side(seq, number, t, winners):
        line = {"device": "rival", "incarnation": 1, "seq": seq, "time": iso(t), "op": "insert"}
        line |= {"relation": "turn", "key": {"seq": seq}, "value": {"side": number}}
        while not stop.is_set():
            node = random.choice(client.members)
            call = client.call(node, "records", body=json.dumps(line).encode(), rival=[seq, number])
            if call["status"] == 200:
                winners.append(number)
            if winners or call["status"] == 422 and json.loads(call["text"])["refusal"]["bad"]:
                return
            time.sleep(0.05)

    seq = 1
    while not stop.is_set():
        began, winners = now(), []
        sides = [background(side, seq, number, began - 5 * SECOND, winners) for number in (0, 1)]
        while not winners and any(thread.is_alive() for thread in sides):
            time.sleep(0.02)
        client.record.add("duel", seq=seq, began=began, ended=now(), settled=bool(winners))
        if not winners:
            return
        seq += 1
        time.sleep(0.2)
