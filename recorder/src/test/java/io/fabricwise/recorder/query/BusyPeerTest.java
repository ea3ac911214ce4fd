package io.fabricwise.recorder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.history.Result;
import io.fabricwise.wire.DeviceNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first replica that is asked is late with a large batch. */
class BusyPeerTest {
  private static final int READS = 3000;

  private final List<String> asked = new ArrayList<>();
  private final CompletableFuture<Replica.Reply> late = new CompletableFuture<>();
  private int pings;

  @Test
  void oneThatAnswersPingsIsLeftToFinish() {
    read(CompletableFuture.completedFuture(1L), 2);

    assertThat(asked).hasSize(1);
  }

  @Test
  void butNotForEver() {
    read(CompletableFuture.completedFuture(1L), Integer.MAX_VALUE);

    assertThat(asked).hasSize(2);
  }

  @Test
  void oneThatIsSilentIsPassedOverAfterASinglePing() {
    read(new CompletableFuture<>(), Integer.MAX_VALUE);

    assertThat(asked).hasSize(2);
    assertThat(pings).isOne();
  }

  private void read(CompletableFuture<Long> pong, int pingsUntilItReplies) {
    var reply =
        new Replica.Reply(
            Collections.nCopies(READS, Result.tooLarge()), Map.of(), List.of(), Set.of(), Map.of());
    ClusterHistory cluster =
        new ClusterHistory(
            new FakeStreams(List.of("a", "b", "c"), () -> 1, Set.of()),
            node ->
                new Replica() {
                  @Override
                  public CompletableFuture<Reply> fetch(Request request) {
                    asked.add(node);
                    return asked.size() == 1 ? late : CompletableFuture.completedFuture(reply);
                  }

                  @Override
                  public CompletableFuture<Long> clock() {
                    if (++pings == pingsUntilItReplies) {
                      late.complete(reply);
                    }
                    return pong;
                  }

                  @Override
                  public CompletableFuture<DeviceNames> devices() {
                    throw new UnsupportedOperationException();
                  }
                });
    var _ =
        cluster.read(
            IntStream.range(0, READS)
                .mapToObj(_ -> ClusterHistory.coverageOf("tor-17", 0))
                .toList());
  }
}
