package io.fabricwise.recorder.rehearsal;

import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.RehearsedFault;
import io.fabricwise.recorder.store.StoreOptions;
import io.netty.handler.ssl.SniHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the faults that a folder lists. */
public final class Rehearsal implements AutoCloseable {
  static final Duration POLL = Duration.ofMillis(10);
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  private final String clusterId;
  private final String node;
  private final Thread watcher;
  private volatile List<RehearsedFault> faults;

  /** Call it before the store is opened: it completes a power cut that ended the last process. */
  public static Optional<Rehearsal> fromProperties(
      ClusterFolder cluster, String node, Consumer<Throwable> onFailure) throws IOException {
    String folder = System.getProperty(RehearsedFault.PROPERTY);
    return folder == null
        ? Optional.empty()
        : Optional.of(new Rehearsal(Path.of(folder), cluster, node, onFailure));
  }

  private Rehearsal(Path folder, ClusterFolder cluster, String node, Consumer<Throwable> onFailure)
      throws IOException {
    this.clusterId = cluster.id();
    this.node = node;
    LOG.warn("This node rehearses the faults in {}", folder);
    faults = RehearsedFault.inForce(folder);
    for (RehearsedFault fault : faults) {
      if (fault.is(node, RehearsedFault.Kind.POWER_LOSS)) {
        long dropped = RehearsalDisk.dropUnsynced(cluster.dataDir(node));
        LOG.warn("The power cut took {} unsynced bytes", dropped);
        fault.end(folder);
      }
    }
    watcher = Thread.ofPlatform().daemon().name("rehearsal").start(() -> watch(folder, onFailure));
  }

  private void watch(Path folder, Consumer<Throwable> onFailure) {
    try {
      while (true) {
        Thread.sleep(POLL);
        faults = RehearsedFault.inForce(folder);
      }
    } catch (IOException failure) {
      onFailure.accept(failure);
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  public StoreOptions applyTo(StoreOptions options) {
    return options.withDisk(new RehearsalDisk(options.disk(), node, () -> faults));
  }

  /** Every connection ends at some node's port, so the ports alone can make any partition. */
  public void applyTo(ServerBuilder server) {
    server.childChannelPipelineCustomizer(
        pipeline ->
            pipeline.addAfter(
                pipeline.context(SniHandler.class).name(),
                "rehearsal",
                new RehearsalLink(clusterId, node, () -> faults)));
  }

  @Override
  public void close() {
    watcher.interrupt();
  }
}
