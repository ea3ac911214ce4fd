#!/usr/bin/env python3
"""C6801: sweeps of changes that are 100 minutes old make questions about the last 15 minutes costly, and some incomplete.

The floor is far from every window, as with the default ages. Some faults are new, and some are older than the floor. The
same questions are asked before the first sweep and during the next ones. They should name the same causes, at about the
same cost, and no device is `unreachable`. --control keeps the default ages.
"""

from cliff_lib import *


def main():
    ages = "changes.age = 100m\ncounts.age = 100m\npackets.age = 100m\nmin_stay = 140s\n"
    fabric = Fabric(settings="" if CONTROL else ages)
    questions = {"new": (24, "live", default_window), "standing": (6, "standing", default_window)}
    fabric.ask(25, questions)
    before = fabric.measure(fabric.ask(20, questions))
    usual = require_held(Cost(before), "before the first sweep")
    floor = lambda: fabric.get("a", "/v1/status")[1]["retention"]["changes"]
    if floor():
        raise SetupFailed("the first sweep came too soon")
    if not CONTROL:
        wait_for(floor, 200, "a sweep")
    after = fabric.measure(fabric.ask(70, questions))
    cost = Cost(after)
    say("after:", cost)
    for kind in questions:
        say(f"{kind} faults before:", Cost(broken(before), kind))
        say(f"{kind} faults after:", Cost(broken(after), kind))
    unreachable = sum(
        any(it["reason"] == "unreachable" for it in each.answer["missing"])
        for each in after
        if each.status == 200
    )
    return bool(cost.refused or cost.unblamed or unreachable) or costs_more(cost, usual), (
        f"a question took {usual.reads:.0f} reads and {usual.cpu:.0f} ms of CPU at first, and then {cost.reads:.0f} and"
        f" {cost.cpu:.0f}; of {len(after)}, {cost.refused} were refused, {cost.unblamed} lacked the cause, and"
        f" {unreachable} called a device unreachable"
    )


run(main)
