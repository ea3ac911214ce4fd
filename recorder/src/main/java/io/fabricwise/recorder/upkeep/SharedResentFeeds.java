package io.fabricwise.recorder.upkeep;

import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.ResentFeeds;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps them in memory, on every node that is up. A backup bounds their number. */
final class SharedResentFeeds implements ResentFeeds {
  private static final Logger LOG = LoggerFactory.getLogger(SharedResentFeeds.class);

  private final Set<StreamId> known = ConcurrentHashMap.newKeySet();
  private final Nodes nodes;

  SharedResentFeeds(Nodes nodes) {
    this.nodes = nodes;
  }

  @Override
  public void addAll(Set<StreamId> streams) {
    if (known.addAll(streams)) {
      exchange(streams);
    }
  }

  @Override
  public boolean contains(StreamId stream) {
    if (!known.contains(stream)) {
      exchange(Set.of());
    }
    return known.contains(stream);
  }

  Call.Resent hear(Call.Resent call) {
    known.addAll(call.streams());
    return new Call.Resent(Set.copyOf(known));
  }

  private void exchange(Set<StreamId> news) {
    for (String node : nodes.others().stream().filter(nodes::isUp).toList()) {
      try {
        known.addAll(nodes.ask(node, new Call.Resent(news)).streams());
      } catch (IOException failure) {
        LOG.debug("Cannot compare resent feeds with {}", node, failure);
      } catch (InterruptedException stopping) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the node is stopping");
      }
    }
  }
}
