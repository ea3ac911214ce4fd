package io.fabricwise.adapters.lab.ovs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import io.fabricwise.adapters.LiveHistory;
import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One fabric takes every fault in turn, so each earlier fault and repair is one more decoy. */
class OvsLabTest {
  private static final LiveHistory LIVE = new LiveHistory();
  private static Bench bench;
  private static OvsFabric fabric;

  @BeforeAll
  static void build() throws Exception {
    Bench.obstacle(OvsFabric.NEEDS).ifPresent(why -> abort(why));
    bench = new Bench();
    fabric =
        new OvsFabric(
            bench, bench.keep(LIVE.newAgent()), new SplittableRandom(Long.getLong("seed", 1)));
    fabric.probe(LIVE::newAgent);
    Lab.awaitNoFault(LIVE::why, Question.of("17", "903"));
    fabric.setLink(18, 1, false);
  }

  @AfterAll
  static void nothingIsLeftBehind() throws Exception {
    if (bench != null) {
      bench.close();
      assertThat(Files.exists(bench.folder())).isFalse();
      assertThat(bench.run("ip", "netns")).doesNotContain(bench.folder().getFileName().toString());
      assertThat(ProcessHandle.current().children()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void pingsFailAndTheCulpritIsNamed(OvsFault fault) throws Exception {
    Instant start = Instant.now();
    OvsFault.Planted planted = OvsLab.strike(fabric, fault, _ -> {});
    Answer answer;
    try {
      answer = askUntil(each -> OvsLab.isRecorded(fault, each, start));
    } finally {
      planted.repair().run();
    }
    Bench.await("the repair", () -> fabric.lostPings() == 0);
    // Otherwise the next fault could carry on this one's spell.
    askUntil(each -> each.loss() != null && each.loss().ended() != null);

    assertThat(LiveHistory.culprits(answer)).containsExactly(planted.culprit());
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict()).isEqualTo(Verdict.CAUSE);
    assertThat(answer.loss().ended() != null).isEqualTo(fault == OvsFault.REPAIRED_FILTER);
  }

  private static Answer askUntil(Predicate<Answer> wanted) {
    return await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> LIVE.why(Question.of("17", "903")), wanted);
  }
}
