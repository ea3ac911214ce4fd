package io.fabricwise.adapters.frr;

import io.fabricwise.adapters.Drain;
import io.fabricwise.model.Times;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** One router's BMP connection: its first table, and then its changes. */
final class Feed {
  /** BMP does not say where its first table ends, so it ends at the first pause. */
  private static final Duration END_OF_TABLE = Duration.ofMillis(300);

  /** A busy router may pause in the middle of a large one. */
  private static final Duration END_OF_LARGE_TABLE = Duration.ofMillis(1_500);

  private static final int LARGE_TABLE_MESSAGES = 2_000;
  private static final long LONGEST_TABLE_MICROS = 60 * Times.SECOND;
  private static final Duration IDLE = Duration.ofMillis(50);

  /** A message has no time to trust. One that may be older than this is not passed off as new. */
  private static final long LATE_MICROS = 2 * Times.SECOND;

  /** Reads one message from {@link #in}, and acts on it. */
  interface Step {
    void run() throws IOException;
  }

  final DataInputStream in;
  private final Drain socket;
  private final LongSupplier micros;

  Feed(Drain socket, LongSupplier micros) {
    this.socket = socket;
    this.micros = micros;
    in = new DataInputStream(socket);
  }

  void readTable(Step next) throws IOException {
    long end = micros.getAsLong() + LONGEST_TABLE_MICROS;
    for (int read = 0;
        micros.getAsLong() < end
            && socket.await(read < LARGE_TABLE_MESSAGES ? END_OF_TABLE : END_OF_LARGE_TABLE);
        read++) {
      next.run();
    }
  }

  /**
   * Runs until the connection fails, or messages have waited too long.
   *
   * @param caughtUp hears of each time at which no message was waiting
   */
  void follow(Step next, LongConsumer caughtUp) throws IOException {
    for (long heard = micros.getAsLong(); ; ) {
      long now = micros.getAsLong();
      if (socket.isCaughtUp()) {
        heard = now;
        caughtUp.accept(now);
      }
      if (socket.await(IDLE)) {
        if (micros.getAsLong() - heard > LATE_MICROS) {
          throw new IOException("changes were heard too late to be dated, which leaves a gap");
        }
        next.run();
      }
    }
  }
}
