package io.fabricwise.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.devices.SwitchTables;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Seconds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A scenario played into plain maps, with a forwarding walk that knows nothing of rules. */
final class Rehearsal implements Network {
  static final String FABRIC =
      """
      fabric:
        pod_groups: [{pods: 3, tors_per_pod: 3, planes: [0, 1]}]
        spines_per_plane: [2, 2]
        converge_ms: 100
      """;

  record Entry(
      RecordId id,
      Op op,
      Tuple tuple,
      String rule,
      List<RecordId> causes,
      Source source,
      double seconds,
      long time) {
    StateRecord record() {
      return new StateRecord(id, time, op, tuple, rule, List.copyOf(causes), source);
    }
  }

  final Scenario scenario;
  final Fabric fabric;
  final Controllers control;
  final List<Entry> records = new ArrayList<>();
  Runnable afterEachChange = () -> {};
  volatile LongSupplier clock = () -> 0;
  private final AtomicLong latest = new AtomicLong();
  private double now = Seconds.INITIAL;
  private final Map<RecordId, Entry> byId = new HashMap<>();
  private final Map<String, Device> devices = new HashMap<>();

  /** The changes are YAML flow maps; those without an id get one. */
  static Rehearsal of(String head, String... changes) {
    String incidents =
        changes.length == 0 ? "" : "incidents: [{changes: [" + String.join(", ", changes) + "]}]\n";
    return new Rehearsal(ScenarioReader.parse("test.yaml", "duration_s: 100\n" + head + incidents));
  }

  Rehearsal(Scenario scenario) {
    this.scenario = scenario;
    fabric = Fabric.of(scenario.fabric());
    control = new Controllers(scenario, fabric, this);
    control.load();
  }

  Rehearsal at(double seconds) {
    now = seconds;
    control.advanceTo(seconds);
    control.deliver(seconds);
    return this;
  }

  /** As {@link #at}, stopping at each step, so that every record has its own second. */
  Rehearsal play(double seconds) {
    while (control.nextStepSeconds() <= seconds) {
      at(control.nextStepSeconds());
    }
    return at(seconds);
  }

  @Override
  public long now() {
    return latest.accumulateAndGet(clock.getAsLong(), Math::max);
  }

  @Override
  public void observe(long time) {
    latest.accumulateAndGet(time, Math::max);
  }

  @Override
  public Device tables(int device) {
    return log(fabric.name(device));
  }

  @Override
  public Device log(String device) {
    return devices.computeIfAbsent(device, Device::new);
  }

  /** How packets end, as "outcome@switch", over every branch to the rack's lower half. */
  Set<String> ends(int src, int dst) {
    return ends(src, Addresses.rack(dst).host(1), 443);
  }

  Set<String> ends(int src, Prefix dst, int port) {
    Set<String> ends = new TreeSet<>();
    walk(List.of(fabric.name(src)), Addresses.rack(src).host(1), dst, port, ends);
    return ends;
  }

  private void walk(List<String> path, Prefix src, Prefix written, int port, Set<String> ends) {
    Device here = log(path.getLast());
    boolean denied =
        here.all("acl").stream()
            .filter(acl -> acl.prefix("src").contains(src) && acl.prefix("dst").contains(written))
            .filter(acl -> acl.number("port") == 0 || acl.number("port") == port)
            .max(Comparator.comparingLong(acl -> acl.number("priority")))
            .filter(acl -> acl.text("action").equals("deny"))
            .isPresent();
    Prefix dst =
        here.all("rewrite").stream()
            .filter(rewrite -> rewrite.prefix("dst").contains(written))
            .map(rewrite -> rewrite.prefix("to"))
            .findFirst()
            .orElse(written);
    for (String next : denied ? List.of("!acl_deny") : here.nextHops(dst)) {
      if (next.startsWith("!")) {
        ends.add(next.substring(1) + "@" + here.name);
      } else if (here.has("port_down", "peer", next) || !here.has("link", "peer", next)) {
        ends.add("dead_next_hop@" + here.name);
      } else if (path.contains(next)) {
        ends.add("loop");
      } else {
        walk(Stream.concat(path.stream(), Stream.of(next)).toList(), src, dst, port, ends);
      }
    }
  }

