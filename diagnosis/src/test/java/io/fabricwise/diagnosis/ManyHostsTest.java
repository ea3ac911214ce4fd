package io.fabricwise.diagnosis;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Question;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManyHostsTest extends CauseCase {
  private static final Prefix SOURCE = Prefix.parse("2001:db8:0:4::/64");
  private static final Prefix TARGET = Prefix.parse("2001:db8:0:5::/64");

  @Test
  void twentyDeniedHostsOfAnIpv6RackAreTraced() {
    assertTraced(20);
  }

  @Test
  void soAreAHundred() {
    assertTraced(100);
  }

  private void assertTraced(int hosts) {
    fabric.insert(
        "inventory",
        Tuple.of("rack", Map.of("rack", 4, "prefix", SOURCE), Map.of("switch", "tor-0")),
        Source.INVENTORY);
    fabric.insert(
        "inventory",
        Tuple.of("rack", Map.of("rack", 5, "prefix", TARGET), Map.of("switch", "tor-0")),
        Source.INVENTORY);
    fabric.insert(
        "tor-0", Tuple.of("attached", Map.of("prefix", TARGET), Map.of()), Source.INVENTORY);
    fabric.insert("tor-0", TinyFabric.route("main", TARGET, "local", ""), Source.INVENTORY);
    RecordId line = fabric.at(10).addLine(40);
    for (int host = 1; host <= hosts; host++) {
      Prefix address = Prefix.parse("2001:db8:0:5:%x::1/128".formatted(host * 600));
      fabric.derive(
          "tor-0",
          Tuple.of(
              "acl",
              Map.of("name", "host", "priority", 500, "src", SOURCE, "dst", address, "port", 0),
              Map.of("action", "deny")),
          line);
    }

    assertComplete(
        new Diagnoser().why(fabric.through(30), Question.of("4", "5")), CauseRelation.SINGLE, line);
  }
}
