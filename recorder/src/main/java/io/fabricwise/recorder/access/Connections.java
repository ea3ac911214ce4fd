package io.fabricwise.recorder.access;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.recorder.store.shelf.OpenFiles;
import io.netty.channel.Channel;
import java.time.Duration;

/**
 * Bounds a node's connections. A program that leaks them would otherwise take the files and the
 * heap that the store needs, on every node at once.
 */
final class Connections {

  private static final long HEAP_BYTES_FOR_EACH = 64 << 10;

  /** An incident brings a burst of questions, which should not begin with handshakes. */
  private static final Duration IDLE_FOR = Duration.ofMinutes(5);

  private final int most;
  private final Duration pingEvery;
  private final Multiset<String> bySerial = HashMultiset.create();

  /** {@code pingEvery} must be under the idle timeout, or Armeria sends no pings. */
  Connections(int most, Duration pingEvery) {
    this.most = most;
    this.pingEvery = pingEvery;
  }

  static Connections forThisProcess() {
    long byFiles = OpenFiles.forConnections();
    long byHeap = Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_EACH;
    return new Connections((int) Math.min(byFiles, byHeap), Duration.ofSeconds(10));
  }

  void limit(ServerBuilder server) {
    // A connection with a call open is never idle, and a machine that lost power never closes it.
    server.maxNumConnections(most).idleTimeout(IDLE_FOR).pingInterval(pingEvery);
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
    var _ = connection.closeFuture().addListener(_ -> release(serial));
    return true;
  }

  private synchronized void release(String serial) {
    bySerial.remove(serial);
  }
}
