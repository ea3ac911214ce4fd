package io.fabricwise.diagnosis.laws;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.rules.engine.Engine;
import io.fabricwise.rules.engine.Listener;
import io.fabricwise.rules.lang.Program;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleBiFunction;
import java.util.function.UnaryOperator;

/** All that the devices record of a {@link Story}. Its app runs on the engine. */
final class Recording implements Listener<RecordId> {
  private static final long ZERO = Times.parse("2027-01-04T10:00:00Z");

  final Traffic traffic;
  private final Story story;
  private final UnaryOperator<String> wording;
  private final Map<String, List<StateRecord>> records = new TreeMap<>();
  private final Map<String, String> rules = new TreeMap<>();
  private final Map<Tuple.Key, Integer> lineNumbers = new HashMap<>();
  private final Engine<RecordId> engine = new Engine<>(this);
  private int versions;
  private double now;

  Recording(Story story, int seconds) {
    this(story, seconds, UnaryOperator.identity());
  }

  /**
   * @param wording gives the text in which each rule is deployed
   */
  Recording(Story story, int seconds, UnaryOperator<String> wording) {
    this.story = story;
    this.wording = wording;
    describeTheFabric();
    Rules.FIRST.forEach(rule -> rules.put(Rules.nameOf(rule), rule));
    deploy();
    engine.commit();
    List<Step> left = new ArrayList<>(story.steps());
    for (int second = 1; second <= seconds; second++) {
      while (!left.isEmpty() && left.getFirst().at() <= second) {
        now = left.getFirst().at();
        take(left.removeFirst());
        engine.commit();
      }
      now = second;
      state();
    }
    traffic = new Traffic(story, records, seconds);
  }

  static long micros(double second) {
    return ZERO + Math.round(second * Times.SECOND);
  }

  static Instant instant(double second) {
    return Times.instant(micros(second));
  }

  static double second(Instant time) {
    return (double) (Times.of(time) - ZERO) / Times.SECOND;
  }

  private void describeTheFabric() {
    fact("inventory", "controller", Map.of("device", "app"), Map.of("app", "app"));
    fact("inventory", "monitor", Map.of("device", "monitor"), Map.of());
    fact("inventory", "repository", Map.of("device", "config"), Map.of());
    List.of("monitor", "config").forEach(each -> fact(each, "hello", Map.of(), Map.of()));
    for (String leaf : Story.LEAVES) {
      for (String spine : story.spines()) {
        fact(leaf, "link", Map.of("peer", spine), Map.of());
        fact(spine, "link", Map.of("peer", leaf), Map.of());
      }
    }
  }

  private void feedTheInventory() {
    for (String name : story.switches()) {
      String role = name.substring(0, name.indexOf('-'));
      input(Tuple.of("switch", Map.of("name", name), Map.of("role", role)));
      input(Tuple.of("serial", Map.of("name", name), Map.of("number", name)));
    }
    for (int rack = 1; rack <= Story.LEAVES.size(); rack++) {
      place(rack, "leaf-" + rack);
      for (String spine : story.spines()) {
        input(Tuple.of("cable", Map.of("leaf", "leaf-" + rack, "spine", spine), Map.of()));
      }
    }
  }

  private void place(int rack, String leaf) {
    input(
        Tuple.of("rack", Map.of("rack", rack, "prefix", Story.rack(rack)), Map.of("switch", leaf)));
    write(leaf, now, Op.INSERT, attached(rack), Source.INVENTORY);
  }

  private static Tuple attached(int rack) {
    return Tuple.of("attached", Map.of("prefix", Story.rack(rack)), Map.of());
  }

  private void fact(String device, String relation, Map<String, ?> key, Map<String, ?> value) {
    write(device, now, Op.INSERT, Tuple.of(relation, key, value), Source.INVENTORY);
  }

  private void input(Tuple fact) {
    feed("inventory", Op.INSERT, fact, Source.INVENTORY);
  }

  private RecordId feed(String device, Op op, Tuple tuple, Source source) {
    RecordId id = write(device, now, op, tuple, source);
    if (op.adds()) {
      engine.insert(device, tuple, id);
    } else {
      engine.delete(device, tuple, id);
    }
    return id;
  }

  private void take(Step step) {
    switch (step) {
      case Step.Put(_, Tuple line) -> feed("config", Op.INSERT, line, sourceOf(line));
      case Step.Remove(_, Tuple line) -> feed("config", Op.DELETE, line, sourceOf(line));
      case Step.Link link -> take(link);
      case Step.Deploy(_, String rule) -> {
        rules.put(Rules.nameOf(rule), rule);
        deploy();
      }
      case Step.Move(_, int rack, String leaf) -> {
        write("leaf-" + rack, now, Op.DELETE, attached(rack), Source.INVENTORY);
        place(rack, leaf);
      }
      case Step.Vanish _ -> {}
    }
  }

