package io.fabricwise.model;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One version of a cluster's members, and of which of them hold each shard. Only agreed versions
 * are passed around, so the higher of two always supersedes the lower.
 *
 * @param replaceAfterSeconds how long a member may be silent before its shards go to others
 */
public record ClusterMap(
    long version, int replaceAfterSeconds, List<Member> members, List<Shard> shards) {
  public static final int DEFAULT_REPLACE_AFTER_SECONDS = 120;

  /**
   * A node.
   *
   * @param zone nodes of one zone may fail together. Empty if it was not given
   * @param draining an operator wants its shards moved away
   * @param lost it has been silent for too long. That ends when it answers again
   */
  public record Member(
      String name,
      String host,
      int port,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String zone,
      boolean draining,
      boolean lost) {
    public Member {
      zone = Objects.requireNonNullElse(zone, "");
      require(
          zone.matches("[\\w.-]{0,63}"),
          "a zone's name has up to 63 letters, digits and . _ -, and '%s' does not",
          zone);
      require(
          name != null && name.matches("[a-zA-Z0-9][\\w-]{0,62}"),
          "a node's name has up to 63 letters, digits, - and _, and '%s' does not",
          name);
      require(
          host != null && host.matches("[\\w.:-]{1,253}"),
          "'%s' is not a host name or an address",
          host);
      require(port >= 1 && port <= 65_535, "a port is 1 to 65535, not %s", port);
    }

    public Member(String name, String host, int port) {
      this(name, host, port, "", false, false);
    }

    /** Whether a connection can be opened to it. A stored map may have one to which none can. */
    public boolean hasUsableAddress() {
      try {
        return new URI(null, null, host, port, null, null, null).getHost() != null;
      } catch (URISyntaxException e) {
        return false;
      }
    }

    /** For a node that is about to become a member. */
    public Member checked() {
      require(
          hasUsableAddress(),
          "'%s' is not an IP address, or a host name of letters, digits, dots and hyphens",
          host);
      return this;
    }

    public Member inZone(String other) {
      return new Member(name, host, port, other, draining, lost);
    }

    /** Equal for nodes that may fail together. A node with no zone fails alone. */
    public String failsWith() {
      return zone.isEmpty() ? "node " + name : zone;
    }

    public Member draining(boolean now) {
      return new Member(name, host, port, zone, now, lost);
    }

    public Member lost(boolean now) {
      return new Member(name, host, port, zone, draining, now);
    }
  }

  /**
   * One copy of a shard on its way from one node to another.
   *
   * @param switched false while {@code to} only copies. True once it has the place of {@code from}
   *     among the shard's nodes, which keeps its copy until {@code to} has all of it
   * @param run the run of {@code to}'s process that made the copy, or 0
   */
  public record Move(String from, String to, boolean switched, long run) {
    public Move {
      require(from != null && to != null, "a move is from one node to another");
    }
  }

  /**
   * Where a shard is.
   *
   * @param epoch the version in which its nodes last changed. Only votes of one epoch count
   *     together
   * @param nodes the ones that vote and answer
   */
  public record Shard(
      long epoch,
      List<String> nodes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Move move) {
    public Shard {
      nodes = List.copyOf(nodes);
      require(
          !nodes.isEmpty() && Set.copyOf(nodes).size() == nodes.size(),
          "a shard needs different nodes, not %s",
          nodes);
    }

    /** How many nodes must sync a batch: two, except in a cluster of one. */
    public int quorum() {
      return Math.min(2, nodes.size());
    }

    /** The move, if it is past its switch. */
    public @Nullable Move handover() {
      return move != null && move.switched() ? move : null;
    }

    /** The nodes that may hold acknowledged records: its own, and one that is handing over. */
    public List<String> holders() {
      if (move == null || !move.switched()) {
        return nodes;
      }
      List<String> holders = new ArrayList<>(nodes);
      holders.add(move.from());
      return holders;
    }

    /** Whether the node holds the shard or is copying it. */
    public boolean involves(String node) {
      return nodes.contains(node)
          || (move != null && (move.from().equals(node) || move.to().equals(node)));
    }
  }

  public ClusterMap {
    members = List.copyOf(members);
    shards = List.copyOf(shards);
    require(replaceAfterSeconds >= 1, "a node may be replaced after a second at the earliest");
    Set<String> names = members.stream().map(Member::name).collect(Collectors.toSet());
    require(names.size() == members.size(), "two nodes have the same name");
    require(
        members.stream().map(each -> each.host() + " " + each.port()).distinct().count()
            == members.size(),
        "two nodes have the same address");
    require(!shards.isEmpty(), "a map needs shards");
    require(
        shards.stream().allMatch(shard -> names.containsAll(shard.holders())),
        "a shard is on a node that is not a member");
  }

  /** A new cluster's map, which every node works out for itself. */
  public static ClusterMap first(List<Member> given, int replaceAfterSeconds) {
    require(!given.isEmpty(), "a cluster needs at least one node");
    // Zones take turns, since neighbours share shards and the first nodes keep the map.
    Map<String, Integer> seen = new HashMap<>();
    Map<Member, Integer> turns = new HashMap<>();
    given.forEach(member -> turns.put(member, seen.merge(member.failsWith(), 1, Integer::sum)));
    List<Member> members = given.stream().sorted(Comparator.comparing(turns::get)).toList();
    return new ClusterMap(
        1,
        replaceAfterSeconds,
        members,
        Placement.evenlyOver(members.stream().map(Member::name).toList()).shards().stream()
            .map(nodes -> new Shard(1, nodes, null))
            .toList());
  }

  /** The version after this one. */
  public ClusterMap next(List<Member> newMembers, List<Shard> newShards) {
    return new ClusterMap(version + 1, replaceAfterSeconds, newMembers, newShards);
  }

  /** The same map under another number. */
  public ClusterMap numbered(long other) {
    return new ClusterMap(other, replaceAfterSeconds, members, shards);
  }

  /** All that it says but where the nodes are, which may look different from host to host. */
  public ClusterMap withoutAddresses() {
    List<Member> nowhere =
        members.stream()
            .map(m -> new Member(m.name(), m.name(), 1, m.zone(), m.draining(), m.lost()))
            .toList();
    return new ClusterMap(version, replaceAfterSeconds, nowhere, shards);
  }

  public List<String> names() {
    return members.stream().map(Member::name).toList();
  }

  public Optional<Member> member(String name) {
    return members.stream().filter(member -> member.name().equals(name)).findFirst();
  }

  /** The other nodes that hold or are copying a shard that this one holds or is copying. */
  public Set<String> neighboursOf(String name) {
    Set<String> found = new TreeSet<>();
    for (Shard shard : shards) {
      if (shard.involves(name)) {
        found.addAll(shard.holders());
        if (shard.move() != null) {
          found.add(shard.move().to());
        }
      }
    }
    found.remove(name);
    return found;
  }

  public int numberOf(String device) {
    return Placement.shardOf(device, shards.size());
  }

  public Shard shardOf(String device) {
    return shards.get(numberOf(device));
  }

  public Placement placement() {
    return new Placement(version, shards.stream().map(Shard::nodes).toList());
  }
}
