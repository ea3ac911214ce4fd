package io.fabricwise.adapters.openflow;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.codec.NetworkBytes;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The few OpenFlow 1.4 messages that watching a switch takes. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is allocated here, to its exact size.
final class Messages {
  static final int VERSION = 5;
  static final int HEADER_BYTES = 8;

  /** What a length field of 16 bits wraps around at. */
  static final int LENGTH_RANGE = 1 << 16;

  static final int HELLO = 0;
  static final int ERROR = 1;
  static final int ECHO_REQUEST = 2;
  static final int ECHO_REPLY = 3;
  static final int GET_CONFIG_REQUEST = 7;
  static final int GET_CONFIG_REPLY = 8;
  static final int BARRIER_REQUEST = 20;
  static final int BARRIER_REPLY = 21;
  private static final int SET_CONFIG = 9;
  private static final int PORT_STATUS = 12;
  private static final int MULTIPART_REQUEST = 18;
  private static final int MULTIPART_REPLY = 19;
  private static final int SET_ASYNC = 28;
  private static final int METER_MOD = 29;
  private static final int REQUEST_FORWARD = 32;

  private static final int AGGREGATE = 2;
  private static final int TABLE_STATS = 3;
  private static final int GROUP_DESC = 7;
  private static final int METER_CONFIG = 10;
  private static final int PORT_DESC = 13;
  private static final int FLOW_MONITOR = 16;

  private static final int FRAG_DROP = 1;
  private static final int FLOW_REMOVED = 2;
  private static final int FLOW_MODIFIED = 3;
  private static final int PAUSED = 5;
  private static final int HARD_TIMEOUT = 1;
  private static final int EVICTION = 5;
  private static final int MONITOR_ADD = 0;
  private static final int MONITOR_DELETE = 2;
  private static final int PORT_DELETED = 1;
  private static final int CONTROLLER = -3;
  private static final int ANY = -1;

  private static final int PORT_DOWN = 1;
  private static final int NO_RECEIVE = 4;
  private static final int NO_FORWARD = 32;
  private static final int LINK_DOWN = 1;
  private static final int BLOCKED = 2;
  private static final int LIVE = 4;

  private Messages() {}

  static int type(byte[] message) {
    return message[1] & 0xff;
  }

  /** Whether a message of this type may hold a whole group, of any size. */
  static boolean mayOverflow(byte[] header) {
    return type(header) == MULTIPART_REPLY || type(header) == REQUEST_FORWARD;
  }

  static boolean holdsGroups(byte[] message) {
    return type(message) == REQUEST_FORWARD
        || (type(message) == MULTIPART_REPLY
            && ByteBuffer.wrap(message).getShort(HEADER_BYTES) == GROUP_DESC);
  }

  /** Whether these bytes can begin a message to this adapter, whose requests all have the id 0. */
  static boolean isHeader(byte[] bytes, int version) {
    return bytes[0] == version
        && type(bytes) <= REQUEST_FORWARD
        && ByteBuffer.wrap(bytes).getShort(2) != 0
        && ByteBuffer.wrap(bytes).getInt(4) == 0;
  }

  static byte[] bare(int type) {
    return message(type, 0).array();
  }

  /** Asks for changes of ports, groups and meters, and for no packets. */
  static byte[] setAsync() {
    ByteBuffer out = message(SET_ASYNC, 12 * 8);
    for (int property = 0; property < 12; property++) {
      int reasons =
          switch (property / 2) {
            case 1 -> 0b111; // Ports that are added, deleted or modified.
            case 5 -> 0b11; // Other connections' changes of groups and meters.
            default -> 0;
          };
      out.putShort((short) property).putShort((short) 8).putInt(reasons);
    }
    return out.array();
  }

  /**
   * Open vSwitch volunteers nothing until the connection has a packet-in length. The same message
   * sets how the whole switch treats fragments, so it repeats the flags that the switch gave.
   */
  static byte[] setConfig(byte[] configReply) {
    require(configReply.length >= HEADER_BYTES + 2, "the switch's configuration is cut short");
    return message(SET_CONFIG, 4).put(configReply, HEADER_BYTES, 2).putShort((short) 128).array();
  }

