#!/usr/bin/env python3
# Trigger: a stale cache sends half of a pair's packets to a spine that the tables do not use, which drops, counts and records them.
#   That spine records more packets of other pairs than its line carries (40 kB/s for each connection), so its agent sheds packets.
#   Its changes, gap records and counts arrive on time, and only its packets are behind.
# Expected (P98: no complete list passes over what was shed; P54): `packets` lists the drops, or is incomplete.
# Got: a complete list with only the delivered packets, for seconds that lie inside the spine's stated gap.
# Control: the line has no limit.
import shedding_lib
from shedding_lib import *


class SlowCable(Cable):
    def _read(self, source, line):
        while True:
            try:
                data = source.recv(2000)
            except OSError:
                data = b""
            line.put((0, data))
            if not data:
                return
            time.sleep(len(data) / 40_000)


def check():
    shedding_lib.Cable = Cable if CONTROL else SlowCable
    story = Story(
        Cluster(3),
        """
      Fabric f = new Fabric(0, "right");
      Flow other = new Flow(new RackPair(8, 9), new Header(Prefix.parse("10.0.8.1/32"), Prefix.parse("10.0.9.1/32"), 6, 999, 80),
          List.of(new Hop(f.ways.get(f.right), List.of())), Outcome.NO_ROUTE);
      Random random = new Random(1);
      for (int t = 0; t < 200; t++) {
        at(t + 0.2);
        f.send(80, 50, f.left, f.dst, Outcome.DELIVERED);
        f.send(80, 50, f.right, f.right, Outcome.NO_ROUTE);
        Train train = new Train();
        long sentAt = main.now() - 150_000, time = sentAt;
        for (int i = 0; i < 25_000; i++) train.add(time += random.nextInt(10), 64 + random.nextInt(1400), random.nextInt(65536));
        f.right.ended(sentAt, other, train);
        if (t == 45) say("zero " + zero);
      }""",
    )
    gaps = [
        gap for gap in story.gaps("right-0") if gap[0] == "packets" and gap[1] < 38 and gap[2] > 33
    ]
    print("the spine's stated gaps in the window:", gaps)
    need(CONTROL or gaps, "no packets were shed")
    answer = story.ask("packets", 0, 33, 38, limit=1000)
    dropped = sum(packet["outcome"] != "delivered" for packet in answer["packets"])
    return answer["complete"] and dropped != 250, (
        f"packets is complete={answer['complete']} with {len(answer['packets']) - dropped} of 250 delivered and {dropped} of 250 dropped"
    )


main(check)