  /** Whether a removal can reach a switch in place of the change that it undoes. */
  private boolean mayOvertake() {
    return !scenario.fabric().propagation().isInstant()
        || scenario.changes().stream().anyMatch(change -> change.rolloutSeconds() > 0);
  }

  Entry entry(RecordId id) {
    return byId.get(id);
  }

  /** The record and all its ancestors. */
  Set<Entry> proof(Entry entry) {
    Set<Entry> all = new LinkedHashSet<>(List.of(entry));
    entry.causes().forEach(cause -> all.addAll(proof(entry(cause))));
    return all;
  }

  Entry last(String device, String relation) {
    return records.reversed().stream()
        .filter(
            entry ->
                entry.id().device().equals(device) && entry.tuple().relation().equals(relation))
        .findFirst()
        .orElseThrow();
  }

  final class Device implements SwitchTables {
    final String name;
    boolean on = true;
    private final Map<String, Map<Tuple.Key, Tuple>> tables = new HashMap<>();
    private long seq;

    Device(String name) {
      this.name = name;
    }

    Collection<Tuple> all(String relation) {
      return table(relation).values();
    }

    private Map<Tuple.Key, Tuple> table(String relation) {
      return tables.computeIfAbsent(relation, _ -> new HashMap<>());
    }

    boolean has(String relation, String field, Object value) {
      return all(relation).stream().anyMatch(tuple -> tuple.text(field).equals(value.toString()));
    }

    /** Neighbours, or one outcome marked with "!". */
    List<String> nextHops(Prefix dst) {
      for (String table : List.of("pinned", "main", "fallback")) {
        Optional<Tuple> route =
            all("route").stream()
                .filter(
                    each -> each.text("table").equals(table) && each.prefix("dst").contains(dst))
                .min(
                    Comparator.<Tuple>comparingInt(each -> -each.prefix("dst").length())
                        .thenComparing(each -> each.text("name")));
        List<String> next =
            switch (route.map(each -> each.text("action")).orElse("throw")) {
              case "group" -> members(route.orElseThrow().text("via"));
              case "next" -> List.of(route.orElseThrow().text("via"));
              case "discard" -> List.of("!discard");
              case "local" ->
                  List.of(
                      has("attached", "prefix", dst.withLength(24)) ? "!delivered" : "!wrong_rack");
              default -> List.of();
            };
        if (!next.isEmpty()) {
          return next;
        }
      }
      return List.of(has("rejected", "dst", dst.withLength(24)) ? "!table_full" : "!no_route");
    }

    private RecordId record(Op op, Tuple tuple, String rule, List<RecordId> causes, Source source) {
      synchronized (records) {
        assertThat(causes).allMatch(byId::containsKey);
        if (op == Op.INSERT || op == Op.DERIVE) {
          table(tuple.relation()).put(tuple.key(), tuple);
        } else if (table(tuple.relation()).remove(tuple.key()) == null) {
          assertThat(mayOvertake())
              .as("%s is removed from %s, which lacks it", tuple, name)
              .isTrue();
        }
        Entry entry =
            new Entry(
                new RecordId(name, 1, ++seq),
                op,
                tuple,
                rule,
                List.copyOf(causes),
                source,
                now,
                now());
        records.add(entry);
        byId.put(entry.id(), entry);
        if (fabric.has(name)) {
          afterEachChange.run();
        }
        return entry.id();
      }
    }

    @Override
    public RecordId insert(Tuple tuple, Source source) {
      return record(Op.INSERT, tuple, "", List.of(), source);
    }

    @Override
    public RecordId delete(Tuple tuple, Source source) {
      return record(Op.DELETE, tuple, "", List.of(), source);
    }

    @Override
    public RecordId derive(Tuple tuple, String rule, List<RecordId> causes) {
      return record(Op.DERIVE, tuple, rule, causes, null);
    }

    @Override
    public RecordId underive(Tuple tuple, String rule, List<RecordId> causes) {
      return record(Op.UNDERIVE, tuple, rule, causes, null);
    }

    @Override
    public void power(boolean on) {
      this.on = on;
    }

    @Override
    public Tuple installedRoute(Tuple route) {
      return table("route").get(route.key());
    }

    @Override
    public List<String> members(String group) {
      return all("member").stream()
          .filter(member -> member.text("group").equals(group))
          .map(member -> member.text("next"))
          .toList();
    }
  }
}
