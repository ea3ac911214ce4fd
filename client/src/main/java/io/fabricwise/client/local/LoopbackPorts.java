package io.fabricwise.client.local;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Hands out ports for local nodes. A node that is stopped, or has yet to start, leaves its port
 * looking free, so all of a user's processes take ports in turn, by a number in a file.
 */
final class LoopbackPorts {
  /** The range ends below the one that outgoing connections draw from. */
  private static final int FIRST = 12_000;

  private static final int COUNT = 20_000;

  private static final Duration LOCK_LIMIT = Duration.ofSeconds(2);

  private static final Path TURN =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "fabricwise-ports-" + System.getProperty("user.name"));

  private LoopbackPorts() {}

  static int next() {
    while (true) {
      int port = FIRST + takeTurn();
      if (isFree(port)) {
        return port;
      }
    }
  }

  private static synchronized int takeTurn() {
    int any = ThreadLocalRandom.current().nextInt(COUNT);
    try (FileChannel file = FileChannel.open(TURN, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
      if (!lock(file)) {
        return any;
      }
      ByteBuffer last = ByteBuffer.allocate(Integer.BYTES);
      boolean known = file.read(last, 0) == Integer.BYTES;
      int turn = known ? Math.floorMod(last.getInt(0) + 1, COUNT) : any;
      file.write(last.clear().putInt(0, turn), 0);
      return turn;
    } catch (IOException unusable) {
      // Without the file a clash is still unlikely, and the node that meets one says so.
      return any;
    }
  }

  /** Gives up in the end, since the holder may be a process that was paused. Closing unlocks. */
  private static boolean lock(FileChannel file) throws IOException {
    long deadline = System.nanoTime() + LOCK_LIMIT.toNanos();
    while (file.tryLock() == null) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      LockSupport.parkNanos(1_000_000);
    }
    return true;
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException inUse) {
      return false;
    }
  }
}
