package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExplainRouteTest {
  private static final Prefix ADDRESS = Prefix.parse("172.16.5.9");

  private final TinyFabric fabric = new TinyFabric();

  private RecordId add(int second, String table, String dst, String action, String via) {
    return fabric.at(second).insert("edge", route(table, Prefix.parse(dst), action, via), null);
  }

  private static Explanation explain(History history, int second) {
    return new Diagnoser().explainRoute(history, "edge", ADDRESS, instant(second));
  }

  @Test
  void theFirstTableWinsAndInItTheLongestPrefix() {
    RecordId fallback = add(1, "fallback", "172.16.5.9/32", "discard", "");
    RecordId wide = add(2, "main", "172.16.0.0/16", "next", "a");
    RecordId narrow = add(3, "main", "172.16.5.0/24", "next", "b");
    add(4, "main", "172.16.5.128/25", "next", "c");
    RecordId pinned = add(5, "pinned", "0.0.0.0/0", "discard", "");
    History history = fabric.through(9);

    assertThat(explain(history, 1).roots()).containsExactly(fallback);
    assertThat(explain(history, 2).roots()).containsExactly(wide);
    assertThat(explain(history, 4).roots()).containsExactly(narrow);
    assertThat(new Diagnoser().explainRoute(history, "edge", ADDRESS, null).roots())
        .containsExactly(pinned);
    assertThat(explain(history, 4).complete()).isTrue();
  }

  @Test
  void anEmptyGroupGivesWayToTheNextTable() {
    RecordId fallback = add(1, "fallback", "0.0.0.0/0", "next", "a");
    RecordId group = add(2, "main", "172.16.5.0/24", "group", "up");
    fabric
        .at(3)
        .insert("edge", Tuple.of("member", Map.of("group", "up", "next", "a"), Map.of()), null);
    History history = fabric.through(9);

    assertThat(explain(history, 2).roots()).containsExactly(fallback);
    assertThat(explain(history, 3).roots()).containsExactly(group);
  }

  @Test
  void itLeadsToTheLineAndThenToTheRemoval() {
    RecordId line = fabric.at(1).addLine(70);
    Tuple route = route("main", Prefix.parse("172.16.5.0/24"), "discard", "");
    fabric.at(2).derive("edge", route, line);
    RecordId removal = fabric.at(3).add("edge", Op.DELETE, route, null);
    History history = fabric.through(9);

    assertThat(explain(history, 2).vertices()).extracting(Vertex::id).contains(line);
    assertThat(explain(history, 4).roots()).containsExactly(removal);
  }

  @Test
  void aRouteOfAnotherVrfIsNotMet() {
    Map<String, Object> key =
        Map.of("table", "main", "dst", Prefix.ANY_V4, "name", "n", "vrf", "red");
    fabric
        .at(1)
        .insert("edge", Tuple.of("route", key, Map.of("action", "discard", "via", "")), null);

    Explanation none = explain(fabric.through(9), 2);

    assertThat(none.roots()).isEmpty();
    assertThat(none.complete()).isTrue();
  }

  @Test
  void aRouteThatIsNotUnderstoodLeavesItOpen() {
    add(1, "main", "172.16.0.0/16", "next", "a");
    add(2, "table7", "172.16.5.0/24", "next", "b");

    assertThat(explain(fabric.through(9), 3).missing())
        .containsExactly(new Missing("edge", Reason.UNMODELLED));
  }

  @Test
  void aSwitchThatIsBehindMayHaveABetterRoute() {
    add(1, "main", "172.16.0.0/16", "next", "a");
    fabric.silence("edge");

    assertThat(explain(fabric.through(20), 15).missing())
        .containsExactly(new Missing("edge", Reason.LAGGING));
  }
}
