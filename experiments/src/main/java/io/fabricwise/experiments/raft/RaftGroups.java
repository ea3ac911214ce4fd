package io.fabricwise.experiments.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.groupingBy;

import io.fabricwise.client.local.ChildJvm;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.experiments.load.Frames;
import io.fabricwise.experiments.load.Server;
import io.fabricwise.experiments.load.Store;
import io.fabricwise.experiments.load.Tallgrass;
import io.fabricwise.model.Placement;
import io.fabricwise.model.StateRecord;
import io.fabricwise.simulator.run.fault.Recorders;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.retry.RetryPolicies;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** Five Ratis servers, and a group of three for each shard. A shard's frame is one log entry. */
final class RaftGroups implements Store {
  private static final int NODES = 5;

  private final List<Server> servers = new ArrayList<>();
  private final List<RaftClient> shards = new ArrayList<>();
  private final ExecutorService senders = Executors.newCachedThreadPool();
  private final Frames frames = new Frames();

  RaftGroups(Path folder, int groups) throws IOException, InterruptedException {
    List<RaftPeer> peers = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      String name = "node-" + i;
      int port = Server.freePort();
      List<String> arguments = new ArrayList<>(Recorders.options(Tallgrass.full()));
      arguments.addAll(List.of(RaftNode.class.getName(), name, "" + port, folder + "/" + name));
      servers.add(Server.start(ChildJvm.command(arguments), port, folder.resolve(name + ".log")));
      peers.add(
          RaftPeer.newBuilder().setId(name).setAddress(LocalCluster.HOST + ":" + port).build());
    }
    for (int i = 0; i < groups; i++) {
      shards.add(form(peers, i));
    }
  }

  /** Priorities spread the leaders over the nodes. */
  private static RaftClient form(List<RaftPeer> peers, int shard) throws IOException {
    List<RaftPeer> members =
        IntStream.range(0, Placement.COPIES)
            .mapToObj(
                i ->
                    RaftPeer.newBuilder(peers.get((shard + i) % NODES))
                        .setPriority(i == 0 ? 1 : 0)
                        .build())
            .toList();
    RaftGroup group = RaftGroup.valueOf(RaftGroupId.randomId(), members);
    RaftClient client =
        RaftClient.newBuilder()
            .setProperties(new RaftProperties())
            .setRaftGroup(group)
            .setRetryPolicy(RetryPolicies.retryForeverWithSleep(RaftNode.millis(10)))
            .build();
    for (RaftPeer member : members) {
      checkState(client.getGroupManagementApi(member.getId()).add(group).isSuccess());
    }
    return client;
  }

  @Override
  public Duration batchEvery() {
    return Frames.EVERY;
  }

  @Override
  public void write(List<StateRecord> records) throws InterruptedException, ExecutionException {
    List<Future<RaftClientReply>> replies = new ArrayList<>();
    frames.batches(records).stream()
        .collect(groupingBy(batch -> Math.floorMod(batch.getDevice().hashCode(), shards.size())))
        .forEach((shard, batches) -> replies.add(senders.submit(() -> send(shard, batches))));
    for (Future<RaftClientReply> reply : replies) {
      checkState(reply.get().isSuccess(), "not committed: %s", reply.get());
    }
  }

  private RaftClientReply send(int shard, List<Batch> batches) throws IOException {
    byte[] frame = Frame.newBuilder().addAllBatches(batches).build().toByteArray();
    return shards.get(shard).io().send(Message.valueOf(UnsafeByteOperations.unsafeWrap(frame)));
  }

  @Override
  public void settle() {}

  @Override
  public void loseANode() {
    servers.getFirst().kill();
  }

  @Override
  public List<ProcessHandle> servers() {
    return servers.stream().map(server -> server.process().toHandle()).toList();
  }

  @Override
  public void close() throws IOException {
    servers.forEach(Server::kill);
    senders.shutdownNow();
    for (RaftClient shard : shards) {
      shard.close();
    }
  }
}
