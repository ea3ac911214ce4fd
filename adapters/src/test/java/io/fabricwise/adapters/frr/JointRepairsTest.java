package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two links whose failures together cut a pair off, and which come back at about one time. */
class JointRepairsTest {
  /** Times are in ticks of 10 ms. */
  @ParameterizedTest
  @CsvSource({
    "20, 0, 68, 4",
    "2, 4, 63, 58",
    "20, 2, 3, 155",
    "20, 1, 0, 24",
    "2, 86, 151, 1",
    "6, 22, 247, 3",
    "6, 125, 145, 5"
  })
  void bothAreNamedWhicheverSessionComesUpFirst(int step, int gap, int first, int second)
      throws IOException {
    PaperFabric fabric = new PaperFabric(3, 2);
    PaperBgp bgp = new PaperBgp(fabric, new Random(gap), step);
    bgp.cut("leaf-0", "spine-0");
    bgp.run(3);
    bgp.cut("leaf-1", "spine-1");
    bgp.run(650);
    bgp.mend("leaf-1", "spine-1", first);
    bgp.run(gap);
    bgp.mend("leaf-0", "spine-0", second);
    bgp.run(900);

    assertNamesBoth(fabric);
  }

  /** Before the second failure is inferred, the adapter records that a route is missing. */
  @Test
  void aDifferenceThatCameAndWentAsTheLinksFailedIsNoRepair() throws IOException {
    PaperFabric fabric = new PaperFabric(3, 2);
    PaperBgp bgp = new PaperBgp(fabric, new Random(65), 70);
    bgp.cut("leaf-0", "spine-0");
    bgp.run(9);
    bgp.cut("leaf-1", "spine-1");
    bgp.run(800);
    bgp.mend("leaf-0", "spine-0", 168);
    bgp.run(1);
    bgp.mend("leaf-1", "spine-1", 9);
    bgp.run(1100);

    assertNamesBoth(fabric);
  }

  /** The loss then ends at the spine, on a path that the other link is no part of. */
  @Test
  void bothAreNamedIfTheLeafHasItsRouteBackBeforeTheSpine() throws IOException {
    PaperFabric fabric = new PaperFabric(3, 2);
    PaperBgp bgp = new PaperBgp(fabric, new Random(1), 2);
    bgp.cut("leaf-0", "spine-0");
    bgp.cut("leaf-1", "spine-1");
    bgp.run(650);
    bgp.stall("spine-1 routes", 30);
    bgp.mend("leaf-1", "spine-1", 0);
    bgp.run(900);

    assertNamesBoth(fabric);
  }

  @Test
  void bothAreNamedIfASlowSessionComesUpJustAfterTheOtherRepair() throws IOException {
    PaperFabric fabric = new PaperFabric(3, 2);
    PaperBgp bgp = new PaperBgp(fabric, new Random(1715), 2);
    bgp.cut("leaf-0", "spine-0");
    bgp.run(1);
    bgp.cut("leaf-1", "spine-1");
    bgp.run(800);
    bgp.mend("leaf-0", "spine-0", 127);
    bgp.run(103);
    bgp.mend("leaf-1", "spine-1", 77);
    bgp.run(1100);

    assertNamesBoth(fabric);
  }

  private static void assertNamesBoth(PaperFabric fabric) {
    Answer answer = fabric.whyAtOnce();

    assertThat(FabricTest.causes(answer))
        .containsExactlyInAnyOrder("link_down [leaf-0, spine-0]", "link_down [leaf-1, spine-1]");
    // No probe shows that packets arrive again.
    assertThat(answer.missing()).extracting(Missing::reason).containsOnly(Reason.UNMODELLED);
  }
}
