#!/usr/bin/env python3
# Trigger: a switch has a standing telnet filter. At second 15, line 12 denies port 443 there, and its clients try for 6 s and give up.
#   From second 13 to 24 that switch's agent is cut off with its memory 80% full, so it sheds counts and packets, in recorded gaps.
# Expected (P98, P126, P21): `why` from second 28 names line 12, or is incomplete. A port is unused only if no drop can have been its own.
# Got: a complete `no_fault`, with port 443 as unused, while it is still denied. `losses` and `impact` are complete and empty.
# Control: the same cut with room in memory, so nothing is shed.
from shedding_lib import *


def check():
    story = Story(
        Cluster(3),
        """
      Fabric f = new Fabric(0, "dst");
      f.deny(f.dst, 23, 5);
      for (int t = 0; t < 50; t++) {
        at(t + 0.2);
        if (t == 13) { cable("cut"); f.fill(control ? 0 : 0.8); }
        if (t == 24) cable("mend");
        if (t == 15) f.deny(f.dst, 443, 12);
        f.send(80, 400, f.left, f.dst, Outcome.DELIVERED);
        if (t < 21) f.send(443, 400, f.left, f.dst, t < 15 ? Outcome.DELIVERED : Outcome.ACL_DENY);
      }
      at(54);""",
    )
    gaps = story.gaps("dst-0")
    print("gaps:", gaps)
    need(CONTROL or any(gap[0] == "counts" for gap in gaps), "no counts were shed")
    why, losses, impact = (
        story.ask("why", 0, 28, 48),
        story.ask("losses", 0, 28, 48),
        story.ask("impact", 0, 28, 48, change="acl-0.conf:12"),
    )
    lines = [cause["line"] for cause in why["causes"]]
    print("unused:", [each["headers"] for each in why["context"]["unused"]])
    wrong = (
        why["complete"]
        and lines != [12]
        or any(each["complete"] and not each["pairs"] for each in (losses, impact))
    )
    return wrong, (
        f"why is complete={why['complete']}, {why['verdict']}, lines {lines}; losses complete={losses['complete']} with"
        f" {len(losses['pairs'])} pairs; impact complete={impact['complete']} with {len(impact['pairs'])}"
    )


main(check)
