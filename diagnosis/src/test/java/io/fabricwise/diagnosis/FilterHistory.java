package io.fabricwise.diagnosis;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Random edits of filters and routes between racks 0 and 2, and what becomes of each kind of
 * packet. That is worked out from the lines alone, with none of the product's code.
 */
final class FilterHistory {
  static final int END = 100;
  static final String PROGRAM =
      """
      relation filter(name: text | on: text, priority: int, dst: prefix, port: int, action: text).
      relation hole(name: text | on: text).
      place: acl(@S, N, R, 0.0.0.0/0, D, P, A) :- filter(@"config", N, S, R, D, P, A).
      dig: route(@S, "pinned", 10.0.2.0/24, N, "discard", "") :- hole(@"config", N, S).
      """;
  private static final List<Integer> PORTS = List.of(443, 80, 22, 8080, 5432);
  private static final int UNNAMED_PORT = 9999;
  static final int SERVER = 2;
  private static final int IDLE_HOST = 200;
  static final int LONE_HOST = 77;

  /** The packets to one port of one host. */
  record Kind(int host, int port) {
    Prefix address() {
      return TinyFabric.rack(2).host(host);
    }

    @Override
    public String toString() {
      return host + ":" + port;
    }
  }

  /** A permit, a deny or a discard route. Host and port 0 are any. */
  record Line(String name, String on, int priority, int host, int port, String action) {
    Tuple tuple() {
      Prefix dst = host == 0 ? TinyFabric.rack(2) : TinyFabric.rack(2).host(host);
      return action.equals("discard")
          ? Tuple.of("hole", Map.of("name", name), Map.of("on", on))
          : Tuple.of(
              "filter",
              Map.of("name", name),
              Map.of("on", on, "priority", priority, "dst", dst, "port", port, "action", action));
    }

    @Override
    public String toString() {
      return "%s=%s@%s/%s:%s".formatted(name, action, on, host, port);
    }
  }

  /** {@code before} is null if it adds the line, and {@code after} if it removes it. */
  record Edit(int second, String name, Line before, Line after, RecordId id) {
    @Override
    public String toString() {
      return second
          + (after == null ? " -" + before : before == null ? " +" + after : " ~" + after);
    }
  }

  record Drop(String device, Outcome outcome) {}

  final TinyFabric fabric;
  final boolean filteredFromTheStart;
  final boolean counted;
  final List<Edit> edits = new ArrayList<>();

  /** Packets a second. */
  final Map<Kind, Integer> load = new LinkedHashMap<>();

  private final SplittableRandom random;
  private final RuleApp app;
  private final boolean packetsRecorded;
  private final NeutralChange neutral;
  private int neutralAt;
  private int linkFails = Integer.MAX_VALUE;

  FilterHistory(long seed) {
    this(seed, NeutralChange.NONE);
  }

  /** The same edits and packets as without that change. */
  FilterHistory(long seed, NeutralChange neutral) {
    this.neutral = neutral;
    neutralAt = neutral.isOld() ? 0 : 3 + 10 * new SplittableRandom(~seed).nextInt(9);
    random = new SplittableRandom(seed);
    filteredFromTheStart = random.nextBoolean();
    counted = random.nextInt(4) > 0;
    packetsRecorded = counted && random.nextBoolean();
    fabric = new TinyFabric(filteredFromTheStart ? 0 : 10);
    app = new RuleApp(fabric, neutral.program());
    passTo(0);
    chooseLoad();
    List<String> leaves =
        pick(List.of(List.of("tor-2"), List.of("tor-2"), List.of("tor-0", "tor-2"), List.of()));
    int listed = random.nextInt(6) == 0 ? 10 : 0;
    for (String leaf : leaves) {
      PORTS.stream()
          .filter(port -> port == 443 || random.nextInt(4) < (isUsed(port) ? 3 : 1))
          .forEach(port -> put(listed, permit(leaf, port)));
      put(listed, new Line("default-" + leaf, leaf, 1, 0, 0, "deny"));
    }
    random
        .ints(1 + random.nextInt(5), 1, END / 10)
        .sorted()
        .boxed()
        .toList()
        .forEach(tenth -> change(10 * tenth, leaves.isEmpty() ? "tor-2" : pick(leaves)));
    passTo(END);
    for (int second = 0; counted && second < END + 5; second++) {
      send(second);
    }
  }

