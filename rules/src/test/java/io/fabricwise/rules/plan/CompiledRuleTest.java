package io.fabricwise.rules.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Printer;
import io.fabricwise.rules.lang.Program;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompiledRuleTest {
  private static CompiledRule compile(String text) {
    Program program = Program.parse("x", text);
    return CompiledRule.of(program.rules().getFirst(), program.declarations());
  }

  private static List<String> order(List<Step> plan) {
    return plan.stream().map(step -> Printer.literal(step.literal())).toList();
  }

  @Test
  void aPlanFromTheHeadAsksOnlyDevicesThatItKnows() {
    CompiledRule rule =
        compile(
            """
            relation up(). relation peer(name: text). relation off(name: text). relation ok().
            r: ok(@S) :- up(@N), not off(@S, N), N != "x", peer(@S, N).
            """);

    assertThat(order(rule.plan(rule.head().key().slots())))
        .containsExactly("peer(@S, N)", "N != \"x\"", "not off(@S, N)", "up(@N)");
  }

  @Test
  void aPatternWithoutWildcardsIsLookedUpAndOneWithThemIsScannedFor() {
    String program =
        """
        relation switch(name: text). output hit().
        r: hit(@S) :- switch(@"inventory", S), glob("%s", S).
        """;

    assertThat(order(compile(program.formatted("spine-1")).plan(new BitSet())).getFirst())
        .startsWith("glob");
    assertThat(order(compile(program.formatted("spine-?")).plan(new BitSet())).getFirst())
        .startsWith("switch");
  }

  @Test
  void anAtomWithANarrowedKeyGoesBeforeAJoin() {
    CompiledRule rule =
        compile(
            """
            relation group(switch: text, g: text). relation site(dst: prefix | g: text).
            output route(dst: prefix).
            r: route(@S, P) :- group(@"app", S, G), site(@"app", P, G).
            """);
    BitSet location = rule.head().only(column -> column == 0).slots();
    BitSet dst = rule.head().only(column -> column == 1).slots();

    assertThat(order(rule.plan(location)).getFirst()).startsWith("group");
    assertThat(order(rule.plan(location, dst)).getFirst()).startsWith("site");
  }

  @Test
  void bestTakesTheLongestMatchingPrefixThenTheLeastRow() {
    CompiledRule rule =
        compile(
            """
            event in_(dst: prefix). event out(name: text). relation route(dst: prefix, name: text).
            r: out(@S, N) :- in_(@S, D), best route(@S, P, N) where (contains(P, D)) by (max length(P)).
            """);
    List<Step> plan = rule.plan(new BitSet());
    Value[] frame = rule.newFrame();
    List<Value[]> routes =
        List.of(
            row("s", "10.0.0.0/8", "a"),
            row("s", "10.1.0.0/16", "c"),
            row("s", "10.1.0.0/16", "b"),
            row("s", "10.2.0.0/24", "a"),
            row("other", "10.1.1.0/24", "a"));

    assertThat(((Step.Match) plan.get(0)).accepts(row("s", "10.1.1.1/32"), frame)).isTrue();
    Value[] chosen = ((Step.Best) plan.get(1)).choose(routes, route -> route, frame);

    assertThat(chosen).isSameAs(routes.get(2));
    assertThat(rule.head().row(frame)).isEqualTo(row("s", "b"));
  }

  private static Value[] row(String... values) {
    return Stream.of(values).map(Value::of).toArray(Value[]::new);
  }
}
