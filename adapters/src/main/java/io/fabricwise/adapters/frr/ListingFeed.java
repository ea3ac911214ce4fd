package io.fabricwise.adapters.frr;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.adapters.Drain;
import io.fabricwise.adapters.fpm.KernelTable;
import io.fabricwise.model.Times;
import java.io.DataInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a router's script. A listing may wait in the network or for the adapter, so the
 * script puts the router's uptime before and after it. Its age is by how much longer those took to
 * come than the quickest.
 *
 * <p>If an IPv6 route goes while the table is listed, Linux may start over and skip as many routes
 * as it has sent, which leaves out untouched ones ({@code fib6_dump_table}). So each uptime comes
 * with the kernel's count of the routes that have gone. If that rose, the same change makes the
 * script list again, and a route that is back then never went. Earlier scripts send no count, and
 * only a listing that follows at once is taken for such a one.
 */
final class ListingFeed {
  private static final Duration IDLE = Duration.ofMillis(50);
  private static final Pattern STAMP =
      Pattern.compile("(\\d{1,10}\\.\\d{1,6})(?: (\\p{XDigit}{0,8}))?");
  private static final int MAX_STAMP_BYTES = 30;

  /** Two clocks drift apart by less than one part in this many. */
  private static final int DRIFT = 100;

  /** A listing that begins later than this after another was not set off during that one. */
  private static final long AT_ONCE_MICROS = 250 * Times.MILLISECOND;

  /** The script pauses for 20 ms between listings, so no more come at once. */
  private static final int MAX_AHEAD = 16;

  /**
   * While routes keep going, every listing may skip some, and often the same. One that so many more
   * lack, or all of this long, has gone. It must be recorded before the wait makes a gap.
   */
  private static final int MOST_SPOILT = 12;

  private static final long SPOILT_PATIENCE_MICROS = 2 * Times.SECOND;

  /** Earlier scripts send no uptimes, and their listings are dated by their arrival. */
  private static final long LONGEST_UNTIMED_WAIT_MICROS = Times.SECOND;

  /**
   * @param ageMicros how long ago it was finished
   * @param tookMicros how long before that it was begun
   */
  record Listing(KernelTable table, long ageMicros, long tookMicros) {}

  /**
   * @param gone the count of IPv6 routes, as text; null from an earlier script
   */
  private record Stamp(long uptime, @Nullable String gone) {}

  private enum Skips {
    NONE,
    POSSIBLE,
    UNTOLD
  }

  /** With the router's uptimes. */
  private record Timed(KernelTable table, long began, long ended, Skips skips) {}

  private final Drain socket;
  private final DataInputStream in;
  private final LongSupplier steadyMicros;

  /** When nothing was last seen to wait. */
  private long idleAt;

  /** The least that this clock has been ahead of an uptime. */
  private long offset = Long.MAX_VALUE / 2;

  private boolean live;

  /** Those that were read to check an earlier one. */
  private final List<Timed> ahead = new ArrayList<>();

  private @Nullable KernelTable previous;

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
    while (!ahead.isEmpty() || awaitFirstByte() >= 0) {
      Listing listing =
          !ahead.isEmpty() || Character.isDigit(socket.peek()) ? nextTimed() : readUntimed();
      if (isLive()) {
        previous = listing.table();
        return listing;
      }
    }
    return null;
  }

  /** Of a backlog at the start none came quickly, so nothing tells how old they are. */
  private boolean isLive() {
    live = live || socket.isCaughtUp();
    return live;
  }

  private int awaitFirstByte() throws IOException {
    for (long now = steadyMicros.getAsLong(); socket.isCaughtUp(); now = steadyMicros.getAsLong()) {
      offset += (now - idleAt) / DRIFT;
      idleAt = now;
      socket.await(IDLE);
    }
    return socket.peek();
  }

  private Listing nextTimed() throws IOException {
    Timed listed = ahead.isEmpty() ? readTimed() : ahead.removeFirst();
    KernelTable table = isLive() ? withSkipped(listed) : listed.table();
    long age = ageOf(listed);
    checkWait(age, KernelTables.LONGEST_WAIT_MICROS);
    return new Listing(table, age, listed.ended() - listed.began());
  }

  /** Nothing says what a connection's first listing should have, so it is always checked. */
  private KernelTable withSkipped(Timed listed) throws IOException {
    KernelTable table = listed.table();
    Skips skips = listed.skips();
    for (int i = 0; skips != Skips.NONE && mayLackSome(table); i++) {
      if (!(skips == Skips.POSSIBLE ? awaitAfterSpoilt(listed, i) : comesAtOnce(listed, i))) {
        break;
      }
      Timed later = ahead.get(i);
      table = table.withSkipped(previous == null ? later.table() : previous, later.table());
      skips = later.skips();
    }
    return table;
  }

  private boolean mayLackSome(KernelTable table) {
    return previous == null ? table.hasIpv6() : table.lacksIpv6Of(previous);
  }

  /** Whether {@link #ahead} has one at this index that is worth comparing. The first is needed. */
  private boolean awaitAfterSpoilt(Timed spoilt, int index) throws IOException {
    long patience = index == 0 ? KernelTables.LONGEST_PAUSE_MICROS : SPOILT_PATIENCE_MICROS;
    boolean came =
        index < MOST_SPOILT && (index < ahead.size() || readAhead(patience - ageOf(spoilt)));
    if (!came && index == 0) {
      throw new IOException("its kernel's routes stopped coming, which leaves a gap");
    }
    return came;
  }

  private boolean comesAtOnce(Timed listed, int index) throws IOException {
    return (index < ahead.size() || readAhead(AT_ONCE_MICROS - ageOf(listed)))
        && ahead.get(index).began() - listed.ended() <= AT_ONCE_MICROS;
  }

  private boolean readAhead(long patienceMicros) throws IOException {
    return ahead.size() < MAX_AHEAD
        && socket.await(Duration.of(patienceMicros, ChronoUnit.MICROS))
        && Character.isDigit(socket.peek())
        && ahead.add(readTimed());
  }

  private long ageOf(Timed listed) {
    return steadyMicros.getAsLong() - listed.ended() - offset;
  }

  private Timed readTimed() throws IOException {
    Stamp began = readStamp();
    KernelTable table = KernelTable.read(in);
    Stamp ended = readStamp();
    require(ended.uptime() >= began.uptime(), "its uptime went backwards");
    Skips skips =
        began.gone() == null
            ? Skips.UNTOLD
            : began.gone().equals(ended.gone()) ? Skips.NONE : Skips.POSSIBLE;
    return new Timed(table, began.uptime(), ended.uptime(), skips);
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

  private Stamp readStamp() throws IOException {
    StringBuilder text = new StringBuilder();
    for (int next = in.readUnsignedByte();
        next != '\n' && text.length() < MAX_STAMP_BYTES;
        next = in.readUnsignedByte()) {
      text.append((char) next);
    }
    Matcher stamp = STAMP.matcher(text);
    require(stamp.matches(), "this is not the output of the script in docs/frr.md");
    long uptime = new BigDecimal(stamp.group(1)).movePointRight(6).longValue();
    offset = Math.min(offset, steadyMicros.getAsLong() - uptime);
    return new Stamp(uptime, stamp.group(2));
  }
}
