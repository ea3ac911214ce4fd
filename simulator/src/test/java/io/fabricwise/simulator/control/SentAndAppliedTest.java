package io.fabricwise.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The statements of apps and switches, held against the records of what they really did. */
class SentAndAppliedTest {
  private static final String DENY =
      "kind: config, file: acl.conf, line: 9, stmt: {type: acl, devices: 'agg-*', action: deny, dst: 'rack:4'}";

  /** The records of a run, each device's in order. */
  private record Records(
      Fabric fabric, Map<RecordId, StateRecord> byId, List<StateRecord> statements) {
    static Records of(Fabric fabric, List<StateRecord> all) {
      return new Records(
          fabric,
          all.stream().collect(Collectors.toMap(StateRecord::id, record -> record)),
          all.stream().filter(SentAndAppliedTest::isStatement).toList());
    }

    static Records of(Scenario scenario, VirtualRun run) {
      return of(
          Fabric.of(scenario.fabric()),
          run.history().devices().stream()
              .flatMap(name -> run.history().export(name).stream())
              .toList());
    }

    Optional<StateRecord> firstCovering(String device, long time) {
      return statements.stream()
          .filter(each -> each.device().equals(device) && through(each) >= time)
          .findFirst();
    }

    boolean isDead(String name) {
      return byId.values().stream()
          .filter(each -> each.tuple().relation().equals(Relations.SWITCH_DOWN))
          .filter(each -> each.tuple().text("device").equals(name))
          .max(StateRecord.ORDER)
          .filter(last -> last.op() == Op.INSERT)
          .isPresent();
    }

    /** A reaction to a failure cites the event, and follows from the end of its settling too. */
    long lastInput(StateRecord firing) {
      Stream<StateRecord> settled =
          !firing.rule().startsWith("failed_")
              ? Stream.empty()
              : byId.values().stream()
                  .filter(each -> each.tuple().relation().endsWith("_settling"))
                  .filter(each -> each.op() == Op.DELETE)
                  .filter(
                      each ->
                          each.tuple()
                              .keyFields()
                              .equals(byId.get(firing.causes().getFirst()).tuple().keyFields()))
                  .filter(each -> each.time() <= firing.time());
      return Stream.concat(settled, firing.causes().stream().map(byId::get))
          .mapToLong(StateRecord::time)
          .max()
          .orElseThrow();
    }

    /** No firing comes after the statements that made it due, and in the end each is covered. */
    void assertTrue() {
      int checked = 0;
      Map<List<?>, StateRecord> latest = new HashMap<>();
      for (StateRecord firing : byId.values().stream().sorted(StateRecord.ORDER).toList()) {
        StateRecord before = latest.put(List.of(firing.device(), firing.tuple().key()), firing);
        if (!fabric.has(firing.device())
            && before != null
            && before.op() == firing.op()
            && before.tuple().equals(firing.tuple())) {
          // The tuple was there, and now rests on another witness, which may be old.
          continue;
        }
        StateRecord rule = firing.causes().isEmpty() ? null : byId.get(firing.causes().getLast());
        if (firing.op() == Op.TEMPLATE
            || rule == null
            || !rule.tuple().relation().equals(Relations.RULE)) {
          continue;
        }
        StateRecord sent = firstCovering(rule.device(), lastInput(firing)).orElseThrow();
        StateRecord due = sent;
        if (fabric.has(firing.device())) {
          due = firstCovering(firing.device(), sent.time()).orElse(null);
          if (due == null && isDead(firing.device())) {
            continue;
          }
          assertThat(due).as("a statement of %s after %s", firing.device(), sent).isNotNull();
        }
        assertThat(
                due.device().equals(firing.device())
                    ? firing.id().seq() < due.id().seq()
                    : firing.time() <= due.time())
            .as("%s came after %s and %s", firing, sent, due)
            .isTrue();
        checked++;
      }
      assertThat(checked).isPositive();
      statements.stream()
          .collect(Collectors.groupingBy(StateRecord::device))
          .values()
          .forEach(own -> assertThat(own.stream().map(SentAndAppliedTest::through)).isSorted());
    }
  }

  private static boolean isStatement(StateRecord record) {
    return List.of(Relations.SENT, Relations.APPLIED).contains(record.tuple().relation());
  }

  private static long through(StateRecord statement) {
    return statement.tuple().number("through");
  }

