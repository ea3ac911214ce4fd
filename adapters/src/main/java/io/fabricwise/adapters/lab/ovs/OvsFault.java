package io.fabricwise.adapters.lab.ovs;

import static io.fabricwise.adapters.lab.ovs.OvsFabric.downlink;
import static io.fabricwise.adapters.lab.ovs.OvsFabric.leaf;
import static io.fabricwise.adapters.lab.ovs.OvsFabric.prefix;

import io.fabricwise.adapters.lab.ovs.OvsFabric.Line;
import java.io.IOException;

/** The ways in which the lab breaks the path from rack 17 to rack 903. */
public enum OvsFault {
  BLACKHOLE,
  FILTER,
  ROUTE_REMOVED,
  WRONG_PORT,
  LINK_DOWN,
  BAD_REWRITE,
  BAD_GROUP,
  EMPTY_TABLE,
  /** Asked about after its repair. */
  REPAIRED_FILTER;

  public interface Repair {
    void run() throws IOException, InterruptedException;
  }

  /**
   * @param culprit a line as {@code file:number}, or a link as its two ends
   */
  public record Planted(String culprit, String story, Repair repair) {}

  public Planted plant(OvsFabric fabric) throws IOException, InterruptedException {
    String toRack = "nw_dst=" + prefix(903);
    return switch (this) {
      case BLACKHOLE ->
          added(
              fabric,
              leaf(17),
              "table=2,priority=300,ip,nw_dst=10.3.135.0/25,actions=drop",
              "a route that discards");
      case FILTER, REPAIRED_FILTER ->
          added(
              fabric,
              leaf(903),
              "table=0,priority=500,ip,nw_src=10.0.0.0/16,%s,actions=drop".formatted(toRack),
              "a filter that is too wide");
      case BAD_REWRITE ->
          added(
              fabric,
              leaf(17),
              "table=1,priority=100,ip,nw_dst=%s,actions=mod_nw_dst:10.3.153.10,goto_table:2"
                  .formatted(OvsFabric.receiver()),
              "an address translated to one with no route");
      case ROUTE_REMOVED ->
          edited(
              fabric,
              fabric.find(leaf(903) + ".flows", toRack + ",actions=output"),
              ".+",
              "",
              "a route removed");
      case WRONG_PORT ->
          edited(
              fabric,
              fabric.find("spine-1.flows", toRack),
              "output:\\d",
              "output:" + downlink(904),
              "a route to the wrong leaf");
      case BAD_GROUP ->
          edited(
              fabric,
              fabric.find(leaf(17) + ".groups", "group_id"),
              "output:3",
              "output:33",
              "a bucket for a port that is not there");
      case EMPTY_TABLE ->
          edited(
              fabric,
              fabric.find(leaf(903) + ".flows", "table=1,priority=0"),
              "goto_table:2",
              "goto_table:20",
              "a jump to an empty table");
      case LINK_DOWN -> {
        fabric.setLink(903, 0, false);
        yield new Planted(
            leaf(903) + " spine-0", "a cable pulled", () -> fabric.setLink(903, 0, true));
      }
    };
  }

  private static Planted added(OvsFabric fabric, String bridge, String flow, String story)
      throws IOException, InterruptedException {
    Line line = fabric.add(bridge, flow);
    return new Planted(line.toString(), story, () -> fabric.write(line, ""));
  }

  private static Planted edited(
      OvsFabric fabric, Line line, String pattern, String replacement, String story)
      throws IOException, InterruptedException {
    String before = fabric.read(line);
    fabric.write(line, before.replaceFirst(pattern, replacement));
    return new Planted(line.toString(), story, () -> fabric.write(line, before));
  }
}
