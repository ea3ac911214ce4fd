#!/usr/bin/env python3
"""C6501: once a sweep has put the floor inside the default window, every `why` reads its switches from the store.

Changes are kept for 90 s. The same questions are asked before the first sweep and after it. They should name the same
causes, at about the same cost. A healthy pair's answer may say `expired`, and nothing else. --control keeps the default ages.
"""

from cliff_lib import *


def main():
    ages = "" if CONTROL else "changes.age = 90s\ncounts.age = 90s\npackets.age = 90s\n"
    fabric = Fabric(settings=ages, edit=without_history)
    questions = {"why": (30, "live", default_window)}
    fabric.ask(10, questions)
    before = fabric.measure(fabric.ask(20, questions))
    usual = require_held(Cost(before), "before the first sweep")
    if not CONTROL:
        wait_for(lambda: fabric.get("a", "/v1/status")[1]["retention"]["changes"], 150, "a sweep")
    fabric.wait_until(125)
    after = fabric.measure(fabric.ask(30, questions))
    cost = Cost(after)
    say("after:", cost)
    say("healthy pairs before:", Cost(healthy(before)))
    say("healthy pairs after:", Cost(healthy(after)))
    others = sum(
        any(it["reason"] != "expired" for it in each.answer["missing"])
        for each in after
        if each.status == 200
    )
    failed = cost.refused or cost.unblamed or others
    return bool(failed) or costs_more(cost, usual) or costs_more(
        Cost(healthy(after)), Cost(healthy(before))
    ), (
        f"a question took {usual.reads:.0f} reads and {usual.cpu:.0f} ms of CPU at first, and then {cost.reads:.0f} and"
        f" {cost.cpu:.0f}; of {len(after)}, {cost.refused} were refused, {cost.unblamed} lacked the cause, and {others}"
        " were incomplete for another reason than expiry"
    )


run(main)
