#!/usr/bin/env python3
# Trigger: from second 10 on a spine drops half of a pair's packets and counts them as `no_route`, though its recorded tables would forward them.
#   From second 8 to 30 its agent is cut off with its memory 80% full, so it sheds its counts, in a recorded gap. It reports every drop after that.
# Expected (P98, P128, P21): `no_route` at that spine, or an incomplete answer.
# Got: a complete answer with the symptom `silent`, at no place.
# Control: the same cut with room in memory, so nothing is shed.
from shedding_lib import *


def check():
    story = Story(
        Cluster(3),
        """
      Fabric f = new Fabric(0, "left");
      for (int t = 0; t < 42; t++) {
        at(t + 0.2);
        if (t == 8) { cable("cut"); f.fill(control ? 0 : 0.8); }
        if (t == 30) cable("mend");
        f.send(80, 200, f.left, f.dst, Outcome.DELIVERED);
        if (t < 10) f.send(80, 200, f.left, f.dst, Outcome.DELIVERED); else f.send(80, 200, f.left, f.left, Outcome.NO_ROUTE);
      }
      at(46);""",
    )
    gaps = story.gaps("left-0")
    print("gaps:", gaps)
    need(CONTROL or any(gap[0] == "counts" for gap in gaps), "no counts were shed")
    why, losses = story.ask("why", 0, 2, 40), story.ask("losses", 0, 2, 40)
    print("losses:", losses["complete"], losses["pairs"])
    found = why["loss"] and (why["loss"]["symptom"], why["loss"]["at"])
    return why["complete"] and found != (
        "no_route",
        ["left-0"],
    ), f"left-0 drops for no_route; why is complete={why['complete']} with {found}"


main(check)
