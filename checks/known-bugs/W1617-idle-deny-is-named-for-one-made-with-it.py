#!/usr/bin/env python3
# Trigger: the switches keep counts and no packets. A host is denied from the start, is let in, and gets traffic. Then it is denied on
#   another switch, at the same instant as a host that nobody sends to.
# Expected: the line that denies the host in use is among the causes, or the answer is incomplete. Got: only the idle line, complete.
# --control: the host was not denied at the start.
import answers_lib
from answers_lib import *

answers_lib.PLAYER = PLAYER.replace(
    'case "ended" ->',
    """case "count" -> {
            long second = now / 1000000 * 1000000;
            RackPair pair = new RackPair((int) s.get(2), (int) s.get(3));
            Outcome outcome = Outcome.valueOf((String) s.get(5));
            device.addCounts(List.of(new Counts.PairRow(second, second + 1000000, pair, outcome, (int) s.get(4), null)), List.of());
          }
          case "ended" ->""",
)


class Counted(Fabric):
    def step(self, *step):
        super().step(*(("count", *step[1:5], step[9]) if step[0] == "ended" else step))


HOST = "10.1.2.200/32"
fabric = Counted()
web, host = Flow("10.1.1.9", "10.1.2.9", 6, 8080, 400), Flow("10.1.1.9", "10.1.2.200", 6, 443, 200)
fabric.rack(1, "10.1.1.0/24", "tor-1", 1)
fabric.rack(2, "10.1.2.0/24", "tor-2", 2)
if not CONTROL:
    fabric.set(11, fabric.acl("tor-2", HOST, name="quarantine"))
fabric.run(20, web)
if not CONTROL:
    fabric.set(11)
fabric.run(20, web, host)
fabric.set(13, fabric.acl("tor-1", HOST, name="used"))
fabric.set(12, fabric.acl("tor-1", "10.1.2.5/32", name="idle"))
fabric.run(35, web, host)
answer = fabric.record().get("why", src=1, dst=2, **fabric.window(2, 70))
finish("net.conf:13" in causes(answer) or not answer["complete"], brief(answer))
