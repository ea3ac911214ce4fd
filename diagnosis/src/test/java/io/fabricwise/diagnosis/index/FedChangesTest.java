package io.fabricwise.diagnosis.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FedChangesTest {
  private static final Prefix ALL = Prefix.parse("10.0.0.0/8");

  /** Some keys are a switch's own, news may overlap, and a reset numbers the routes anew. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void routesThatKeepTheirNumbersReadAsThoseThatAreLookedUp(int seed) {
    Random random = new Random(seed);
    List<FedTuple> routes = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      Prefix dst = Prefix.v4(0x0a000000 + 256 * (i % 5), 24);
      routes.add(
          new FedTuple(
              Tuple.of(
                  "route",
                  Map.of("table", "main", "dst", dst, "name", "r" + i % 4),
                  Map.of("action", "next", "via", "agg-" + i % 3))));
    }
    ForwardingIndex fed = new ForwardingIndex(1L << 30);
    ForwardingIndex lookedUp = new ForwardingIndex(1L << 30);
    for (int reset = 0; reset < 3; reset++) {
      for (ForwardingIndex index : List.of(fed, lookedUp)) {
        index.reset(new ForwardingFilter(List.of(ALL)));
        List.of(0, 1, 2, 3).forEach(tor -> index.restart("tor-" + tor, 0, List.of()));
      }
      for (long seq = 1; seq < 2000; seq += 4) {
        String device = "tor-" + random.nextInt(4);
        FedChanges changes = new FedChanges(device, 1, 1);
        for (long next = seq; next < seq + 6; next++) {
          Op op = random.nextInt(3) == 0 ? Op.DELETE : Op.INSERT;
          changes.append(next, next, op, routes.get(random.nextInt(routes.size())));
        }
        var coverage =
            new Coverage(List.of(new Coverage.Life(1, 1, seq + 5, seq + 5)), List.of(), true);

        fed.follow(device, changes, coverage);
        lookedUp.follow(device, List.copyOf(changes), coverage);

        var select =
            new Read.Select(device, "route", KeyFilter.ALL.overlaps("dst", ALL), seq, seq + 5);
        assertThat(requireNonNull(fed.device(device)).select(select))
            .isNotNull()
            .isEqualTo(requireNonNull(lookedUp.device(device)).select(select));
      }
    }
  }
}