  private Source sourceOf(Tuple line) {
    int number = lineNumbers.computeIfAbsent(line.key(), _ -> lineNumbers.size() + 1);
    return new Source.Line("net.conf", number, "r" + now, "ops", line.toString());
  }

  private void take(Step.Link link) {
    List<String> ends = List.of(link.leaf(), link.spine());
    RecordId event =
        feed(
            "monitor",
            link.down() ? Op.INSERT : Op.DELETE,
            Tuple.of("link_down", Map.of("a", link.leaf(), "b", link.spine()), Map.of()),
            new Source.Event(link.down() ? "link_down" : "link_up", ends, ""));
    for (List<String> way : List.of(ends, ends.reversed())) {
      Tuple port = Tuple.of("port_down", Map.of("peer", way.getLast()), Map.of());
      Op op = link.down() ? Op.DERIVE : Op.UNDERIVE;
      write(way.getFirst(), now, op, port, "port", List.of(event), null);
    }
  }

  private void deploy() {
    String version = "1." + versions++;
    Tuple tuple = Tuple.of("deploy", Map.of("app", "app"), Map.of("version", version));
    RecordId deploy = write("app", now, Op.INSERT, tuple, new Source.Deploy("app", version));
    String texts = String.join("\n", rules.values().stream().map(wording).toList());
    Program program = Program.parse("app.rules", Rules.DECLARATIONS + texts);
    if (now == 0) {
      program
          .declarations()
          .forEach((name, it) -> declare(deploy, "declaration", "relation", name, it.text()));
    }
    engine.deploy(
        "app", program, deploy, rule -> declare(deploy, "rule", "name", rule.name(), rule.text()));
    if (now == 0) {
      feedTheInventory();
    }
  }

  private RecordId declare(RecordId deploy, String relation, String key, String name, String text) {
    Tuple tuple = Tuple.of(relation, Map.of(key, name), Map.of("text", text));
    return write("app", now, Op.DERIVE, tuple, "declare", List.of(deploy), null);
  }

  private void state() {
    Map<String, Long> through = Map.of("through", micros(now));
    write("app", now, Op.INSERT, Tuple.of("sent", Map.of("switch", "*"), through), Source.CLOCK);
    Tuple applied = Tuple.of("applied", Map.of("app", "*"), through);
    story.switches().forEach(each -> write(each, now, Op.INSERT, applied, Source.CLOCK));
  }

  @Override
  public RecordId derived(String app, String rule, String on, Tuple tuple, List<RecordId> causes) {
    return write(on, arrival(on), Op.DERIVE, tuple, rule, causes, null);
  }

  @Override
  public RecordId underived(
      String app, String rule, String on, Tuple tuple, List<RecordId> causes) {
    return write(on, arrival(on), Op.UNDERIVE, tuple, rule, causes, null);
  }

  private double arrival(String device) {
    return now == 0 ? 0 : now + story.delays().getOrDefault(device, 0.001);
  }

  private RecordId write(String device, double at, Op op, Tuple tuple, Source source) {
    return write(device, at, op, tuple, "", List.of(), source);
  }

  /** A device's times never go back, so a statement waits for the writes that it covers. */
  private RecordId write(
      String device,
      double at,
      Op op,
      Tuple tuple,
      String rule,
      List<RecordId> causes,
      Source source) {
    List<StateRecord> own = records.computeIfAbsent(device, _ -> new ArrayList<>());
    long time = Math.max(micros(at), own.isEmpty() ? 0 : own.getLast().time());
    RecordId id = new RecordId(device, 1, own.size() + 1);
    own.add(new StateRecord(id, time, op, tuple, rule, List.<Cause>copyOf(causes), source));
    return id;
  }

  List<String> devices() {
    return List.copyOf(records.keySet());
  }

  MemoryHistory at(double second) {
    return at(second, (_, _) -> second);
  }

  /** What has arrived at a second, when each stream of each device is complete only so far. */
  MemoryHistory at(double second, ToDoubleBiFunction<String, StreamKind> through) {
    MemoryHistory history = new MemoryHistory();
    for (String device : devices()) {
      long mark = micros(through.applyAsDouble(device, StreamKind.STATE));
      records.get(device).stream().filter(each -> each.time() <= mark).forEach(history::add);
      history.mark(new StreamId(device, 1, StreamKind.STATE), ZERO, mark);
    }
    for (String device : story.switches()) {
      long mark = micros(through.applyAsDouble(device, StreamKind.COUNTS));
      traffic.addTo(history, device, mark - Counts.GRACE_MICROS);
      history.mark(new StreamId(device, 1, StreamKind.COUNTS), ZERO, mark);
    }
    history.advanceTo(micros(second));
    return history;
  }
}
