package io.fabricwise.recorder.access;

import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which nodes are enough to make a revocation, or to rule one out. For 1c5b57d that is most nodes,
 * which a {@link Placement#isQuorum quorum} need not meet. So it takes both, until every node has
 * been seen to count by shards. A file remembers that. Safe on any thread.
 */
final class Quorums {
  private static final Logger LOG = LoggerFactory.getLogger(Quorums.class);

  private final Path file;
  private final Set<String> seen = ConcurrentHashMap.newKeySet();
  private volatile boolean allCountShards;

  Quorums(Path file) {
    this.file = file;
    allCountShards = Files.exists(file);
  }

  boolean isQuorum(Placement placement, Set<String> nodes) {
    return placement.isQuorum(nodes::contains)
        && (allCountShards || placement.isMost(nodes::contains));
  }

  /** Whether one of these has every revocation that any node has called done. */
  boolean knowAll(Placement placement, Set<String> nodes) {
    Predicate<String> rest = node -> !nodes.contains(node);
    return !placement.isQuorum(rest) && (allCountShards || !placement.isMost(rest));
  }

  List<String> unseenAmong(List<String> peers) {
    return allCountShards
        ? List.of()
        : peers.stream().filter(each -> !seen.contains(each)).toList();
  }

  /** This one of the peers counts by shards, and its revocations have been merged. */
  synchronized void see(String peer, List<String> peers) {
    seen.add(peer);
    if (!allCountShards && seen.containsAll(peers)) {
      allCountShards = true;
      try {
        PrivateFiles.replace(file, "");
      } catch (IOException e) {
        LOG.debug("The next start will ask the peers again", e);
      }
    }
  }
}
