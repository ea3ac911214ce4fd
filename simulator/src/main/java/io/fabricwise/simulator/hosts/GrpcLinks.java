package io.fabricwise.simulator.hosts;

import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Authority;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.client.access.Tls;
import io.fabricwise.model.BadInputException;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Calls between shares, over gRPC. Both ends show a credential that may write every device. */
final class GrpcLinks implements Hosts.Links {
  private static final String SERVICE = "fabricwise.simulator.Share";
  private static final MethodDescriptor<BytesValue, BytesValue> CALL =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()),
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName(SERVICE + "/Call")
          .build();

  /** A machine that is gone closes no connection, so silence for twice this long ends its calls. */
  private static final long KEEP_ALIVE_SECONDS = 60;

  private static final long REPLY_SECONDS = 10;

  private final ClusterFolder cluster;
  private final Tls tls;
  private final List<HostAndPort> addresses;
  private final ExecutorService handlers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("sim-call-", 0).factory());
  private final Server server;
  private final Map<Integer, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final Set<X509Certificate> admitted = ConcurrentHashMap.newKeySet();
  private final ClusterApi recorders;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("sim-revoked").factory());
  private final CompletableFuture<Void> asked = new CompletableFuture<>();
  private final KnownRevocations revoked;

  GrpcLinks(
      ClusterFolder cluster, List<HostAndPort> addresses, int here, UnaryOperator<byte[]> answer)
      throws IOException {
    require(
        isShare(Credential.readCertificate(cluster.credential()), cluster),
        "a share needs an admin's credential, or a device's with --devices '*', and %s is neither",
        cluster.credential());
    this.cluster = cluster;
    this.tls = cluster.tls(Grant::mayWriteAll);
    this.addresses = addresses;
    recorders = ClusterApi.to(cluster);
    revoked = KnownRevocations.in(cluster.path());
    HostAndPort own = addresses.get(here);
    var credentials =
        TlsServerCredentials.newBuilder()
            .keyManager(tls.identity())
            .trustManager(tls.trust())
            .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
            .build();
    try {
      server =
          NettyServerBuilder.forAddress(
                  new InetSocketAddress(own.getHost(), own.getPort()), credentials)
              .executor(handlers)
              .maxInboundMessageSize(Channels.MAX_MESSAGE_BYTES)
              .permitKeepAliveTime(KEEP_ALIVE_SECONDS / 2, TimeUnit.SECONDS)
              .addService(
                  ServerServiceDefinition.builder(SERVICE)
                      .addMethod(
                          CALL,
                          ServerCalls.asyncUnaryCall(
                              (request, reply) -> serve(answer, request, reply)))
                      .build())
              .intercept(new Admission())
              .build()
              .start();
    } catch (IOException e) {
      throw new IOException(
          "share " + here + " cannot listen on " + own + ": " + Throwables.getRootCause(e), e);
    }
    var _ = timer.scheduleWithFixedDelay(this::askForRevoked, 0, 1, TimeUnit.SECONDS);
  }

  private static boolean isShare(X509Certificate certificate, ClusterFolder cluster) {
    return Grant.of(certificate, cluster.id()).filter(Grant::mayWriteAll).isPresent();
  }

  /**
   * Any reply makes the folder learn the revocations. With none, it goes by those that it knows.
   */
  private void askForRevoked() {
    recorders
        .get("revocations", Map.of())
        .handle((_, _) -> true)
        .completeOnTimeout(false, REPLY_SECONDS, TimeUnit.SECONDS)
        .join();
    // This reads what other processes have learned, too.
    var _ = revoked.serials();
    asked.complete(null);
  }

  @Override
  public void onAgentsStarted() {
    var _ = asked.thenRun(timer::shutdown);
  }

  private final class Admission implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      if (admits(requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION)))) {
        return next.startCall(call, headers);
      }
      call.close(
          Status.PERMISSION_DENIED.withDescription(
              "this credential has ended, or may not write every device"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }

    private boolean admits(SSLSession session) {
      try {
        asked.join();
        var certificate = (X509Certificate) session.getPeerCertificates()[0];
        if (!admitted.contains(certificate) && isShare(certificate, cluster)) {
          admitted.add(certificate);
        }
        return admitted.contains(certificate)
            && Instant.now().isBefore(certificate.getNotAfter().toInstant())
            && !revoked.contains(Credential.serial(certificate));
      } catch (SSLPeerUnverifiedException e) {
        return false;
      }
    }
  }

  private static void serve(
      UnaryOperator<byte[]> answer, BytesValue request, StreamObserver<BytesValue> reply) {
    try {
      reply.onNext(wrap(answer.apply(request.getValue().toByteArray())));
      reply.onCompleted();
    } catch (RuntimeException | Error e) {
      boolean expected = e instanceof BadInputException || e instanceof UncheckedIOException;
      reply.onError(
          Status.ABORTED
              .withDescription(
                  expected
                      ? e.getMessage()
                      : Throwables.getStackTraceAsString(e)
                          .lines()
                          .limit(4)
                          .collect(Collectors.joining(" ")))
              .asException());
    }
  }

  private static BytesValue wrap(byte[] bytes) {
    return BytesValue.of(UnsafeByteOperations.unsafeWrap(bytes));
  }

  @Override
  public CompletableFuture<byte[]> send(int share, byte[] request) {
    ManagedChannel channel = channels.computeIfAbsent(share, this::open);
    var reply = new CompletableFuture<byte[]>();
    ClientCalls.asyncUnaryCall(
        channel.newCall(CALL, CallOptions.DEFAULT),
        wrap(request),
        new StreamObserver<>() {
          @Override
          public void onNext(BytesValue value) {
            reply.complete(value.getValue().toByteArray());
          }

          @Override
          public void onError(Throwable error) {
            channel.resetConnectBackoff();
            Status status = Status.fromThrowable(error);
            String why =
                "share %s (%s): %s"
                    .formatted(
                        share,
                        addresses.get(share),
                        status.getCause() == null
                            ? status.getDescription()
                            : Throwables.getRootCause(error).getMessage());
            reply.completeExceptionally(new UncheckedIOException(why, new IOException(why, error)));
          }

          @Override
          public void onCompleted() {}
        });
    return reply;
  }

  private ManagedChannel open(int share) {
    HostAndPort address = addresses.get(share);
    return Channels.to(address.getHost(), address.getPort(), tls)
        .overrideAuthority(Authority.SIMULATOR_HOST)
        .keepAliveTime(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
        .keepAliveTimeout(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
        .build();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    channels.values().forEach(ManagedChannel::shutdownNow);
    try {
      // Lets the reply to the last call leave.
      server.shutdown().awaitTermination(2, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    server.shutdownNow();
    handlers.shutdownNow();
  }
}
