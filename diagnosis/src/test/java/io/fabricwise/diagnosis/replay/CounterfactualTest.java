package io.fabricwise.diagnosis.replay;

import static io.fabricwise.diagnosis.replay.Run.APP;
import static io.fabricwise.diagnosis.replay.Run.tuples;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.replay.Run.Write;
import io.fabricwise.model.Op;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.rules.lang.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A replay must equal what the engine derives when the change is really left out. */
class CounterfactualTest {
  private static final int NODES = 6;
  private static final List<String> DERIVED = List.of("open", "reach", "nearest", "fan", "seen");
  private static final Program PROGRAM =
      Program.parse(
          "test.rules",
          """
          relation edge(a: int, b: int | cost: int).
          relation closed(a: int).
          relation open(a: int, b: int | cost: int).
          relation reach(a: int, b: int).
          relation nearest(a: int | cost: int).
          relation fan(a: int | count: int).
          relation seen(a: int).
          opens: open(@"app", A, B, C) :- edge(@"config", A, B, C), not closed(@"config", B).
          step: reach(@"app", A, B) :- open(@"app", A, B, _).
          walk: reach(@"app", A, C) :- reach(@"app", A, B), open(@"app", B, C, _).
          least: nearest(@"app", A, min<C>) :- reach(@"app", A, B), open(@"app", B, _, C).
          counts: fan(@"app", A, count<B>) :- reach(@"app", A, B), not reach(@"app", B, A).
          keep saw: seen(@"app", A) :- closed(@"config", A).
          """);

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void equalsARunWithoutTheChange(long seed) {
    List<Write> writes = randomWrites(new Random(seed));
    Run whole = new Run(PROGRAM, writes);

    for (int undone = 0; undone < writes.size(); undone++) {
      List<Write> others = new ArrayList<>(writes);
      others.remove(undone);
      ControlHistory past = whole.past();
      Counterfactual world =
          new Counterfactual(past, List.of(new Change.Edit(List.of(whole.lines.get(undone)))));
      ControlHistory expected = new Run(PROGRAM, others).past();
      for (String relation : DERIVED) {
        // What a keep rule holds is undone by its citations, which name only the first reason.
        if (relation.equals("seen") && hasNamesake(others, writes.get(undone))) {
          continue;
        }
        for (KeyFilter filter : List.of(KeyFilter.ALL.where("a", Value.of(2)), KeyFilter.ALL)) {
          Query query = new Query(APP, relation, filter);
          assertThat(tuples(past, world, query))
              .as("%s without %s", query, writes.get(undone))
              .isEqualTo(tuples(expected, expected.state(), query));
        }
      }
    }
  }

  private static boolean hasNamesake(List<Write> writes, Write write) {
    return writes.stream().anyMatch(other -> other.op().adds() && other.equals(write));
  }

  private static List<Write> randomWrites(Random random) {
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      Tuple tuple =
          random.nextInt(5) == 0
              ? Tuple.of("closed", Map.of("a", random.nextInt(NODES)), Map.of())
              : Tuple.of(
                  "edge",
                  Map.of("a", random.nextInt(NODES), "b", random.nextInt(NODES)),
                  Map.of("cost", random.nextInt(9)));
      writes.add(
          i > 0 && random.nextInt(4) == 0
              ? new Write("config", Op.DELETE, writes.get(random.nextInt(i)).tuple())
              : new Write("config", Op.INSERT, tuple));
    }
    return writes;
  }
}
