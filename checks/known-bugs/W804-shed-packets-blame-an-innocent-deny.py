#!/usr/bin/env python3
# Trigger: line 11 denies port 873 at second 3, and line 12 denies port 23, which nobody uses, at second 20. From second 23 to 33 a job tries port 873
#   and is denied. From second 18 to 37 the switch's agent is cut off with its memory 55% full, so it sheds its packets, in a recorded gap. Its counts are saved.
# Expected (P98, P21, P53): `why` names line 11, or is incomplete, since the packets that divide the drop counter lie in a gap.
# Got: a complete answer that names the innocent line 12, and calls port 873 unused. `impact` has it the wrong way round too.
# Control: the same cut with room in memory, so nothing is shed.
from shedding_lib import *


def check():
    story = Story(
        Cluster(3),
        """
      Fabric f = new Fabric(0, "dst");
      for (int t = 0; t < 50; t++) {
        at(t + 0.2);
        if (t == 18) { cable("cut"); f.fill(control ? 0 : 0.55); }
        if (t == 37) cable("mend");
        if (t == 3) f.deny(f.dst, 873, 11);
        if (t == 20) f.deny(f.dst, 23, 12);
        f.send(80, 400, f.left, f.dst, Outcome.DELIVERED);
        if (t >= 23 && t < 33) f.send(873, 100, f.left, f.dst, Outcome.ACL_DENY);
      }
      at(54);""",
    )
    gaps = story.gaps("dst-0")
    print("gaps:", gaps)
    need(CONTROL or any(gap[0] == "packets" for gap in gaps), "no packets were shed")
    why = story.ask("why", 0, 1, 48)
    impacts = {
        line: story.ask("impact", 0, 1, 48, change=f"acl-0.conf:{line}") for line in (11, 12)
    }
    hit = {line: len(impact["pairs"]) for line, impact in impacts.items() if impact["complete"]}
    lines = [cause["line"] for cause in why["causes"]]
    print("unused:", [each["headers"] for each in why["context"]["unused"]])
    return why["complete"] and lines != [11] or hit.get(11) == 0 or hit.get(12) == 1, (
        f"line 11 dropped all; why is complete={why['complete']} and names {lines}; pairs in complete impacts, by line: {hit}"
    )


main(check)