  /** A device records in order of time. */
  private void passTo(int second) {
    if (neutralAt <= second) {
      neutral.apply(fabric.at(neutralAt), app, neutralAt);
      neutralAt = Integer.MAX_VALUE;
    }
  }

  private void chooseLoad() {
    for (int port : PORTS) {
      load.put(new Kind(SERVER, port), port == 443 ? 600 : pick(List.of(0, 0, 40, 300)));
      load.put(new Kind(LONE_HOST, port), port == 443 ? pick(List.of(0, 60)) : 0);
    }
    load.put(new Kind(SERVER, UNNAMED_PORT), pick(List.of(0, 0, 10)));
    load.put(new Kind(LONE_HOST, UNNAMED_PORT), 0);
    List.copyOf(load.keySet()).forEach(kind -> load.put(new Kind(IDLE_HOST, kind.port()), 0));
  }

  private boolean isUsed(int port) {
    return load.get(new Kind(SERVER, port)) > 0;
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private static Line permit(String leaf, int port) {
    return new Line("p" + port + "-" + leaf, leaf, 600, 0, port, "permit");
  }

  private void change(int second, String leaf) {
    passTo(second);
    List<Line> permits =
        linesAt(second).values().stream().filter(line -> line.action().equals("permit")).toList();
    List<Edit> later =
        edits.stream().filter(edit -> edit.second() > 0 && edit.second() < second).toList();
    int port = pick(PORTS);
    int choice = random.nextInt(22);
    if (choice < 4 && !permits.isEmpty()) {
      edit(second, pick(permits).name(), null);
    } else if (choice < 5 && !permits.isEmpty()) {
      Line old = pick(permits);
      put(second, new Line(old.name(), old.on(), old.priority(), old.host(), port, "permit"));
    } else if (choice < 8) {
      put(second, permit(leaf, port));
    } else if (choice < 13 && !later.isEmpty()) {
      Edit undone = pick(later);
      edit(second, undone.name(), undone.before());
    } else if (choice < 16) {
      put(second, new Line("d" + port + "-" + leaf, leaf, 900, 0, port, "deny"));
    } else if (choice < 17) {
      put(second, new Line("quarantine-" + leaf, leaf, 950, LONE_HOST, 0, "deny"));
    } else if (choice < 18) {
      String on = pick(List.of("tor-0", "agg-0-0", "tor-2"));
      put(second, new Line("hole-" + on, on, 0, 0, 0, "discard"));
    } else if (choice < 19 && linkFails > END) {
      RecordId failure = fabric.at(second + 0.001).link(Op.INSERT, "tor-0", "agg-0-1");
      linkFails = second;
      fabric.at(second + 0.002).by("reroute");
      fabric.underive("tor-0", TinyFabric.member(2, "agg-0-1"), failure);
    } else if (choice == 20) {
      put(second, new Line("server-" + leaf, leaf, 700, SERVER, 0, "permit"));
    } else if (choice == 21 && linesAt(second).containsKey("default-" + leaf)) {
      put(second, new Line("default-" + leaf, leaf, second, 0, 0, "deny"));
    } else if (random.nextBoolean()) {
      edit(second, "default-" + leaf, null);
    } else {
      put(second, new Line("block-" + leaf, leaf, 990, 0, 0, "deny"));
    }
  }

  private void put(int second, Line line) {
    edit(second, line.name(), line);
  }

  private void edit(int second, String name, Line after) {
    passTo(second);
    Line before = linesAt(second).get(name);
    boolean again = edits.stream().anyMatch(e -> e.second() == second && e.name().equals(name));
    if (!again && second != linkFails && (after == null ? before != null : !after.equals(before))) {
      RecordId id =
          after == null ? app.remove(second, before.tuple()) : app.put(second, after.tuple());
      edits.add(new Edit(second, name, before, after, id));
    }
  }

  private void send(int second) {
    Map<Drop, Long> dropped = new LinkedHashMap<>();
    Map<String, Line> lines = linesAt(second);
    int serial = 0;
    for (Kind kind : load.keySet()) {
      for (Drop drop : load.get(kind) > 0 ? drops(kind, lines, second) : List.<Drop>of()) {
        dropped.merge(drop, load.get(kind) / 2L, Long::sum);
        if (packetsRecorded) {
          Header header = new Header(TinyFabric.rack(0).host(1), kind.address(), 6, 9, kind.port());
          Hop hop = new Hop(new RecordId(drop.device(), 1, 1), List.of());
          fabric.history.addPacket(
              new Packet(
                  new PacketId(drop.device(), 1, second + 1, serial++),
                  TinyFabric.micros(second + 0.5),
                  66,
                  1,
                  new Flow(TinyFabric.PAIR, header, List.of(hop), drop.outcome())));
        }
      }
    }
    fabric.traffic(second, sent(), sent() - dropped.values().stream().reduce(0L, Long::sum));
    dropped.forEach((drop, count) -> fabric.count(drop.device(), second, drop.outcome(), count));
  }

  long sent() {
    return load.values().stream().reduce(0, Integer::sum);
  }

  Map<String, Line> linesAt(int second) {
    return linesAt(second, List.of());
  }

  /** With these edits undone: each gives its line the content that it had before. */
  Map<String, Line> linesAt(int second, Collection<Edit> undone) {
    Map<String, Line> lines = new TreeMap<>();
    edits.stream()
        .filter(edit -> edit.second() <= second)
        .forEach(edit -> lines.compute(edit.name(), (_, _) -> edit.after()));
    edits.reversed().stream()
        .filter(edit -> edit.second() <= second && undone.contains(edit))
        .forEach(edit -> lines.compute(edit.name(), (_, _) -> edit.before()));
    return lines;
  }

  /** One for each half of these packets that is lost. */
  List<Drop> drops(Kind kind, Map<String, Line> lines, int second) {
    List<Drop> drops = new ArrayList<>();
    for (String middle : List.of("agg-0-0", second < linkFails ? "agg-0-1" : "agg-0-0")) {
      List.of("tor-0", middle, "tor-2").stream()
          .flatMap(device -> drop(kind, device, lines.values()).stream())
          .findFirst()
          .ifPresent(drops::add);
    }
    return drops;
  }

  private static Optional<Drop> drop(Kind kind, String device, Collection<Line> lines) {
    List<Line> matching =
        lines.stream()
            .filter(line -> line.on().equals(device))
            .filter(line -> line.host() == 0 || line.host() == kind.host())
            .filter(line -> line.port() == 0 || line.port() == kind.port())
            .sorted(Comparator.comparingInt(Line::priority).reversed())
            .toList();
    return !matching.isEmpty() && matching.getFirst().action().equals("deny")
        ? Optional.of(new Drop(device, Outcome.ACL_DENY))
        : matching.stream()
            .filter(line -> line.action().equals("discard"))
            .findFirst()
            .map(_ -> new Drop(device, Outcome.DISCARD));
  }

  @Override
  public String toString() {
    return "%s%s%s%s %s"
        .formatted(
            filteredFromTheStart ? "from the start, " : "",
            counted
                ? load.entrySet().stream()
                    .filter(each -> each.getValue() > 0)
                    .map(Object::toString)
                    .collect(Collectors.joining(" "))
                : "no counts",
            packetsRecorded ? ", packets" : "",
            linkFails > END ? "" : ", link fails at " + linkFails,
            edits);
  }
}
