package io.fabricwise.recorder.follow;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubscriptionTest {
  @Test
  void aPeersSilenceIsCountedInTimeOnAFullMachineButNotThroughAStall(@TempDir Path directory)
      throws IOException {
    ClusterFolder folder = LocalCluster.create(directory, 1);
    try (var peer =
        new Subscription(Channels.open(folder, "recorder-0"), new Copies(), Runnable::run)) {
      long atFirst = FeedLimits.GIVEN_UP_AFTER;

      peer.tick(false, 2 * FeedLimits.TICK);
      assertThat(peer.wasHeardWithin(atFirst + FeedLimits.TICK)).isFalse();

      peer.tick(false, 10 * SECOND);
      assertThat(peer.wasHeardWithin(atFirst + FeedLimits.TAKEN_OVER_AFTER / 2)).isTrue();
    }
  }
}
