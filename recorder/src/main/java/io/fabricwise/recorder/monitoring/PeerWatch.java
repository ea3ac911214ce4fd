package io.fabricwise.recorder.monitoring;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.recorder.api.Majority;
import io.fabricwise.recorder.streams.Streams;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs, once each time, that a peer has fallen silent and what to do, and that it is back. */
public final class PeerWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerWatch.class);
  private static final int SILENT_SECONDS = 10;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("peer-watch").daemon().factory());
  private final Map<String, Integer> silentFor = new HashMap<>();
  private final Streams streams;
  private final Supplier<ClusterFolder> cluster;

  public PeerWatch(Streams streams, Supplier<ClusterFolder> cluster) {
    this.streams = streams;
    this.cluster = cluster;
    var _ = thread.scheduleWithFixedDelay(this::look, 1, 1, TimeUnit.SECONDS);
  }

  private void look() {
    for (Streams.NodeStatus node : streams.nodes()) {
      if (node.up()) {
        Integer seconds = silentFor.remove(node.name());
        if (seconds != null && seconds >= SILENT_SECONDS) {
          LOG.info("{} answers again", node.name());
        }
      } else if (silentFor.merge(node.name(), 1, Integer::sum) == SILENT_SECONDS) {
        cluster.get().nodes().stream()
            .filter(peer -> peer.name().equals(node.name()))
            .forEach(this::warn);
      }
    }
  }

  private void warn(ClusterFolder.Node peer) {
    LOG.warn(
        "{} has not answered for {} s. Start it, or let this host reach {}. {}",
        peer.name(),
        SILENT_SECONDS,
        peer.url(),
        !Majority.isHeardBy(streams)
            ? "This node cannot record until it hears most of its cluster"
            : "Recording goes on; do not stop another node meanwhile");
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
