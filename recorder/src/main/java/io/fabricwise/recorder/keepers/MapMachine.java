package io.fabricwise.recorder.keepers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.store.journal.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state: the newest map. Each entry is a whole map, one version above the map that
 * it was made from, so keeping only the first of each version is a compare-and-swap.
 */
final class MapMachine extends BaseStateMachine {
  static final Message AGREED = Message.valueOf("agreed");

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Consumer<ClusterMap> onAgreed;
  private volatile @Nullable ClusterMap map;
  private volatile @Nullable Path logFolder;
  private volatile boolean dismissed;
  private volatile boolean logFailed;

  MapMachine(Consumer<ClusterMap> onAgreed) {
    this.onAgreed = onAgreed;
  }

  /** Null until the first change. */
  @Nullable ClusterMap map() {
    return map;
  }

  /** Whether Ratis stopped because this node is no longer in the group. */
  boolean isDismissed() {
    return dismissed;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage disk)
      throws IOException {
    super.initialize(server, group, disk);
    storage.init(disk);
    logFolder = disk.getStorageDir().getCurrentDir().toPath();
    // The group's folder, the keeper's, that of all keepers, and the data folder.
    for (String above : List.of("..", "../..", "../../..", "../../../..")) {
      Disk.LOCAL.syncDirectory(logFolder.resolve(above));
    }
    reinitialize();
    // Ratis takes a snapshot that it cannot read for none. It would be elected, and never lead.
    List<LogSegmentPath> log = LogSegmentPath.getLogSegmentPaths(disk);
    if (!log.isEmpty() && firstIndexOf(log.getFirst()) > getLastAppliedTermIndex().getIndex() + 1) {
      throw new IOException("the snapshot that the log follows is missing or damaged");
    }
  }

  /** Ratis syncs the files of its log and its vote, but not their names. */
  void syncLogFolder() throws IOException {
    Disk.LOCAL.syncDirectory(requireNonNull(logFolder));
  }

  /** Its name is log_FIRST-LAST, or log_inprogress_FIRST. */
  private static long firstIndexOf(LogSegmentPath segment) {
    return Long.parseLong(segment.getPath().toFile().getName().replaceAll("^\\D+|-.*", ""));
  }

  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      // Ratis keeps a digest, but compares it only with a snapshot that comes from the leader.
      File file = snapshot.getFile().getPath().toFile();
      MD5FileUtil.verifySavedMD5(file, MD5FileUtil.computeMd5ForFile(file));
      keep(Files.readAllBytes(file.toPath()));
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    try {
      // A leader counts its own log.
      syncLogFolder();
    } catch (IOException e) {
      logFailed = true;
    }
    LogEntryProto entry = transaction.getLogEntry();
    boolean kept = keep(entry.getStateMachineLogEntry().getLogData().toByteArray());
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(kept ? AGREED : Message.EMPTY);
  }

  private boolean keep(byte[] json) {
    ClusterMap offered = Json.read(json, ClusterMap.class);
    ClusterMap held = map;
    if (held != null && offered.version() <= held.version()) {
      return false;
    }
    map = offered;
    onAgreed.accept(offered);
    return true;
  }

  @Override
  public long takeSnapshot() throws IOException {
    ClusterMap held = map;
    if (held == null) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    syncLogFolder();
    TermIndex last = getLastAppliedTermIndex();
    var file = storage.getSnapshotFile(last.getTerm(), last.getIndex()).toPath();
    // The digest comes first, since a snapshot without one counts as damaged.
    String json = Json.write(held);
    MD5Hash digest = MD5Hash.newInstance(MD5FileUtil.newMD5().digest(json.getBytes(UTF_8)));
    MD5FileUtil.saveMD5File(file.toFile(), digest);
    PrivateFiles.replace(file, json);
    FileInfo saved = new FileInfo(file, digest);
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(saved, last));
    return last.getIndex();
  }

  /** Ratis never writes to that log again, and leaves its server running. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    logFailed = true;
  }

  boolean hasLogFailed() {
    return logFailed;
  }

  @Override
  public void notifyServerShutdown(RoleInfoProto role, boolean everyGroup) {
    dismissed |= !everyGroup;
  }
}
