package io.fabricwise.adapters.openflow;

import io.fabricwise.model.codec.NetworkBytes;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads which tables pass on the packets that they miss. OpenFlow 1.3 dropped that setting, but a
 * switch that also speaks 1.2 keeps it, and tells only there. So this is a second connection.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is allocated here, to its exact size.
final class TableMisses implements Closeable {
  private static final int VERSION = 3;
  private static final int EXPERIMENTER = 4;
  private static final int STATS_REQUEST = 18;
  private static final int STATS_REPLY = 19;
  private static final int TABLE_STATS = 3;
  private static final int MORE = 1;
  private static final int VERSION_BITMAP = 1;
  private static final int NICIRA = 0x2320;
  private static final int SET_CONTROLLER_ID = 20;

  private static final int TABLE_BYTES = 128;
  private static final int CONFIG_AT = 100;
  private static final int MISS_MASK = 3;
  private static final int CONTINUE = 1;

  /** Null if the switch does not speak the version. */
  private final @Nullable Connection connection;

  private final Duration patience;
  private boolean greeted;

  /**
   * @param hello what the switch greeted another connection with
   */
  TableMisses(SocketAddress address, byte[] hello, Duration patience) throws IOException {
    this.patience = patience;
    connection = offersVersion(hello) ? Connection.open(address) : null;
  }

  /** Without a list of versions, it offers all up to its own. */
  private static boolean offersVersion(byte[] hello) {
    ByteBuffer in = ByteBuffer.wrap(hello);
    return hello.length < Messages.HEADER_BYTES + 8
        || in.getShort(Messages.HEADER_BYTES) != VERSION_BITMAP
        || (in.getInt(Messages.HEADER_BYTES + 4) & 1 << VERSION) != 0;
  }

  Set<Integer> continuing() throws IOException {
    Set<Integer> tables = new TreeSet<>();
    if (connection == null) {
      return tables;
    }
    if (!greeted) {
      greeted = true;
      connection.send(message(Messages.HELLO, 0).array());
      // While so old a connection has the id 0, Open vSwitch sends misses to its controllers.
      connection.send(
          message(EXPERIMENTER, 16).putInt(NICIRA).putInt(SET_CONTROLLER_ID).putLong(0xffff).array());
    }
    connection.send(message(STATS_REQUEST, 8).putShort((short) TABLE_STATS).array());
    for (boolean more = true; more; ) {
      ByteBuffer in = reply(connection);
      more = (NetworkBytes.take(in, 8).getShort(2) & MORE) != 0;
      while (in.hasRemaining()) {
        ByteBuffer table = NetworkBytes.take(in, TABLE_BYTES);
        if ((table.getInt(CONFIG_AT) & MISS_MASK) == CONTINUE) {
          tables.add(Byte.toUnsignedInt(table.get(0)));
        }
      }
    }
    return tables;
  }

  private ByteBuffer reply(Connection from) throws IOException {
    while (true) {
      byte[] message = from.receive(patience);
      if (message == null || Messages.type(message) == Messages.ERROR) {
        throw new IOException("the switch does not say how its tables treat a miss");
      } else if (Messages.type(message) == STATS_REPLY) {
        return ByteBuffer.wrap(message).position(Messages.HEADER_BYTES);
      }
    }
  }

  private static ByteBuffer message(int type, int bodyBytes) {
    return Messages.message(type, bodyBytes).put(0, (byte) VERSION);
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
    }
  }
}