  static byte[] listPorts() {
    return multipart(PORT_DESC, 0).array();
  }

  static byte[] listGroups() {
    return multipart(GROUP_DESC, 0).array();
  }

  static byte[] listMeters() {
    return multipart(METER_CONFIG, 8).putInt(ANY).array();
  }

  /** Each table's lookups, and then the packets that table 0's flows have counted. */
  static List<byte[]> readCounters() {
    ByteBuffer flows = multipart(AGGREGATE, 40).putInt(0).putInt(ANY).putInt(ANY).put(new byte[20]);
    return List.of(multipart(TABLE_STATS, 0).array(), matchingAll(flows));
  }

  private static byte[] matchingAll(ByteBuffer request) {
    return request.putShort((short) 1).putShort((short) 4).array();
  }

  /** Every table's flows now, then each add, delete and modify, with the instructions. */
  static byte[] monitorFlows() {
    return monitor(0, ANY, MONITOR_ADD);
  }

  /** One table's flows again, in order with the changes, by a monitor that ends at once. */
  static List<byte[]> listFlows(int table) {
    return List.of(monitor(1, table, MONITOR_ADD), monitor(1, table, MONITOR_DELETE));
  }

  private static byte[] monitor(int id, int table, int command) {
    ByteBuffer out = multipart(FLOW_MONITOR, 24);
    out.putInt(id)
        .putInt(ANY)
        .putInt(ANY)
        .putShort((short) 0x1f)
        .put((byte) table)
        .put((byte) command);
    return matchingAll(out);
  }

  static ByteBuffer message(int type, int bodyBytes) {
    int length = HEADER_BYTES + bodyBytes;
    return ByteBuffer.allocate(length)
        .put((byte) VERSION)
        .put((byte) type)
        .putShort((short) length)
        .putInt(0);
  }

  private static ByteBuffer multipart(int type, int bodyBytes) {
    return message(MULTIPART_REQUEST, 8 + bodyBytes).putShort((short) type).put(new byte[6]);
  }

  /** Adds what a message says about the tables. An error from the switch is bad input. */
  static void read(byte[] message, News news) {
    try {
      ByteBuffer in = ByteBuffer.wrap(message);
      NetworkBytes.skip(in, HEADER_BYTES);
      switch (type(message)) {
        case ERROR ->
            throw new BadInputException(
                "the switch refused a request (error type %d, code %d): it must speak OpenFlow 1.4, with the flow monitor"
                    .formatted(NetworkBytes.u16(in), NetworkBytes.u16(in)));
        case MULTIPART_REPLY -> readList(in, news);
        case PORT_STATUS -> {
          boolean deleted = NetworkBytes.take(in, 8).get() == PORT_DELETED;
          Port port = port(in);
          news.ports.add(deleted ? port.gone() : port);
        }
        case GET_CONFIG_REPLY -> news.dropsFragments = (NetworkBytes.u16(in) & 3) == FRAG_DROP;
        case REQUEST_FORWARD -> {
          news.groupsChanged = true;
          // The request's own header, its command and the group's type come first.
          int at = 2 * HEADER_BYTES + 4;
          boolean whole = message.length >= at + 4;
          (whole && message[HEADER_BYTES + 1] == METER_MOD
                  ? news.metersWritten
                  : news.groupsWritten)
              .add(whole ? in.getInt(at) : News.ALL_GROUPS);
        }
        default -> {}
      }
    } catch (BufferUnderflowException e) {
      throw new BadInputException("an OpenFlow message is cut short", e);
    }
  }

