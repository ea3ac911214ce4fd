package io.fabricwise.recorder.keepers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.recorder.cluster.Report;
import io.fabricwise.recorder.store.EnvironmentException;
import io.fabricwise.recorder.streams.member.StreamNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's id among the keepers, and its server while it is one.
 *
 * <p>Ratis trusts whatever disk it finds, so no id is used until most nodes have said that they do
 * not remember a later state of this disk. If one does, the node takes a new id, which has no vote
 * until the leader has caught it up and added it.
 *
 * <p>If most keepers have lost their disks, the rest give up their ids too. Once every member says
 * that it has none in use, no old group can wake, and the first member starts a new one.
 */
final class RaftMembership implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMembership.class);
  private static final long RESTART_AFTER_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long GIVE_UP_AFTER_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final StreamNode node;
  private final Path folder;
  private final RaftOverHttp.Post post;

  // Guarded by this.
  private String id = "";
  private List<String> founders = List.of();
  private @Nullable Group group;
  private boolean summoned;
  private boolean renounced;
  private boolean blank;
  private long hopefulAtNanos = System.nanoTime();
  private long notBeforeNanos = System.nanoTime();

  /** The folder has at most one subfolder, named for the id. */
  RaftMembership(StreamNode node, Path folder, RaftOverHttp.Post post) {
    this.node = node;
    this.folder = folder;
    this.post = post;
  }

  synchronized @Nullable Group group() {
    return group;
  }

  /** The server of this id. A node starts one only when it is called upon. */
  synchronized @Nullable Group groupOf(String wanted) {
    if (id.isEmpty() || !id.equals(wanted)) {
      return null;
    }
    summoned = true;
    return group;
  }

  synchronized Report.Keeper report() {
    return new Report.Keeper(
        id, blank && !summoned, group != null && group.follows(), group != null && group.leads());
  }

  synchronized void tend() throws IOException {
    // In this order, because a peer counts as heard only after its word has been taken.
    Set<String> heard = node.heardSinceStart();
    // Any lesser doubt must not keep it out: only the keepers can give up the node that would end
    // it.
    boolean suspect = node.runsOnACopy() && !heard.containsAll(node.placement().holders());
    if (node.hadOldDisk() && !renounced) {
      renounce();
      renounced = true;
    } else if (id.isEmpty() && !suspect && node.placement().isMost(heard::contains)) {
      choose(heard);
    }
    if (group != null && group.hasStopped()) {
      summoned = !group.isDismissed();
      notBeforeNanos = System.nanoTime() + (summoned ? RESTART_AFTER_NANOS : 0);
      stop();
    }
    refoundIfDead();
    if (group == null && summoned && System.nanoTime() - notBeforeNanos >= 0) {
      start();
    }
  }

  private void refoundIfDead() throws IOException {
    ClusterMap map = node.map();
    Map<String, Report> reports = node.reports();
    if (id.isEmpty() || !Roster.isLeaderlessThoughAllAreUp(map, reports)) {
      hopefulAtNanos = System.nanoTime();
    } else if (blank && !summoned) {
      if (map.names().getFirst().equals(node.self())
          && reports.values().stream().allMatch(report -> report.keeper().blank())) {
        LOG.warn(
            "Most of the map's keepers lost their disks; starting anew from map {}", map.version());
        founders = List.of(id);
        summoned = true;
      }
    } else if (System.nanoTime() - hopefulAtNanos > GIVE_UP_AFTER_NANOS
        && (group == null ? !summoned : canNeverElect(group, reports))) {
      renounce();
    }
  }

  private static boolean canNeverElect(Group group, Map<String, Report> reports) {
    List<String> former = group.formerKeepers();
    return Roster.hasLostMost(group.keepers(), reports)
        || (!former.isEmpty() && Roster.hasLostMost(former, reports));
  }

  private void renounce() throws IOException {
    stop();
    deleteOtherThan("");
    renew();
  }

  private void choose(Set<String> heard) throws IOException {
    ClusterMap map = node.map();
    List<String> saved = savedIds();
    boolean founder = map.version() == 1 && Roster.founders(map).contains(node.self());
    if (!saved.isEmpty()) {
      id = saved.getFirst();
      summoned = true;
    } else if (!founder) {
      renew();
    } else if (heard.containsAll(Roster.founders(map))) {
      // Only all of them together can say that this node has never voted.
      id = node.self();
      summoned = true;
    }
    founders = founder && id.equals(node.self()) ? Roster.founders(map) : List.of();
  }

  private void renew() throws IOException {
    id = Roster.newId(node.self());
    blank = savedIds().isEmpty();
    founders = List.of();
    summoned = false;
  }

  private void start() throws IOException {
    blank = false;
    try {
      deleteOtherThan(id);
      node.noteWrite();
      group = new Group(id, founders, folder.resolve(id), post, node::learn);
    } catch (IOException | RuntimeException e) {
      notBeforeNanos = System.nanoTime() + RESTART_AFTER_NANOS;
      if (EnvironmentException.isBehind(e)) {
        // Its log is sound, and a new id would give up its vote and delete it.
        LOG.error("Cannot use {} for now: {}", folder.resolve(id), e.toString());
      } else {
        LOG.error("Cannot use {}; joining the map's keepers anew", folder.resolve(id), e);
        renew();
      }
    }
  }

  private List<String> savedIds() throws IOException {
    try (Stream<Path> children = Files.list(Files.createDirectories(folder))) {
      return children.map(child -> String.valueOf(child.getFileName())).sorted().toList();
    }
  }

  private void deleteOtherThan(String kept) throws IOException {
    for (String saved : savedIds()) {
      if (!saved.equals(kept)) {
        MoreFiles.deleteRecursively(folder.resolve(saved), RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private void stop() {
    Group stopping = group;
    group = null;
    if (stopping != null) {
      stopping.close();
    }
  }

  @Override
  public synchronized void close() {
    id = "";
    stop();
  }
}
