package io.fabricwise.recorder.node;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.recorder.access.Gate;
import io.fabricwise.recorder.api.Copies;
import io.fabricwise.recorder.api.Majority;
import io.fabricwise.recorder.streams.member.StreamNode;
import java.util.Optional;

/** The routes by which a service manager or a load balancer judges a node. */
final class Probes {
  private final StreamNode node;
  private final Gate gate;
  private final Loop loop;
  private volatile boolean sawEveryCopy;

  Probes(StreamNode node, Gate gate, Loop loop) {
    this.node = node;
    this.gate = gate;
    this.loop = loop;
  }

  void addTo(ServerBuilder server) {
    server
        .service(
            "/live",
            (_, _) ->
                reply(
                    "alive",
                    loop.isTurning() ? Optional.empty() : Optional.of("stuck: restart it")))
        .service("/serving", (_, _) -> reply("serving", whyNotServing()))
        .service("/ready", (_, _) -> reply("ready", whyNotServing().or(this::whyNoOtherMayStop)));
  }

  private Optional<String> whyNotServing() {
    return node.isReady() && gate.isReady()
        ? Optional.empty()
        : Optional.of("waiting for its peers");
  }

  /**
   * A rolling restart asks only the node that it has just started, so that one speaks for all.
   * Later it speaks for itself: one node's death must not take the others out of service.
   */
  private Optional<String> whyNoOtherMayStop() {
    if (!Majority.isHeardBy(node)) {
      return Optional.of("it does not hear most of its cluster");
    } else if (node.nodes().stream()
        .noneMatch(each -> each.name().equals(node.self()) && each.caughtUp())) {
      return Optional.of("catching up");
    } else if (sawEveryCopy) {
      return Optional.empty();
    }
    Optional<String> shortfall = Copies.shortfall(node, _ -> true, _ -> true);
    if (shortfall.isEmpty()) {
      sawEveryCopy = true;
    }
    return shortfall;
  }

  private static HttpResponse reply(String word, Optional<String> whyNot) {
    return HttpResponse.of(
        whyNot.isEmpty() ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE,
        MediaType.PLAIN_TEXT_UTF_8,
        whyNot.orElse(word) + "\n");
  }
}
