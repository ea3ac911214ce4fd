package io.fabricwise.adapters.openflow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Flow files of four tables for a bridge whose ports are 1 to 5, over racks 10.0.N.0/24. */
record RandomFlows(Random random) {
  static final int RACKS = 8;
  static final int[] PORTS = {22, 53, 80, 443};

  private static final int TABLES = 4;
  private static final int FLOWS_PER_TABLE = 25;

  /** Every flow has its own cookie and, in its table, its own priority. */
  List<String> flows() {
    List<String> flows = new ArrayList<>();
    for (int table = 0; table < TABLES; table++) {
      List<Integer> priorities = new ArrayList<>(IntStream.range(1, 200).boxed().toList());
      Collections.shuffle(priorities, random);
      for (int priority : priorities.subList(0, FLOWS_PER_TABLE)) {
        flows.add(line(flows.size(), table, priority, match(), actions(table)));
      }
      if (random.nextInt(8) > 0) {
        String onward =
            table < TABLES - 1 ? "goto_table:" + (table + 1) : "output:" + random.nextInt(1, 6);
        flows.add(line(flows.size(), table, 0, "ip", onward));
      }
    }
    return flows;
  }

  private static String line(int index, int table, int priority, String match, String actions) {
    return "cookie=%#x, table=%d, priority=%d,%s actions=%s"
        .formatted(index + 1, table, priority, match, actions);
  }

  List<String> groups() {
    return List.of(
        "group_id=1,type=select,bucket=output:3,bucket=weight:2,actions=dec_ttl,output:4,bucket=weight:0,output:1",
        "group_id=2,type=ff,bucket=watch_port:9,output:9,bucket=watch_port:5,output:5,bucket=watch_port:3,output:3",
        "group_id=3,type=indirect,bucket=output:" + random.nextInt(1, 6),
        "group_id=4,type=all");
  }

  String protocol() {
    return List.of("tcp", "tcp", "udp", "udp", "icmp").get(random.nextInt(5));
  }

  private String match() {
    String protocol = random.nextInt(3) == 0 ? protocol() : "ip";
    StringBuilder match = new StringBuilder(protocol);
    if (protocol.matches("tcp|udp") && random.nextInt(4) > 0) {
      match.append(",tp_dst=").append(PORTS[random.nextInt(PORTS.length)]);
    }
    if (random.nextInt(4) == 0) {
      match.append(",in_port=").append(random.nextInt(1, 6));
    }
    if (random.nextInt(3) == 0) {
      match.append(",nw_src=").append(address()).append('/').append(random.nextInt(21, 28));
    }
    match
        .append(",nw_dst=")
        .append(address())
        .append(random.nextInt(20) == 0 ? "/255.255.255.128" : "/" + random.nextInt(22, 28));
    return random.nextInt(60) == 0 ? match + ",nw_tos=" + 32 * random.nextInt(2) : match.toString();
  }

  private String actions(int table) {
    String before =
        switch (random.nextInt(12)) {
          case 0 -> "mod_nw_dst:" + address() + ",";
          case 1 -> "set_field:" + address() + "->ip_dst,dec_ttl,";
          case 2 -> "load:0x5->NXM_NX_REG1[],mod_dl_dst:02:00:00:00:00:07,";
          default -> "";
        };
    int later = table + 1 + random.nextInt(Math.max(1, TABLES - 1 - table));
    int port = random.nextInt(1, 6);
    return switch (random.nextInt(table < TABLES - 1 ? 40 : 22)) {
      case 0 -> "drop";
      case 1, 2, 3, 4 -> before + "group:" + random.nextInt(1, 5);
      case 5, 6 -> before + "write_actions(output:" + port + ")";
      case 7 -> random.nextInt(3) == 0 ? "output:" + port + ",output:2" : "output:7";
      case 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21 -> before + "output:" + port;
      case 22, 23, 24, 25, 26 -> before + "resubmit(," + later + ")";
      default -> before + "goto_table:" + later;
    };
  }

  String address() {
    return "10.0." + random.nextInt(RACKS) + "." + random.nextInt(1, 255);
  }
}
