package io.fabricwise.agent;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.DirectLink;
import io.fabricwise.client.LinkThreads;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.StreamKind;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.IngestGrpc;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reaches a cluster over {@link DirectLink}s, and nodes of earlier releases over gRPC. */
public final class DirectTransport implements Transport {
  private final GrpcTransport grpc;

  private final Function<StreamKind, LinkThreads> threads;

  public DirectTransport(ClusterFolder cluster) {
    this(cluster, kind -> kind == StreamKind.STATE ? LinkThreads.PROMPT : LinkThreads.BULK);
  }

  DirectTransport(ClusterFolder cluster, Function<StreamKind, LinkThreads> threads) {
    this.threads = threads;
    grpc = new GrpcTransport(cluster);
  }

  @Override
  public String clusterId() {
    return grpc.clusterId();
  }

  @Override
  public List<String> members() {
    return grpc.members();
  }

  @Override
  public void follow(ClusterMap map) {
    grpc.follow(map);
  }

  @Override
  public Connection connect(String node, StreamKind kind, Listener listener) {
    return new Call(node, kind, listener);
  }

  private final class Call implements Connection, DirectLink.Listener {
    private final String node;
    private final StreamKind kind;
    private final Listener listener;
    private final DirectLink<Frame> link;
    private @Nullable Connection fallback;
    private boolean closed;

    Call(String node, StreamKind kind, Listener listener) {
      this.node = node;
      this.kind = kind;
      this.listener = listener;
      ClusterFolder folder = grpc.folderOf(node);
      synchronized (this) {
        link =
            new DirectLink<>(
                folder.node(node),
                folder.tls(),
                IngestGrpc.getAppendMethod().getFullMethodName(),
                Map.of(ClusterApi.REVOKED_HEADER, grpc.revokedCount()),
                threads.apply(kind),
                this);
      }
    }

    @Override
    public synchronized void send(Frame frame) {
      if (fallback == null) {
        link.send(frame);
      } else {
        fallback.send(frame);
      }
    }

    @Override
    public synchronized void close() {
      closed = true;
      link.close();
      if (fallback != null) {
        fallback.close();
      }
    }

    @Override
    public void onMessage(byte[] message, String serial) throws IOException {
      grpc.deliver(FrameReply.parseFrom(message), serial, listener);
    }

    @Override
    public synchronized void onUnsupported() {
      if (!closed) {
        fallback = new GuardedTransport(grpc, Log::warn).connect(node, kind, listener);
        link.unsent().forEach(fallback::send);
      }
    }

    @Override
    public void onClosed(@Nullable Throwable cause) {
      if (cause != null) {
        Log.debug("A connection to a recorder ended", cause);
      }
      listener.onClosed();
    }
  }
}