  private static Scenario scenario(String head, String... changes) {
    return ScenarioReader.parse(
        "test", head + "incidents: [{changes: [" + String.join(", ", changes) + "]}]\n");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAreTrueWhateverTheDelaysAndChanges(int seed) throws IOException {
    var random = new Random(seed);
    var incident = new RandomIncident(seed);
    List<Integer> mostMillis = List.of(0, 30, 3000, 8000);
    String head =
        incident
                .head
                .replace(
                    "  converge_ms",
                    "  propagation_ms: {app: [0, %d], switch: [0, %d]}\n  converge_ms"
                        .formatted(mostMillis.get(seed % 4), mostMillis.get(seed / 4 % 4)))
                .replace("tables: {", "tables: {app_workers: " + (1 + random.nextInt(2)) + ", ")
            + "seed: %d\nhistory_s: 5\n".formatted(seed)
            + "change_rate: {phases: [{from: -3, to: 40, per_s: 20}], in_use_share: 0.5}\n";
    Scenario scenario =
        scenario(
            head,
            Stream.of(incident.lines(Set.of()))
                .map(
                    line ->
                        random.nextBoolean()
                            ? line.replace("kind: config", "rollout_s: 9, kind: config")
                            : line)
                .toArray(String[]::new));
    var run = new VirtualRun(scenario);

    run.playUntil(600);

    Records.of(scenario, run).assertTrue();
  }

  @Test
  void theyAreTrueWhileThreadsRaceInRealTime() {
    var run =
        Rehearsal.of(
            PropagationTest.slow("[0, 20]", "[0, 40]")
                + "tables: {app_workers: 2}\n"
                + "change_rate: {phases: [{per_s: 1}], in_use_share: 0.5}\n",
            "{at: 0.1, until: 0.7, rollout_s: 0.3, " + DENY + "}",
            "{at: 0.2, until: 0.5, kind: link_down, links: [[tor-0, agg-0-0]]}",
            "{at: 0.3, kind: config, file: drain.conf, line: 9, stmt: {type: drain, device: agg-1-0}}");
    long began = System.nanoTime();
    DoubleSupplier seconds = () -> (System.nanoTime() - began) / 1e9;
    run.clock = () -> (long) (seconds.getAsDouble() * Times.SECOND);

    try (var threads = Executors.newFixedThreadPool(2)) {
      var racers =
          Stream.generate(
                  () ->
                      threads.submit(
                          () -> {
                            while (seconds.getAsDouble() < 1.5) {
                              run.control.deliver(seconds.getAsDouble());
                              run.control.background(5);
                              Thread.sleep(1);
                            }
                            return true;
                          }))
              .limit(2)
              .toList();
      while (!racers.stream().allMatch(Future::isDone)) {
        run.control.act(seconds.getAsDouble());
      }
      racers.forEach(Futures::getUnchecked);
    }
    for (double later = seconds.getAsDouble(), end = later + 10; later < end; later += 0.01) {
      long time = (long) (later * Times.SECOND);
      run.clock = () -> time;
      run.control.act(later);
      run.control.deliver(later);
    }

    Records.of(run.fabric, run.records.stream().map(Rehearsal.Entry::record).toList()).assertTrue();
  }

  @Test
  void inAQuietInstantFabricTheyComeWithTheChangeAndOnlyThen() throws IOException {
    Scenario scenario = scenario(Rehearsal.FABRIC, "{at: 5, " + DENY + "}");
    var run = new VirtualRun(scenario);

    run.playUntil(60);

    Records records = Records.of(scenario, run);
    long made = run.clock().time(5);
    assertThat(records.statements())
        .filteredOn(each -> each.time() > run.clock().time(0))
        .hasSize(records.fabric().size() + Schema.APPS.size())
        .allMatch(each -> each.time() == made && through(each) == made);
  }

  @Test
  void aRolloutHoldsBackItsOwnAppAlone() throws IOException {
    Scenario scenario = scenario(Rehearsal.FABRIC, "{at: 5, rollout_s: 20, " + DENY + "}");
    var run = new VirtualRun(scenario);

    run.playUntil(60);

    Records records = Records.of(scenario, run);
    long made = run.clock().time(5);
    assertThat(records.firstCovering("app-acl", made).orElseThrow().time())
        .isEqualTo(run.clock().time(25));
    assertThat(records.firstCovering("app-te", made).orElseThrow().time()).isEqualTo(made);
  }

  @Test
  void aLongHistoryHasFewOfThem() throws IOException {
    Scenario scenario =
        scenario(Rehearsal.FABRIC + "history_s: 20000\nchange_rate: {history: {per_s: 1}}\n");

    Records records = Records.of(scenario, new VirtualRun(scenario));

    assertThat(records.statements().size()).isBetween(100, records.byId().size() / 100);
  }

  @Test
  void theyCanBeLeftOut() throws IOException {
    Scenario scenario = scenario(Rehearsal.FABRIC, "{at: 5, " + DENY + "}");
    var run = VirtualRun.withoutStatements(scenario);

    run.playUntil(10);

    assertThat(Records.of(scenario, run).statements()).isEmpty();
  }
}
