package io.fabricwise.adapters.openflow;

import io.fabricwise.model.codec.NetworkBytes;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Reads the settings that later versions of OpenFlow dropped. A switch that also speaks an old
 * version keeps them, and tells only there. So each takes a connection of its own. So does what a
 * group hashes, which only 1.5 tells.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is allocated here, to its exact size.
final class OldSettings implements Closeable {
  /**
   * @param continuing the tables that pass on the packets that they miss
   * @param unflooded the numbers of the ports that flooding leaves out
   */
  record Values(Set<Integer> continuing, Set<String> unflooded) {
    static final Values NONE = new Values(Set.of(), Set.of());
  }

  private static final int OPENFLOW_1_0 = 1;
  private static final int OPENFLOW_1_2 = 3;
  private static final int OPENFLOW_1_5 = 6;
  private static final int VERSION_BITMAP = 1;

  private static final int EXPERIMENTER = 4;
  private static final int NICIRA = 0x2320;
  private static final int SET_CONTROLLER_ID = 20;

  private static final int FEATURES_REQUEST = 5;
  private static final int FEATURES_REPLY = 6;
  private static final int FEATURES_BYTES = 24;
  private static final int PORT_BYTES = 48;
  private static final int PORT_CONFIG_AT = 24;
  private static final int NO_FLOOD = 16;

  /** From here on, the reserved ports have other numbers in later versions. */
  private static final int MAX_PORT = 0xff00;

  private static final int STATS_REQUEST = 18;
  private static final int STATS_REPLY = 19;
  private static final int TABLE_STATS = 3;
  private static final int GROUP_DESC = 7;
  private static final int MORE = 1;
  private static final int TABLE_BYTES = 128;
  private static final int TABLE_CONFIG_AT = 100;
  private static final int MISS_MASK = 3;
  private static final int CONTINUE = 1;

  private final SocketAddress address;
  private final ByteBuffer hello;
  private final Duration patience;
  private final Map<Integer, Connection> connections = new HashMap<>();

  /**
   * @param hello what the switch greeted another connection with
   */
  OldSettings(SocketAddress address, byte[] hello, Duration patience) {
    this.address = address;
    this.hello = ByteBuffer.wrap(hello);
    this.patience = patience;
  }

  Values read() throws IOException {
    return new Values(
        speaks(OPENFLOW_1_2) ? continuing() : Set.of(),
        speaks(OPENFLOW_1_0) ? unflooded() : Set.of());
  }

  /** Whether a controller of 1.2 or older could connect. */
  boolean areOffered() {
    return IntStream.rangeClosed(OPENFLOW_1_0, OPENFLOW_1_2).anyMatch(this::speaks);
  }

  /** Without a list of versions, it offers all up to its own. */
  private boolean speaks(int version) {
    return hello.limit() < Messages.HEADER_BYTES + 8
        || hello.getShort(Messages.HEADER_BYTES) != VERSION_BITMAP
        || (hello.getInt(Messages.HEADER_BYTES + 4) & (1 << version)) != 0;
  }

  private Set<Integer> continuing() throws IOException {
    Connection connection = in(OPENFLOW_1_2);
    connection.send(message(OPENFLOW_1_2, STATS_REQUEST, 8).putShort((short) TABLE_STATS).array());
    Set<Integer> tables = new TreeSet<>();
    for (boolean more = true; more; ) {
      ByteBuffer in = reply(connection, STATS_REPLY);
      more = (NetworkBytes.take(in, 8).getShort(2) & MORE) != 0;
      while (in.hasRemaining()) {
        ByteBuffer table = NetworkBytes.take(in, TABLE_BYTES);
        if ((table.getInt(TABLE_CONFIG_AT) & MISS_MASK) == CONTINUE) {
          tables.add(Byte.toUnsignedInt(table.get(0)));
        }
      }
    }
    return tables;
  }

  private Set<String> unflooded() throws IOException {
    Connection connection = in(OPENFLOW_1_0);
    connection.send(message(OPENFLOW_1_0, FEATURES_REQUEST, 0).array());
    ByteBuffer in = reply(connection, FEATURES_REPLY);
    NetworkBytes.skip(in, FEATURES_BYTES);
    Set<String> ports = new TreeSet<>();
    while (in.hasRemaining()) {
      ByteBuffer port = NetworkBytes.take(in, PORT_BYTES);
      int number = Short.toUnsignedInt(port.getShort(0));
      if ((port.getInt(PORT_CONFIG_AT) & NO_FLOOD) != 0) {
        ports.add(Integer.toUnsignedString(number < MAX_PORT ? number : (short) number));
      }
    }
    return ports;
  }

  /** For each group that hashes fields of its own choice, those that it takes whole. */
  Map<String, Set<Integer>> hashFields() throws IOException {
    Map<String, Set<Integer>> fields = new HashMap<>();
    if (hello.get(0) < OPENFLOW_1_5) {
      return fields;
    }
    Connection connection = in(OPENFLOW_1_5);
    ByteBuffer request = message(OPENFLOW_1_5, STATS_REQUEST, 16).putShort((short) GROUP_DESC);
    connection.send(request.put(new byte[6]).putInt(News.ALL_GROUPS).array());
    for (boolean more = true; more; ) {
      ByteBuffer in = reply(connection, STATS_REPLY);
      more = (NetworkBytes.take(in, 8).getShort(2) & MORE) != 0;
      while (in.hasRemaining()) {
        ByteBuffer head = NetworkBytes.take(in, 16);
        int length = Short.toUnsignedInt(head.getShort(0)) - 16;
        // Its properties come last, and their length is right even where the others wrap around.
        int properties = (length - head.getShort(8)) & 0xffff;
        NetworkBytes.skip(
            in, (in.limit() >= Messages.LENGTH_RANGE ? in.remaining() : length) - properties);
        FlowWire.hashFields(NetworkBytes.take(in, properties))
            .ifPresent(named -> fields.put(Integer.toUnsignedString(head.getInt(4)), named));
      }
    }
    // It is idle for too long to stay open.
    connections.remove(OPENFLOW_1_5);
    connection.close();
    return fields;
  }

  private Connection in(int version) throws IOException {
    Connection connection = connections.get(version);
    if (connection == null) {
      connection = Connection.open(address);
      connections.put(version, connection);
      connection.send(message(version, Messages.HELLO, 0).array());
      // While so old a connection has the id 0, Open vSwitch sends misses to its controllers.
      ByteBuffer id = message(version, EXPERIMENTER, 16).putInt(NICIRA).putInt(SET_CONTROLLER_ID);
      connection.send(id.putLong(0xffff).array());
    }
    return connection;
  }

  private ByteBuffer reply(Connection from, int type) throws IOException {
    while (true) {
      byte[] message = from.receive(patience);
      if (message == null || Messages.type(message) == Messages.ERROR) {
        throw new IOException("the switch does not give the settings of its tables and ports");
      } else if (Messages.type(message) == type) {
        return ByteBuffer.wrap(message).position(Messages.HEADER_BYTES);
      }
    }
  }

  private static ByteBuffer message(int version, int type, int bodyBytes) {
    return Messages.message(type, bodyBytes).put(0, (byte) version);
  }

  @Override
  public void close() {
    connections.values().forEach(Connection::close);
  }
}
