package io.fabricwise.experiments.raft;

import io.fabricwise.client.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.TimeDuration;

/**
 * A Ratis server with a synced log and nothing behind it: no checks, blocks, index or TLS. Its cost
 * is the least that a recorder built on it could have.
 */
public final class RaftNode {
  private RaftNode() {}

  private static final class Discard extends BaseStateMachine {
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
      var entry = transaction.getLogEntry();
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      return CompletableFuture.completedFuture(Message.EMPTY);
    }
  }

  /** Takes its name, port and folder. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    var settings = new RaftProperties();
    GrpcConfigKeys.Server.setHost(settings, LocalCluster.HOST);
    GrpcConfigKeys.Server.setPort(settings, Integer.parseInt(arguments[1]));
    RaftServerConfigKeys.setStorageDir(settings, List.of(new File(arguments[2])));
    // Ratis's defaults, and about the shortest that a collection pause does not trip.
    RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(150));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(300));
    RaftServer.newBuilder()
        .setServerId(RaftPeerId.valueOf(arguments[0]))
        .setProperties(settings)
        .setStateMachineRegistry(_ -> new Discard())
        .build()
        .start();
    Thread.currentThread().join();
  }

  static TimeDuration millis(long count) {
    return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
  }
}
