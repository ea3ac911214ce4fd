package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.FilterHistory.END;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.Claim;
import io.fabricwise.diagnosis.loss.counts.DropBounds;
import io.fabricwise.diagnosis.loss.counts.Traffic;
import io.fabricwise.diagnosis.loss.counts.Use;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What traffic is said to show of each kind of packet, against what was sent of it. */
class RandomTrafficTest {
  static LongStream seeds() {
    long first = Long.getLong("first", 0);
    return LongStream.range(first, first + Long.getLong("histories", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void useAndBoundsAreTrueInAnyWindow(long seed) {
    FilterHistory edits = new FilterHistory(seed);
    History history = edits.fabric.through(END + 10);
    Traffic early = traffic(history, 5);
    Traffic late = traffic(history, 95);

    edits.load.forEach(
        (kind, load) -> {
          int[] lost =
              IntStream.range(0, END)
                  .map(at -> edits.drops(kind, edits.linesAt(at), at).size() * load / 2)
                  .toArray();
          HeaderSet headers = headers(kind);
          Use use = early.use(headers, 0, micros(END)).value();
          DropBounds bounds = drops(history, headers);
          long truth = edits.counted ? IntStream.of(lost).sum() : 0;

          String story = "%s in seed %s: %s".formatted(kind, seed, edits);
          assertThat(use).as(story).isNotEqualTo(truth > 0 ? Use.UNUSED : Use.IN_USE);
          assertThat(late.use(headers, 0, micros(END)).value()).as(story).isEqualTo(use);
          assertThat(truth).as(story).isBetween(bounds.least(), bounds.most());
        });
  }

  private static HeaderSet headers(FilterHistory.Kind kind) {
    return new HeaderSet(
        List.of(new HeaderSpace(TinyFabric.rack(0), kind.address(), new Ports.One(kind.port()))));
  }

  /** Wherever they ended. */
  static DropBounds drops(History history, HeaderSet headers) {
    return inScope(
        history,
        0,
        scope ->
            new Traffic(scope.counts(), micros(END))
                .drops(
                    scope.paths().leaks().stream()
                        .map(leak -> new Claim(leak.site(), headers, 0, micros(END)))
                        .toList())
                .value());
  }

  static Traffic traffic(History history, double since) {
    return inScope(history, since, scope -> new Traffic(scope.counts(), micros(END)));
  }

  private static <T> T inScope(History history, double since, Function<Scope, T> ask) {
    return Scope.resolve(
        new Marks(history),
        Question.of("0", "2").during(instant(since), instant(END)),
        ask,
        unplaced -> {
          throw new AssertionError(unplaced);
        });
  }
}
