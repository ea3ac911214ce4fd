#!/usr/bin/env python3
"""C6504: a question about three hours ago reads every switch from the store, though nothing on its paths has changed.

The same kinds of question are asked about five minutes ago and about three hours ago. Both spans have the same rate of
changes and the same faults. The answers should be right, at about the same cost. --control asks twice about the recent span.
"""

from cliff_lib import *


def main():
    fabric = Fabric()
    recent = (10, "recent", fabric.between(-500, 0))
    questions = {
        "recent": recent,
        "old": recent if CONTROL else (10, "old", fabric.between(-10200, -9700)),
    }
    fabric.ask(25, {"recent": recent, "now": (20, "live", default_window)})
    # The index is trimmed once a minute.
    fabric.wait_until(65)
    first = fabric.measure(fabric.ask(3, questions))
    say("the first about the other span:", Cost(first, "old"))
    fabric.ask(15, questions)
    asked = fabric.measure(fabric.ask(25, questions))
    usual, cost = require_held(Cost(asked, "recent"), "five minutes ago"), Cost(asked, "old")
    say("the other span:", cost)
    well, other = Cost(healthy(asked), "recent"), Cost(healthy(asked), "old")
    failed = cost.refused or cost.unblamed or cost.incomplete
    return bool(failed) or costs_more(cost, usual) or costs_more(other, well), (
        f"with warm caches a healthy pair took {well.reads:.0f} reads and {well.cpu:.1f} ms of CPU for the recent span, and"
        f" {other.reads:.0f} and {other.cpu:.1f} for the other; all pairs took {usual.cpu:.0f} and {cost.cpu:.0f} ms;"
        f" {cost.refused} were refused, {cost.incomplete} incomplete and {cost.unblamed} lacked the cause"
    )


run(main)
