package io.fabricwise.cli.frr;

import static io.fabricwise.adapters.lab.frr.Fault.SOURCE;
import static io.fabricwise.adapters.lab.frr.Fault.TARGET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fabricwise.adapters.lab.Bench;
import io.fabricwise.adapters.lab.Lab;
import io.fabricwise.adapters.lab.frr.Plan;
import io.fabricwise.adapters.lab.frr.Step;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.packet.Outcome;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With its defaults, FRR 8.4 goes back to a next-hop group from which the kernel took a member. */
class RealFlapTest extends RealFabric {
  RealFlapTest() {
    super(Plan.Style.NUMBERED);
  }

  @Test
  void aFaultOnThePathThatTheKernelDroppedIsNoLoss() throws Exception {
    for (int flaps = 0; flaps < 3 && kernelRoute().contains("spine-2"); flaps++) {
      flap();
    }
    assumeTrue(!kernelRoute().contains("spine-2"), "this FRR mends its groups");

    Instant flapped = now();
    routers.rollOut("rollout", List.of(blackhole("spine-2")));
    assertThat(routers.unanswered(SOURCE, TARGET)).isZero();
    Instant harmless = now().plusSeconds(3);
    Answer answer =
        askUntil(
            probed, each -> each.window().until().isAfter(harmless) && !Lab.awaitsRecords(each));
    assertThat(answer.causes()).noneMatch(RootCause.Config.class::isInstance);
    if (!lostProbesBefore(answer, flapped)) {
      assertThat(answer.missing()).isEmpty();
    }
    assertKernelsAgree();

    routers.rollOut("rollout", List.of(blackhole("spine-2").undone()));
    assertKernelsAgree();
    Instant start = now();
    routers.rollOut("rollout", List.of(blackhole("spine-1")));
    Answer broken = firstAnswerAfter(start);
    assertThat(routers.unanswered(SOURCE, TARGET)).isEqualTo(24);
    assertThat(broken.loss()).extracting("share").isEqualTo(1.0);
    assertThat(broken.causes()).singleElement().extracting("file").isEqualTo("spine-1.conf");
    assertThat(broken.missing()).isEmpty();
  }

  /** A flap can cost more probes than the tables show, and such a loss has no known cause. */
  private static boolean lostProbesBefore(Answer answer, Instant time) {
    Loss loss = answer.loss();
    return loss != null
        && loss.symptom() == Outcome.SILENT
        && loss.began() != null
        && loss.began().isBefore(time)
        && loss.ended() != null;
  }

  private void flap() throws Exception {
    String whole = group();
    Step down = new Step.Cable("spine-2", SOURCE, false);
    routers.deploy(List.of(down));
    Bench.await("zebra to route around the link", () -> !group().equals(whole));
    String half = group();
    routers.deploy(List.of(down.undone()));
    Bench.await("zebra to take the link back", () -> !group().equals(half));
  }

  private String kernelRoute() throws IOException, InterruptedException {
    return routers.ip(SOURCE, "route show " + Plan.prefix(TARGET));
  }

  private String group() throws IOException, InterruptedException {
    return kernelRoute().replaceAll("(?s).*nhid (\\d+).*", "$1");
  }

  private static Step blackhole(String spine) {
    return Step.Edit.add(spine, "ip route " + Plan.prefix(TARGET) + " blackhole");
  }
}
