package io.fabricwise.adapters.frr;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.adapters.Drain;
import io.fabricwise.adapters.fpm.KernelTable;
import io.fabricwise.model.Times;
import java.io.DataInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a router's script. A listing may wait in the network or for the adapter, so the
 * script puts the router's uptime before and after it. Its age is by how much longer those took to
 * come than the quickest.
 */
final class ListingFeed {
  private static final Duration IDLE = Duration.ofMillis(50);
  private static final Pattern UPTIME = Pattern.compile("\\d{1,10}\\.\\d{1,6}");
  private static final int MAX_UPTIME_BYTES = 20;

  /** Two clocks drift apart by less than one part in this many. */
  private static final int DRIFT = 100;

  /** Earlier scripts send no uptimes, and their listings are dated by their arrival. */
  private static final long LONGEST_UNTIMED_WAIT_MICROS = Times.SECOND;

  /**
   * @param ageMicros how long ago it was finished
   * @param tookMicros how long before that it was begun
   */
  record Listing(KernelTable table, long ageMicros, long tookMicros) {}

  private final Drain socket;
  private final DataInputStream in;
  private final LongSupplier steadyMicros;

  /** When nothing was last seen to wait. */
  private long idleAt;

  /** The least that this clock has been ahead of an uptime. */
  private long offset = Long.MAX_VALUE / 2;

  private boolean live;

  ListingFeed(Drain socket, LongSupplier steadyMicros) {
    this.socket = socket;
    this.steadyMicros = steadyMicros;
    in = new DataInputStream(socket);
    idleAt = steadyMicros.getAsLong();
  }

  static boolean begins(int firstByte) {
    return firstByte == KernelTable.FIRST_BYTE || Character.isDigit(firstByte);
  }

  /** Waits for the next. Null at the end of the connection. */
  @Nullable Listing next() throws IOException {
    while (awaitFirstByte() >= 0) {
      Listing listing = Character.isDigit(socket.peek()) ? readTimed() : readUntimed();
      // Of a backlog at the start none came quickly, so nothing tells how old they are.
      live = live || socket.isCaughtUp();
      if (live) {
        return listing;
      }
    }
    return null;
  }

  private int awaitFirstByte() throws IOException {
    for (long now = steadyMicros.getAsLong(); socket.isCaughtUp(); now = steadyMicros.getAsLong()) {
      offset += (now - idleAt) / DRIFT;
      idleAt = now;
      socket.await(IDLE);
    }
    return socket.peek();
  }

  private Listing readTimed() throws IOException {
    long began = readUptime();
    KernelTable table = KernelTable.read(in);
    long ended = readUptime();
    require(ended >= began, "its uptime went backwards");
    long age = steadyMicros.getAsLong() - ended - offset;
    checkWait(age, KernelTables.LONGEST_WAIT_MICROS);
    return new Listing(table, age, ended - began);
  }

  private Listing readUntimed() throws IOException {
    checkWait(steadyMicros.getAsLong() - idleAt, LONGEST_UNTIMED_WAIT_MICROS);
    KernelTable table = KernelTable.read(in);
    long took = steadyMicros.getAsLong() - idleAt;
    checkWait(took, KernelTables.LONGEST_PAUSE_MICROS);
    return new Listing(table, 0, took);
  }

  private static void checkWait(long micros, long longest) throws IOException {
    if (micros > longest) {
      throw new IOException("its kernel's routes came too late, which leaves a gap");
    }
  }

  private long readUptime() throws IOException {
    StringBuilder text = new StringBuilder();
    for (int next = in.readUnsignedByte();
        next != '\n' && text.length() < MAX_UPTIME_BYTES;
        next = in.readUnsignedByte()) {
      text.append((char) next);
    }
    require(UPTIME.matcher(text).matches(), "this is not the output of the script in docs/frr.md");
    long uptime = new BigDecimal(text.toString()).movePointRight(6).longValue();
    offset = Math.min(offset, steadyMicros.getAsLong() - uptime);
    return uptime;
  }
}
