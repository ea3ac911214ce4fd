#!/usr/bin/env python3
"""C6503: on a busy machine, a sender that is five seconds late has cheap questions about other devices refused.

Other programs take every core. One sender reports 300 devices that are on no question's path. While it is on time, all
questions are answered. When it is late they cost the same, and should still be answered. --control keeps it on time.
"""

from cliff_lib import *

DEVICES, LATE_BY = 300, 0 if CONTROL else 5


class Sender:
    def __init__(self, fabric):
        self.late, self.failures, self.ended = 0, [], False
        threading.Thread(target=self.send, args=(fabric.link("a"),), daemon=True).start()

    def send(self, link):
        mark, first = 0, True
        while not self.ended:
            mark = max(mark + 0.01, time.time() - self.late)
            lines = []
            for i in range(DEVICES):
                device = {"device": f"edge-{i}", "incarnation": 1, "time": iso(mark)}
                lines += [device | {"seq": 1, "op": "restated"}] * first + [
                    device | {"op": "progress", "after_seq": 1}
                ]
            link.request("POST", "/v1/records", "\n".join(map(json.dumps, lines)))
            reply = link.getresponse()
            text = reply.read()
            if reply.status != 200:
                self.failures.append(text)
            first = False
            time.sleep(0.3)


def main():
    fabric = Fabric(edit=without_history)
    sender = Sender(fabric)
    questions = {"why": (45, "live", default_window)}
    fabric.ask(45, questions)
    for _ in range(7 * len(os.sched_getaffinity(0))):
        spawn(["sh", "-c", "while :; do :; done"])
    before = fabric.ask(30, questions)
    sender.late = LATE_BY
    time.sleep(6)
    after = fabric.ask(30, questions)
    for child in CHILDREN[-7 * len(os.sched_getaffinity(0)) :]:
        child.kill()
    sender.ended = True
    fabric.measure(before + after)
    usual, cost = require_held(Cost(before), "with the sender on time"), Cost(after)
    say("afterwards:", cost)
    if len(sender.failures) > 3:
        raise SetupFailed(f"the sender was refused: {sender.failures[0]}")
    return bool(cost.refused or cost.unblamed) or costs_more(cost, usual), (
        f"none of {len(before)} questions was refused with the sender on time, and {cost.refused} of {len(after)} with it"
        f" {LATE_BY} s late; they took {usual.cpu:.0f} and {cost.cpu:.0f} ms of CPU, and {usual.reads:.0f} and {cost.reads:.0f} reads"
    )


run(main)
