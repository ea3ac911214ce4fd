package io.fabricwise.agent;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.StreamKind;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.IngestGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Reaches a cluster over gRPC. Each connection has a socket of its own, so that state never queues
 * behind a packet block, and so that closing one really does abandon a socket that has gone dead.
 */
public final class GrpcTransport implements Transport {
  private static final Metadata.Key<String> REVOKED_COUNT =
      Metadata.Key.of(ClusterApi.REVOKED_HEADER, Metadata.ASCII_STRING_MARSHALLER);

  /** For each node, the last folder that had it: a lane may connect just as it is removed. */
  private final Map<String, ClusterFolder> folders = new ConcurrentHashMap<>();

  private final Set<String> revoked = ConcurrentHashMap.newKeySet();
  private final KnownRevocations revocations;
  private ClusterFolder cluster;

  public GrpcTransport(ClusterFolder cluster) {
    Channels.prepare();
    this.cluster = cluster;
    revocations = KnownRevocations.in(cluster.path());
    revoked.addAll(revocations.serials());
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
    ManagedChannel channel = Channels.open(folderOf(node), node);
    Metadata headers = new Metadata();
    headers.put(REVOKED_COUNT, revokedCount());
    StreamObserver<Frame> frames;
    try {
      ClientCall<Frame, FrameReply> call =
          ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers))
              .newCall(IngestGrpc.getAppendMethod(), CallOptions.DEFAULT);
      frames = ClientCalls.asyncBidiStreamingCall(call, new Replies(call, listener));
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

  ClusterFolder folderOf(String node) {
    return requireNonNull(folders.get(node));
  }

  String revokedCount() {
    return Integer.toString(revoked.size());
  }

  /** Passes on a reply from the node whose certificate has this serial, unless that is revoked. */
  void deliver(FrameReply reply, String serial, Listener listener) {
    // A revoked node could otherwise have the agent shun all the others.
    if (!revoked.contains(serial) && revoked.addAll(reply.getRevokedList())) {
      revocations.addInBackground(reply.getRevokedList());
    }
    // The handshake refuses only what was revoked before it.
    if (revoked.contains(serial)) {
      listener.onClosed();
    } else {
      listener.onReply(reply);
    }
  }

  private final class Replies implements StreamObserver<FrameReply> {
    private final ClientCall<Frame, FrameReply> call;
    private final Listener listener;
    private final Supplier<String> serial = Suppliers.memoize(this::serialOfNode);

    Replies(ClientCall<Frame, FrameReply> call, Listener listener) {
      this.call = call;
      this.listener = listener;
    }

    @Override
    public void onNext(FrameReply reply) {
      deliver(reply, serial.get(), listener);
    }

    private String serialOfNode() {
      SSLSession session =
          requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
      try {
        return Credential.serial((X509Certificate) session.getPeerCertificates()[0]);
      } catch (SSLPeerUnverifiedException e) {
        throw new UncheckedIOException(e);
      }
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
