package io.fabricwise.diagnosis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.control.BaseChanges;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.replay.Run.Write;
import io.fabricwise.model.Op;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.lang.Program;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit is passed over without a replay only if the rules' text shows that it moves nothing. */
class RemarkEditsTest {
  private static final String DECLARATIONS =
      """
      relation line(n: int | label: text).
      relation other(n: int | label: text).
      relation plan(n: int | way: text, label: text).
      relation ranked(n: int | label: text, way: text).
      output route(n: int | via: text, tag: text).
      output acl(name: text | action: text).
      """;
  private static final String COPY = "route(@'s', N, 'up', L) :- line(@'config', N, L).";

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY,
        "route(@'s', N, 'up', '') :- line(@'config', N, _).",
        "route(@'s', N, 'up', '') :- other(@'config', N, _), not line(@'config', N, _).",
        "plan(@'app', N, 'up', L) :- line(@'config', N, L)."
            + " next: route(@'s', N, W, L) :- plan(@'app', N, W, L)."
      })
  void aFieldThatIsOnlyCopiedIntoRemarksMovesNothing(String rules) {
    assertThat(altersOnlyRemarks(rules, line("a"), line("b"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "route(@'s', N, L, '') :- line(@'config', N, L).",
        "acl(@'s', L, 'deny') :- line(@'config', _, L).",
        "route(@L, N, 'up', '') :- line(@'config', N, L).",
        "route(@'s', N, 'up', '') :- line(@'config', N, 'a').",
        "route(@'s', N, 'up', L) :- line(@'config', N, L), L != 'b'.",
        "route(@'s', N, 'up', L) :- line(@'config', N, L), other(@'config', N, L).",
        "route(@'s', N, V, '') :- line(@'config', N, L), V = concat(L, 'x').",
        "route(@'s', N, 'up', '') :- other(@'config', N, _),"
            + " not line(@'config', N, L) where (L == 'b').",
        "plan(@'app', N, 'up', L) :- line(@'config', N, L)."
            + " next: route(@'s', N, L, '') :- plan(@'app', N, _, L).",
        // Among rivals the least label wins, and brings its way along.
        "ranked(@'app', 0, L, W) :- line(@'config', N, L), other(@'config', N, W)."
            + " next: route(@'s', N, W, L) :- ranked(@'app', N, L, W).",
        COPY + " next: acl(@'s', 'x', L) :- line(@'config', _, L).",
        // What no rule reads may be read by an app that declares none.
        "route(@'s', N, 'up', L) :- other(@'config', N, L)."
      })
  void anyOtherUseMayMovePackets(String rules) {
    assertThat(altersOnlyRemarks(rules, line("a"), line("b"))).isFalse();
  }

  @Test
  void aLineThatComesOrGoesIsNoRemark() {
    Write gone = new Write("config", Op.DELETE, line("a").tuple(), line("a").source());

    assertThat(altersOnlyRemarks(COPY, line("a"))).isFalse();
    assertThat(altersOnlyRemarks(COPY, line("a"), gone)).isFalse();
    assertThat(altersOnlyRemarks(COPY, line("a"), gone, line("b"))).isFalse();
  }

  private static boolean altersOnlyRemarks(String rules, Write... writes) {
    String text = DECLARATIONS + "first: " + rules.replace('\'', '"');
    Run run = new Run(Program.parse("test.rules", text), List.of(writes));
    ControlHistory past = run.past();
    Change last = new Change.Edit(List.of(run.lines.getLast()));
    return past.reads().complete(() -> new BaseChanges(past).altersOnlyRemarks(last));
  }

  private static Write line(String label) {
    return new Write(
        "config",
        Op.INSERT,
        Tuple.of("line", Map.of("n", 1), Map.of("label", label)),
        new Source.Line("test.conf", 1, "", "", label));
  }
}
