package io.fabricwise.agent;

import static java.util.Objects.requireNonNull;

import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.StreamKind;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.IngestGrpc;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reaches a cluster over gRPC. Each connection has a socket of its own, so that state never queues
 * behind a packet block, and so that closing one really does abandon a socket that has gone dead.
 */
public final class GrpcTransport implements Transport {
  /** For each node, the last folder that had it: a lane may connect just as it is removed. */
  private final Map<String, ClusterFolder> folders = new ConcurrentHashMap<>();

  private ClusterFolder cluster;

  public GrpcTransport(ClusterFolder cluster) {
    this.cluster = cluster;
    cluster.names().forEach(node -> folders.put(node, cluster));
  }

  @Override
  public synchronized String clusterId() {
    return cluster.id();
  }

  @Override
  public synchronized List<String> members() {
    return cluster.names();
  }

  @Override
  public synchronized void follow(ClusterMap map) {
    ClusterFolder before = cluster;
    cluster = before.with(map);
    cluster.names().forEach(node -> folders.put(node, cluster));
    // Any map will do to start from, as long as one of its nodes is left.
    if (!before.nodes().equals(cluster.nodes())) {
      new Thread(() -> before.remember(map), "agent-map").start();
    }
  }

  @Override
  public Connection connect(String node, StreamKind kind, Listener listener) {
    ManagedChannel channel = Channels.open(requireNonNull(folders.get(node)), node);
    StreamObserver<Frame> frames;
    try {
      frames = IngestGrpc.newStub(channel).append(new Replies(listener));
    } catch (RuntimeException | Error e) {
      channel.shutdownNow();
      throw e;
    }
    return new Connection() {
      @Override
      public void send(Frame frame) {
        frames.onNext(frame);
      }

      @Override
      public void close() {
        channel.shutdownNow();
      }
    };
  }

  private record Replies(Listener listener) implements StreamObserver<FrameReply> {
    @Override
    public void onNext(FrameReply reply) {
      listener.onReply(reply);
    }

    @Override
    public void onError(Throwable cause) {
      Log.debug("A connection to a recorder ended", cause);
      listener.onClosed();
    }

    @Override
    public void onCompleted() {
      listener.onClosed();
    }
  }
}
