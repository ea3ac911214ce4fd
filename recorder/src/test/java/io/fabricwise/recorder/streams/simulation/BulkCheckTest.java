package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamKind;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A check of every device, as `status` makes it, runs on the thread that recording waits for. */
class BulkCheckTest extends Story {
  private final List<String> devices =
      IntStream.range(0, 20_000).mapToObj(i -> "tor-" + i).toList();

  @Test
  void itGoesInSmallPiecesAndFindsWhatIsMissing() {
    cluster.network.filter =
        (_, to, message) -> to.equals(c.name) && carriesEntries(message) ? null : message;
    save(a, entries(1, 1));
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    cluster.network.filter =
        (_, to, message) -> {
          sizes.accept(message.getSurvey().getDevicesCount());
          return to.equals(c.name) && carriesEntries(message) ? null : message;
        };

    assertThat(check(2 * SECOND)).containsExactly(DEVICE);

    assertThat(sizes.getMax()).isEqualTo(512);
  }

  @Test
  void whatItHadNoTimeForIsUncertain() {
    assertThat(check(0)).hasSameSizeAs(devices);
  }

  private Set<String> check(long timeout) {
    return outcome(c.node().refresh(devices, Set.of(StreamKind.STATE), timeout));
  }
}
