package io.fabricwise.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Reason;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An app may declare anything. A replay that would never end stops, and says so. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class EndlessRulesTest {
  private static final Map<String, String> DECLARATIONS =
      new TreeMap<>(
          Map.of(
              "line", "relation line(line: int).",
              "count", "relation count(n: int).",
              "acl",
                  "output acl(name: text, priority: int, src: prefix, dst: prefix, port: int | action: text)."));

  private static Answer whyDenied(String counting) {
    TinyFabric fabric = new TinyFabric().at(1);
    Map<String, RecordId> rules =
        fabric.declare(
            DECLARATIONS,
            "start: count(@\"app\", L) :- line(@\"config\", L), L == 99.",
            "more: count(@\"app\", M) :- " + counting + ".",
            "block: acl(@\"tor-2\", \"block\", 500, 0.0.0.0/0, 10.0.2.0/24, 0, \"deny\") :- count(@\"app\", N), N >= 99.");
    RecordId count =
        fabric
            .at(10)
            .by("start")
            .derive(
                "app",
                Tuple.of("count", Map.of("n", 99), Map.of()),
                fabric.addLine(99),
                rules.get("start"));
    fabric
        .by("block")
        .derive("tor-2", TinyFabric.deny(TinyFabric.rack(2), 0), count, rules.get("block"));
    return new Diagnoser().why(fabric.through(20), Question.of("0", "2"));
  }

  @Test
  void aRecursionThatEndsIsReplayed() {
    Answer answer = whyDenied("count(@\"app\", N), M = N + 1, M < 100");

    assertThat(answer.missing()).isEmpty();

    assertThat(answer.causes()).singleElement().extracting("line").isEqualTo(99);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(@\"app\", N), M = N + 1",
        "count(@\"app\", N), A in range(0, 60000), B in range(0, 60000), C in range(0, 60000), M = N + A + B + C, M < 0",
        "count(@\"app\", N), A in range(0, 60000), B in range(0, 60000), size(range(A, B + 5000)) < 0, M = N + A + B",
        "count(@\"app\", N), L = range(0, 60000), A in L, B in L, size(append(L, A + B)) < 0, M = N",
        "count(@\"app\", N), N == 99, A in range(0, 4000), B in range(0, 4000), M = 100 + A * 4000 + B"
      })
  void oneThatDoesNotIsTooLarge(String counting) {
    Duration before = cpuTime();

    assertThat(whyDenied(counting).missing())
        .extracting(Missing::reason)
        .contains(Reason.TOO_LARGE);
    // Its count of steps must stop it, and not the last resort of a minute on a core.
    assertThat(cpuTime().minus(before)).isLessThan(Duration.ofSeconds(50));
  }

  private static Duration cpuTime() {
    return Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  @Test
  void soIsOneThatMatchesLongLiteralsAgainAndAgain() {
    oneThatDoesNotIsTooLarge(
        "count(@\"app\", N), M in range(0, 60000), glob(\"*%sb\", concat(\"%s\", text(M)))"
            .formatted("a".repeat(1_000), "a".repeat(3_000)));
  }
}
