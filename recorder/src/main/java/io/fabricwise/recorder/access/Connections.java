package io.fabricwise.recorder.access;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fabricwise.recorder.store.blockstore.OpenFiles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds a node's connections. A program that leaks them would otherwise take the files and the
 * heap that the store needs, on every node at once.
 */
final class Connections {

  private static final long HEAP_BYTES_FOR_EACH = 64 << 10;

  /** An incident brings a burst of questions, which should not begin with handshakes. */
  private static final Duration IDLE_FOR = Duration.ofMinutes(5);

  /** Far more than an agent, a peer or a browser has under way on one connection. */
  private static final int MAX_REQUESTS_FOR_EACH = 1_024;

  /**
   * Any key can be asked about: it may fill a record, and each byte may take three in an address.
   */
  private static final int MAX_ADDRESS_BYTES = 1 << 20;

  private static final AttributeKey<AtomicInteger> UNDER_WAY =
      AttributeKey.valueOf(Connections.class, "underWay");

  private final Strangers strangers;
  private final int most;
  private final Duration pingEvery;
  private final Multiset<String> bySerial = HashMultiset.create();

  /** {@code pingEvery} must be under the idle timeout, or Armeria sends no pings. */
  Connections(int most, Duration pingEvery) {
    this.most = most;
    this.strangers = new Strangers(Math.ceilDiv(most, 4));
    this.pingEvery = pingEvery;
  }

  static Connections forThisProcess() {
    long byFiles = OpenFiles.forConnections();
    long byHeap = Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_EACH;
    return new Connections((int) Math.min(byFiles, byHeap), Duration.ofSeconds(10));
  }

  void limit(ServerBuilder server) {
    // A connection with a call open is never idle, and a machine that lost power never closes it.
    server
        .maxNumConnections(most)
        .idleTimeout(IDLE_FOR)
        .pingInterval(pingEvery)
        .http1MaxInitialLineLength(MAX_ADDRESS_BYTES)
        .http2MaxHeaderListSize(MAX_ADDRESS_BYTES)
        .http2MaxStreamsPerConnection(MAX_REQUESTS_FOR_EACH)
        .childChannelPipelineCustomizer(
            pipeline -> {
              pipeline.channel().attr(UNDER_WAY).set(new AtomicInteger());
              strangers.onAccept(pipeline.channel());
            });
  }

  /**
   * Counts a request until its reply has left. False if that closed its connection: HTTP/1.1 has no
   * way to hold back a caller that asks on and reads nothing.
   */
  boolean onRequest(ServiceRequestContext context) {
    Channel connection = of(context);
    AtomicInteger underWay = connection.attr(UNDER_WAY).get();
    // A stream that its caller has ended may still be counted here for a moment.
    if (underWay.incrementAndGet() > 2 * MAX_REQUESTS_FOR_EACH) {
      close(connection);
    }
    strangers.onRequest(connection);
    var _ =
        context
            .log()
            .whenComplete()
            .thenRun(
                () -> {
                  underWay.decrementAndGet();
                  strangers.onReplySent(connection);
                });
    return connection.isActive();
  }

  /** For a request that is served without a credential. */
  void onAnonymous(ServiceRequestContext context) {
    if (strangers.isHalfSpent(of(context))) {
      var _ = context.initiateConnectionShutdown();
    }
  }

  static Channel of(ServiceRequestContext context) {
    return requireNonNull(context.log().partial().channel());
  }

  /** At once: a graceful close would wait for calls that never end. */
  static void close(Channel connection) {
    ChannelHandlerContext first = connection.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }

  /** A whole fabric's agents may share one credential. */
  int mostForOneCredential() {
    return most / 2;
  }

  /** Counts a connection until it closes, unless its credential has too many. */
  synchronized boolean admit(String serial, Channel connection) {
    if (bySerial.count(serial) >= mostForOneCredential()) {
      return false;
    }
    bySerial.add(serial);
    strangers.forget(connection);
    var _ = connection.closeFuture().addListener(_ -> release(serial));
    return true;
  }

  private synchronized void release(String serial) {
    bySerial.remove(serial);
  }
}
