package io.fabricwise.diagnosis.replay;

import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.Rulebooks;
import io.fabricwise.diagnosis.control.State;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.rules.engine.Engine;
import io.fabricwise.rules.engine.Listener;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.lang.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A program on the engine, recorded. */
final class Run implements Listener<RecordId> {
  static final String APP = "app";

  record Write(String device, Op op, Tuple tuple, Source source) {
    Write(String device, Op op, Tuple tuple) {
      this(device, op, tuple, null);
    }
  }

  final MemoryHistory history = new MemoryHistory();
  final List<StateRecord> lines = new ArrayList<>();
  private final Map<String, Long> seqs = new HashMap<>();
  private final Map<String, Integer> delays;
  private long time = 1;

  Run(Program program, List<Write> writes) {
    this(program, writes, Map.of());
  }

  /**
   * @param delays by how much these switches record late. After each write the app says what it has
   *     sent, and they say what they have applied
   */
  Run(Program program, List<Write> writes, Map<String, Integer> delays) {
    this.delays = delays;
    RecordId deploy =
        add(APP, Op.INSERT, said("deploy", "app", "a", "version", "1"), "", List.of()).id();
    program
        .declarations()
        .forEach(
            (name, it) -> say(said("declaration", "relation", name, "text", it.text()), deploy));
    Engine<RecordId> engine = new Engine<>(this);
    engine.deploy(
        APP,
        program,
        deploy,
        rule -> say(said("rule", "name", rule.name(), "text", rule.text()), deploy));
    engine.commit();
    for (Write write : writes) {
      lines.add(add(write.device(), write.op(), write.tuple(), "", List.of(), write.source()));
      if (write.op().adds()) {
        engine.insert(write.device(), write.tuple(), lines.getLast().id());
      } else {
        engine.delete(write.device(), write.tuple(), lines.getLast().id());
      }
      engine.commit();
      if (!delays.isEmpty()) {
        state(APP, "sent", "switch", "*");
        long sent = time;
        delays.keySet().forEach(device -> state(device, "applied", "app", APP, sent));
      }
    }
  }

  private void state(String device, String relation, String key, String name) {
    state(device, relation, key, name, time);
  }

  private void state(String device, String relation, String key, String name, long through) {
    Tuple statement = Tuple.of(relation, Map.of(key, name), Map.of("through", through));
    add(device, Op.INSERT, statement, "", List.of());
  }

  static List<Tuple> tuples(ControlHistory past, State state, Query query) {
    return past.reads().complete(() -> state.select(query)).stream()
        .map(Fact::tuple)
        .sorted()
        .toList();
  }

  private static Tuple said(String relation, String key, String name, String field, String text) {
    return Tuple.of(relation, Map.of(key, name), Map.of(field, text));
  }

  private RecordId say(Tuple tuple, RecordId deploy) {
    return add(APP, Op.DERIVE, tuple, "deploy", List.of(deploy)).id();
  }

  private StateRecord add(String device, Op op, Tuple tuple, String rule, List<RecordId> causes) {
    return add(device, op, tuple, rule, causes, null);
  }

  private StateRecord add(
      String device, Op op, Tuple tuple, String rule, List<RecordId> causes, Source source) {
    long stamp = time++ + delays.getOrDefault(device, 0);
    RecordId id = new RecordId(device, 1, seqs.merge(device, 1L, Long::sum));
    StateRecord record = new StateRecord(id, stamp, op, tuple, rule, List.copyOf(causes), source);
    history.add(record);
    return record;
  }

  ControlHistory past() {
    return past(time);
  }

  ControlHistory past(long moment) {
    TableSource none =
        new TableSource() {
          @Override
          public void load(List<Probe> probes) {}

          @Override
          public List<Entry> atHand(Probe probe) {
            return null;
          }
        };
    return ControlHistory.of(
        new BatchedReads(history),
        moment,
        none,
        Map.of(APP, "a"),
        new Rulebooks(),
        List.of(),
        _ -> 0);
  }

  @Override
  public RecordId derived(
      String owner, String rule, String device, Tuple tuple, List<RecordId> causes) {
    return add(device, Op.DERIVE, tuple, rule, causes).id();
  }

  @Override
  public RecordId underived(
      String owner, String rule, String device, Tuple tuple, List<RecordId> causes) {
    return add(device, Op.UNDERIVE, tuple, rule, causes).id();
  }
}
