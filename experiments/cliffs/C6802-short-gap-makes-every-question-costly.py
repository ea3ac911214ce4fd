#!/usr/bin/env python3
"""C6802: after the spines' agents have been down for two seconds, every default `why` reads the store for 15 minutes.

The same questions are asked with a window that begins after the gap, and with the default one. They should name the same
causes, at about the same cost. A healthy pair's answer may say `gap`, and nothing else. --control has no crash.
"""

from cliff_lib import *


def main():
    fabric = Fabric(
        edit=lambda text: (
            with_a_gap(text).split("recorder_faults")[0] if CONTROL else with_a_gap(text)
        )
    )
    questions = {
        "after": (12, "live", fabric.after_the_gap()),
        "default": (8, "live", default_window),
    }
    fabric.ask(40, questions)
    asked = fabric.measure(fabric.ask(30, questions))
    usual, cost = require_held(Cost(asked, "after"), "from after the gap"), Cost(asked, "default")
    say("the default window:", cost)
    say("its healthy pairs:", Cost(healthy(asked), "default"))
    others = sum(
        any(it["reason"] != "gap" for it in each.answer["missing"])
        for each in cost.asked
        if each.status == 200
    )
    return bool(cost.refused or cost.unblamed or others) or costs_more(cost, usual), (
        f"a question took {usual.reads:.0f} reads and {usual.cpu:.0f} ms of CPU from after the gap, and {cost.reads:.0f} and"
        f" {cost.cpu:.0f} with the default window; {cost.refused} were refused, {cost.unblamed} lacked the cause, and"
        f" {others} were incomplete for another reason than the gap"
    )


run(main)
