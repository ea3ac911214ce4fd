package io.fabricwise.recorder.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.store.CheckedFile;
import io.fabricwise.recorder.store.FirstStart;
import io.fabricwise.recorder.store.ResentFeeds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps them in a file, on every node that is up. There is at most one for each incarnation. */
final class SharedResentFeeds implements ResentFeeds {
  private static final Logger LOG = LoggerFactory.getLogger(SharedResentFeeds.class);

  private final Set<StreamId> known = ConcurrentHashMap.newKeySet();
  private final Nodes nodes;
  private final CheckedFile file;
  private final FirstStart firstStart;

  SharedResentFeeds(Nodes nodes, Path data, FirstStart firstStart) {
    this.firstStart = firstStart;
    this.nodes = nodes;
    file = new CheckedFile(data.resolve("resent.json"), 1);
    try {
      file.read()
          .ifPresent(
              json -> known.addAll(List.of(Json.read(json.getBytes(UTF_8), StreamId[].class))));
    } catch (IOException | BadInputException unread) {
      LOG.warn("Cannot read {}, so a feed may have to be sent once more", file.path(), unread);
    }
  }

  /** Says whether any is new. */
  private synchronized boolean learn(Set<StreamId> streams) {
    if (!known.addAll(streams)) {
      return false;
    }
    try {
      file.write(Json.write(known.stream().sorted().toList()));
    } catch (IOException unsaved) {
      LOG.warn("Cannot write {}, so a feed may have to be sent once more", file.path(), unsaved);
    }
    return true;
  }

  @Override
  public void addAll(Set<StreamId> streams) {
    if (learn(streams)) {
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

  @Override
  public long firstStart() {
    return firstStart.time();
  }

  Call.Resent hear(Call.Resent call) {
    var _ = learn(call.streams());
    return new Call.Resent(Set.copyOf(known));
  }

  private void exchange(Set<StreamId> news) {
    for (String node : nodes.others().stream().filter(nodes::isUp).toList()) {
      try {
        var _ = learn(nodes.ask(node, new Call.Resent(news)).streams());
      } catch (IOException failure) {
        LOG.debug("Cannot compare resent feeds with {}", node, failure);
      } catch (InterruptedException stopping) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the node is stopping");
      }
    }
  }
}
