#!/usr/bin/env python3
# Trigger: from second 10 on a spine silently loses half of a pair's packets. From second 8 to 25 the destination's agent is cut off
#   with its memory 80% full, so it sheds its counts, in a recorded gap.
# Expected (P98, P123, P21): `began` is 10, or null ("if it may lie in time that is not known: a gap"), or the answer is incomplete.
# Got: complete, with `began` at the gap's end, both from a window that holds the gap and from a later one.
# Control: the same cut with room in memory, so nothing is shed.
from shedding_lib import *


def check():
    story = Story(
        Cluster(3),
        """
      Fabric f = new Fabric(0, "dst");
      for (int t = 0; t < 42; t++) {
        at(t + 0.2);
        if (t == 8) { cable("cut"); f.fill(control ? 0 : 0.8); }
        if (t == 25) cable("mend");
        f.send(80, 200, f.left, f.dst, Outcome.DELIVERED);
        if (t < 10) f.send(80, 200, f.left, f.dst, Outcome.DELIVERED); else f.send(80, 200, f.left, f.left, null);
      }
      at(46);""",
    )
    gaps = story.gaps("dst-0")
    print("gaps:", gaps)
    need(CONTROL or any(gap[0] == "counts" for gap in gaps), "no counts were shed")
    answers = {since: story.ask("why", 0, since, 40) for since in (2, 30)}
    began = {
        since: why["loss"] and story.second(why["loss"]["began"])
        for since, why in answers.items()
        if why["complete"]
    }
    wrong = any(
        answers[since]["loss"] is None or second is not None and abs(second - 10) > 1.5
        for since, second in began.items()
    )
    return (
        wrong,
        f"the loss began at second 10; complete answers, by their window's first second, say {began}",
    )


main(check)