  private static void readList(ByteBuffer in, News news) {
    switch (NetworkBytes.u16(NetworkBytes.take(in, 8))) {
      case AGGREGATE -> news.listedFlowsHaveCounted = in.getLong() != 0;
      case TABLE_STATS -> {
        while (in.hasRemaining()) {
          ByteBuffer table = NetworkBytes.take(in, 24);
          if (table.get(0) == 0) {
            long matched = table.getLong(16);
            news.lookups = new HiddenFlow.Lookups(matched, table.getLong(8) - matched);
          }
        }
      }
      case PORT_DESC -> {
        while (in.hasRemaining()) {
          news.ports.add(port(in));
        }
      }
      case GROUP_DESC -> {
        List<Group> groups = news.groups == null ? new ArrayList<>() : news.groups;
        while (in.hasRemaining()) {
          int length = NetworkBytes.u16(in) - 2;
          // A group that is too large for its length field is alone in its message.
          groups.add(
              group(NetworkBytes.take(in, in.limit() >= LENGTH_RANGE ? in.remaining() : length)));
        }
        news.groups = groups;
      }
      case METER_CONFIG -> {
        while (in.hasRemaining()) {
          ByteBuffer meter = NetworkBytes.take(in, NetworkBytes.u16(in) - 2);
          String checksum = FlowWire.checksum(meter);
          NetworkBytes.skip(meter, 2);
          news.meters.put(NetworkBytes.u32Text(meter), checksum);
        }
      }
      case FLOW_MONITOR -> {
        while (in.hasRemaining()) {
          update(NetworkBytes.take(in, NetworkBytes.u16(in) - 2), news);
        }
      }
      default -> {}
    }
  }

  private static void update(ByteBuffer in, News news) {
    int event = NetworkBytes.u16(in);
    news.paused |= event == PAUSED;
    if (event <= FLOW_MODIFIED) {
      ByteBuffer head = NetworkBytes.take(in, 6);
      int table = head.get() & 0xff;
      int reason = head.get() & 0xff;
      boolean removed = event == FLOW_REMOVED;
      if (removed && reason == EVICTION) {
        news.evicting.add(table);
      }
      int priority = NetworkBytes.u16(NetworkBytes.take(in, 6));
      long cookie = in.getLong();
      Flow.Key key = new Flow.Key(table, priority, FlowWire.match(in));
      news.flows.add(
          new News.Update(
              new Flow(key, cookie, FlowWire.instructions(in)),
              removed,
              removed && (reason <= HARD_TIMEOUT || reason == EVICTION)));
    }
  }

  private static Port port(ByteBuffer whole) {
    String number = NetworkBytes.u32Text(whole);
    ByteBuffer in = NetworkBytes.take(whole, NetworkBytes.u16(whole) - 6);
    NetworkBytes.skip(in, 10);
    String name = UTF_8.decode(NetworkBytes.take(in, 16)).toString().split("\0", -1)[0];
    int config = in.getInt();
    int state = in.getInt();
    // A port with carrier is still not live when BFD, CFM or LACP finds its link dead.
    boolean up = (config & PORT_DOWN) == 0 && (state & (LINK_DOWN | BLOCKED)) == 0;
    boolean live = up && (state & LIVE) != 0;
    boolean outputs = up && (config & NO_FORWARD) == 0;
    return new Port(
        number,
        name,
        outputs && live,
        live,
        (config & NO_RECEIVE) != 0,
        outputs && !live,
        up && !outputs,
        true);
  }

  private static Group group(ByteBuffer in) {
    String checksum = FlowWire.checksum(in);
    int number = NetworkBytes.take(in, 2).get() & 0xff;
    String id = NetworkBytes.u32Text(in);
    require(number < Group.Type.values().length, "group %s has the unknown type %d", id, number);
    Group.Type type = Group.Type.values()[number];
    List<Group.Bucket> buckets = new ArrayList<>();
    List<String> onward = new ArrayList<>();
    while (in.hasRemaining()) {
      ByteBuffer bucket = NetworkBytes.take(in, NetworkBytes.u16(in) - 2);
      int given = NetworkBytes.u16(bucket);
      int weight = type == Group.Type.SELECT ? given : 0;
      int watched = bucket.getInt();
      // Whether a group or the controller is live is not followed, so the bucket may be in use.
      boolean opaque = NetworkBytes.take(bucket, 8).getInt() != ANY || watched == CONTROLLER;
      if (weight > 0 || type != Group.Type.SELECT) {
        Effect effect = FlowWire.actions(bucket);
        onward.addAll(effect.groups());
        buckets.add(
            opaque
                ? new Group.Bucket("", weight, Effect.unmodelled("what the bucket watches"))
                : new Group.Bucket(
                    watched == ANY ? "" : Integer.toUnsignedString(watched), weight, effect));
      }
    }
    return new Group(id, type, buckets, onward, checksum);
  }
}
