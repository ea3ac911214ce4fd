package io.fabricwise.example;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One fault between racks 0 and 3, in the middle of changes that are harmless by construction. */
class RandomIncidentsTest {
  private final Trial trial = new Trial();
  private final List<String> story = new ArrayList<>();
  private Random random;
  private int lines = 4;
  private String leafWithLinkDown;
  private String spineWithLinkDown;
  private int deploysInOutage;
  private boolean twoDeploysInOneOutage;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("incidents", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theFaultAloneIsNamed(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    harmlessChanges(true);
    int kind = seed % 5;
    String truth = fault(kind);
    story.add("FAULT " + truth);
    // Every release would mend another's bug.
    harmlessChanges(kind < 3);

    Answer answer = trial.why(0, 3);

    assertThat(Trial.causes(answer)).as("%s", story).containsExactly(truth);
    if (kind == 3 && twoDeploysInOneOutage && !answer.complete()) {
      // An entry that comes back wrong after two deploys could be either one's work.
      assertThat(answer.confirmed()).isFalse();
      assertThat(answer.missing()).containsExactly(new Missing("trellis", Reason.UNRECORDED));
    } else {
      assertThat(answer.missing()).as("%s", story).isEmpty();
    }
  }

  private String fault(int kind) {
    switch (kind) {
      case 0 -> trial.add("block old 10.0.0.0/16 -> 10.0.3.0/24 on leaf-" + 3 * random.nextInt(2));
      case 1 -> trial.remove(4);
      case 2 -> trial.edit(4, "announce 10.0.3.0/24 at leaf-" + (1 + random.nextInt(2)));
      case 3 -> deploy(Release.V1_2);
      default -> deploy(Release.V1_3);
    }
    return switch (kind) {
      case 0 -> "line " + ++lines + " added";
      case 1 -> "line 4 removed";
      case 2 -> "line 4 added";
      case 3 -> "trellis 1.2 spine_route";
      default -> "trellis 1.3 leaf_route";
    };
  }

  private void harmlessChanges(boolean deploys) {
    for (int left = random.nextInt(5); left > 0; left--) {
      trial.everyMillis(random.nextBoolean() ? 300 : 10_000);
      switch (random.nextInt(deploys ? 4 : 3)) {
        case 0 -> {
          trial.add("block b" + ++lines + " 10.0.1.0/24 -> 10.0.3.0/24 on leaf-3");
          story.add("line " + lines);
        }
        case 1, 2 -> flipALink();
        default -> deploy(random.nextBoolean() ? Release.V1_1 : Release.V1_4);
      }
    }
  }

  private void deploy(Release release) {
    trial.deploy(release);
    story.add(release.version);
    if (leafWithLinkDown != null && ++deploysInOutage > 1) {
      twoDeploysInOneOutage = true;
    }
  }

  /** With at most one link down, every two leaves still share a spine. */
  private void flipALink() {
    if (leafWithLinkDown == null) {
      leafWithLinkDown = "leaf-" + List.of(0, 1, 3, 3).get(random.nextInt(4));
      spineWithLinkDown = "spine-" + random.nextInt(2);
      trial.down(leafWithLinkDown, spineWithLinkDown);
      story.add("down " + leafWithLinkDown + " " + spineWithLinkDown);
    } else {
      trial.up(leafWithLinkDown, spineWithLinkDown);
      leafWithLinkDown = null;
      deploysInOutage = 0;
      story.add("up");
    }
  }
}
