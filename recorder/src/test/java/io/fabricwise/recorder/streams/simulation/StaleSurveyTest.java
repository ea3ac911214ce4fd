package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamKind;
import io.fabricwise.wire.peer.Heads;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A reply counts only for the devices that its survey named. */
class StaleSurveyTest extends Story {
  @Test
  void aShardsNewNodeIsNoWitnessThroughASurveyOfOtherDevices() {
    save(a, entries(1, 1));
    Machine d = cluster.changes.add();
    cluster.changes.drain(d);
    d.start();
    cluster.changes.start();
    settle();
    List<Long> surveys = new ArrayList<>();
    cluster.network.filter =
        (from, to, message) -> {
          if (from.equals(a.name)
              && message.hasSurvey()
              && message.getSurvey().getDevicesCount() > 0) {
            surveys.add(message.getSurvey().getId());
            return null;
          }
          return to.equals(a.name) && carriesEntries(message) ? null : message;
        };
    save(b, entries(2, 2));
    List<CompletableFuture<Set<String>>> uncertain = new ArrayList<>();
    a.inProcess(
        node ->
            uncertain.add(node.refresh(List.of(DEVICE), Set.of(StreamKind.STATE), 60 * SECOND)));
    assertThat(time.runUntil(() -> !surveys.isEmpty(), SECOND, 100)).isTrue();

    cluster.changes.takeBack(d);
    cluster.changes.drain(c);
    assertThat(
            time.runUntil(
                () -> cluster.map.shardOf(DEVICE).nodes().contains(d.name), 30 * SECOND, 100))
        .isTrue();
    time.runFor(50 * MILLISECOND);
    // As if that first survey had asked d about another device, and the reply had been slow.
    a.inProcess(
        node ->
            node.receive(
                d.name,
                PeerMessage.newBuilder()
                    .setHeads(
                        Heads.newBuilder()
                            .setId(surveys.getFirst())
                            .setMapVersion(node.map().version()))
                    .build()));
    time.runFor(50 * MILLISECOND);

    assertThat(shown(a)).containsExactly(entry(1));
    assertThat(uncertain.getFirst().getNow(Set.of(DEVICE))).containsExactly(DEVICE);
  }
}
