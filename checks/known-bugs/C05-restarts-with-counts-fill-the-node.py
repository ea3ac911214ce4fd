#!/usr/bin/env python3
"""A node with 4 GiB should hold 1,000 restarts of 6,000 devices that send counts and packets.

This is a sixteenth of that: 256 MiB, and 375 devices. New incarnations stop after about 40 restarts.
Takes up to 20 minutes.
"""

from operator_lib import *

RESTARTS = 1000
WRITER = """
import io.fabricwise.agent.*;
import io.fabricwise.model.*;
import io.fabricwise.model.packet.*;
import java.nio.file.Path;
import java.time.*;
import java.util.*;
import java.util.stream.*;

public class Program {
  public static void main(String[] words) throws Exception {
    List<String> names = IntStream.range(0, 375).mapToObj(i -> "tor-" + i).toList();
    long start = Times.of(Instant.now()) - Times.DAY;
    for (int restart = 1; restart <= Integer.parseInt(words[1]); restart++) {
      long time = start + restart * 10 * Times.SECOND;
      Agent agent = Agent.connect(Path.of(words[0]), new AgentOptions().startAt(time));
      for (Device device : agent.devices(names).values()) {
        RecordId entry = device.insert(Tuple.of("entry", Map.of(), Map.of()), Source.INVENTORY);
        device.restated();
        Tuple hop = Tuple.of("hop", Map.of(), Map.of("outcome", "delivered"));
        Header header = new Header(Prefix.parse("10.0.3.1"), Prefix.parse("10.0.3.2"), 6, 1, 443);
        List<Hop> hops = List.of(new Hop(device.template(hop, List.of(entry)), List.of()));
        Flow flow = new Flow(new RackPair(3, 3), header, hops, Outcome.DELIVERED);
        long now = agent.now();
        device.sent(now, flow.pair(), 1);
        device.ended(now, flow, new Train().add(now, 100, 7));
      }
      agent.advanceTo(time + 5 * Times.SECOND);
      if (!agent.flush(Duration.ofSeconds(60))) {
        System.exit(1);
      }
      agent.close();
      System.out.println(restart);
    }
  }
}
"""


def main():
    ENV["FABRICWISE_JAVA_OPTS"] = "-Xmx256m"
    cluster = Cluster("prod", "a").up()
    writer = java(WRITER, cluster.folder, RESTARTS, stdout=subprocess.PIPE)
    saved = len(writer.communicate()[0].split())
    if saved == 0:
        raise SetupFailed("the first start was not saved")
    return saved < RESTARTS, f"{saved} of {RESTARTS} restarts were saved"


run(main)
