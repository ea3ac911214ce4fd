package io.fabricwise.diagnosis.replay;

import static io.fabricwise.diagnosis.replay.Run.tuples;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.replay.Run.Write;
import io.fabricwise.model.Op;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.rules.lang.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replay of a rule that finds a premise's device from its head's key alone. */
class LocationsTest {
  private static final Program PROGRAM =
      Program.parse(
          "test.rules",
          """
          relation site(rack: int).
          relation shut(rack: int).
          relation tag(rack: int, band: text).
          relation serves(switch: text, band: text).
          relation plan(rack: int, band: text).
          relation entry(rack: int).
          plans: plan(@"app", R, Band) :- site(@"config", R), not shut(@"config", R),
              tag(@Repo, R, Band), Repo = concat("config-", Band).
          installs: entry(@S, R) :- serves(@"config", S, Band), plan(@"app", R, Band).
          """);
  private static final List<Write> WRITES =
      List.of(
          insert("config", "site", Map.of("rack", 1)),
          insert("config", "site", Map.of("rack", 2)),
          insert("config", "shut", Map.of("rack", 2)),
          insert("config-a", "tag", Map.of("rack", 1, "band", "a")),
          insert("config-a", "tag", Map.of("rack", 2, "band", "a")),
          insert("config", "serves", Map.of("switch", "tor", "band", "a")));

  private static Write insert(String device, String relation, Map<String, ?> key) {
    return new Write(device, Op.INSERT, Tuple.of(relation, key, Map.of()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void equalsARunWithoutTheChange(int undone) {
    Run whole = new Run(PROGRAM, WRITES);
    ControlHistory past = whole.past();
    Counterfactual world =
        new Counterfactual(past, List.of(new Change.Edit(List.of(whole.lines.get(undone)))));
    List<Write> others = new ArrayList<>(WRITES);
    others.remove(undone);
    ControlHistory expected = new Run(PROGRAM, others).past();
    Query entries = new Query("tor", "entry", KeyFilter.ALL);

    assertThat(tuples(past, world, entries)).isEqualTo(tuples(expected, expected.state(), entries));
    assertThat(past.deviations().unlocated()).isEmpty();
  }

  @Test
  void saysSoWhereNothingSuppliesTheKey() {
    Run whole = new Run(PROGRAM, WRITES);
    ControlHistory past = whole.past();
    Counterfactual world =
        new Counterfactual(past, List.of(new Change.Edit(List.of(whole.lines.get(2)))));

    tuples(past, world, new Query(Run.APP, "plan", KeyFilter.ALL));

    assertThat(past.deviations().unlocated()).containsExactly("tag");
  }
}
