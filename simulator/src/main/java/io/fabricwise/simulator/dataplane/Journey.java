package io.fabricwise.simulator.dataplane;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Takes one flow after another across the fabric, and holds the last one's path. One thread's. */
final class Journey {
  static final int MAX_HOPS = 64;
  private static final int[] PORTS = {53, 443, 5432, 8080};

  /** A captured packet with no port, such as a ping, is switched as one to this port. */
  private static final int PORTLESS = 65_535;

  private static final int HOSTS = 40;
  private static final int FIRST_CLIENT_PORT = 32_768;
  private static final int CLIENT_PORTS = 28_232;
  private static final int TCP = 6;
  private static final int UDP = 17;

  private final DataPlane network;
  private final int[] switches = new int[MAX_HOPS];
  private final Hop[] hops = new Hop[MAX_HOPS];
  private RackPair pair = new RackPair(0, 0);
  private int src;
  private int dst;
  private int srcPort;
  private int port;
  private int protocol;
  private long flowHash;
  private int length;

  /** The hops that other shares decided, and have counted. */
  private int earlier;

  private int next;
  private int rewrittenDst;
  private @Nullable Outcome outcome;

  Journey(DataPlane network) {
    this.network = network;
  }

  /** Starts a flow. Consecutive turns go through the halves of both racks and the ports evenly. */
  void begin(RackPair pair, int turn, RandomGenerator random) {
    long bits = random.nextLong();
    this.pair = pair;
    src = host(pair.src(), turn >> 3, (int) bits & 0xFFFF);
    dst = host(pair.dst(), turn, (int) (bits >> 16) & 0xFFFF);
    port = PORTS[(turn >> 1) & 3];
    srcPort = FIRST_CLIENT_PORT + (int) (bits >>> 33) % CLIENT_PORTS;
    protocol = protocolOf(port);
    depart();
  }

  /** Starts a captured packet's flow. Both addresses are in racks. */
  void begin(Header header) {
    src = header.src().v4Address();
    dst = header.dst().v4Address();
    pair = new RackPair(Addresses.rackOf(src), Addresses.rackOf(dst));
    port = header.dstPort();
    srcPort = header.srcPort();
    protocol = header.protocol();
    depart();
  }

  private static int protocolOf(int port) {
    return port == 53 ? UDP : TCP;
  }

  private void depart() {
    flowHash = hash();
    length = 0;
    earlier = 0;
    next = pair.src();
    rewrittenDst = dst;
    outcome = null;
  }

  private long hash() {
    return HashCommon.mix(((long) src << 32) + dst) + srcPort * 65_536L + port;
  }

  /** Writes a flow that {@link #goesOn}, for the share that has its next switch. */
  void writeTo(Wire.Out out) {
    for (int field :
        new int[] {pair.src(), pair.dst(), src, dst, srcPort, port, rewrittenDst, next, length}) {
      out.signed(field);
    }
    for (int hop = 0; hop < length; hop++) {
      out.unsigned(switches[hop]);
      out.unsigned(hops[hop].template().incarnation());
      out.unsigned(hops[hop].template().seq());
      List<Long> choices = hops[hop].choices();
      out.unsigned(choices.size());
      for (int i = 0; i < choices.size(); i++) {
        out.unsigned(choices.get(i));
      }
    }
  }

  /** Takes up a flow where another share left it. */
  void resume(Wire.In in) {
    pair = new RackPair((int) in.signed(), (int) in.signed());
    src = (int) in.signed();
    dst = (int) in.signed();
    srcPort = (int) in.signed();
    port = (int) in.signed();
    protocol = protocolOf(port);
    rewrittenDst = (int) in.signed();
    next = (int) in.signed();
    length = (int) in.signed();
    for (int hop = 0; hop < length; hop++) {
      switches[hop] = (int) in.unsigned();
      var template =
          new RecordId(network.fabric().name(switches[hop]), in.unsigned(), in.unsigned());
      hops[hop] = new Hop(template, choices(in));
    }
    earlier = length;
    flowHash = hash();
    outcome = null;
  }

  private static List<Long> choices(Wire.In in) {
    int count = in.count();
    // Nearly every hop has a member and a link, and this form is not copied again.
    if (count == 2) {
      return List.of(in.unsigned(), in.unsigned());
    }
    Long[] choices = new Long[count];
    Arrays.setAll(choices, _ -> in.unsigned());
    return List.of(choices);
  }

  private static int host(int rack, int half, int draw) {
    return Addresses.rack(rack).v4Address() + (half & 1) * 128 + 1 + draw % (HOSTS / 2);
  }

  /**
   * Crosses one more switch. Returns false if the flow has already gone as far as it will in this
   * share.
   */
  boolean step() {
    if (outcome != null) {
      return false;
    }
    Switch here = network.find(next);
    if (here == null) {
      return false;
    }
    if (!here.isOn()) {
      outcome = Outcome.SILENT;
      return false;
    }
    // Each switch salts the hash, or the same flows would pick the same member at every tier.
    Pass pass =
        here.pass(
            src,
            rewrittenDst,
            port == 0 ? PORTLESS : port,
            (int) HashCommon.murmurHash3(flowHash + ((long) next << 40)));
    switches[length] = next;
    hops[length++] = pass.hop();
    outcome = pass.outcome() == null && length == MAX_HOPS ? Outcome.LOOP : pass.outcome();
    rewrittenDst = pass.rewrittenTo() == null ? rewrittenDst : pass.rewrittenTo().v4Address();
    next = pass.next();
    return true;
  }

  /**
   * Goes the rest of the way. Returns null if the flow ran into a switch that is off, or {@link
   * #goesOn}.
   */
  @Nullable Flow finish() {
    while (step()) {
      // Each step is one switch.
    }
    if (outcome == null || outcome == Outcome.SILENT) {
      return null;
    }
    var header = new Header(Prefix.v4(src, 32), Prefix.v4(dst, 32), protocol, srcPort, port);
    return new Flow(pair, header, List.of(Arrays.copyOf(hops, length)), outcome);
  }

  RackPair pair() {
    return pair;
  }

  /** The number of switches that have decided the flow. */
  int length() {
    return length;
  }

  /** The first hop that this share decided. */
  int firstHop() {
    return earlier;
  }

  /** After {@link #finish}: whether the next switch is another share's. */
  boolean goesOn() {
    return outcome == null;
  }

  int nextSwitch() {
    return next;
  }

  /** The length of the whole path: for a flow that goes on, that of a shortest one. */
  int wholeLength() {
    if (outcome != null) {
      return length;
    }
    Fabric fabric = network.fabric();
    int shortest =
        fabric.pod(pair.src()) == fabric.pod(pair.dst())
            ? 3
            : fabric.zone(pair.src()) == fabric.zone(pair.dst()) ? 5 : 7;
    return Math.max(shortest, length + 1);
  }

  int switchAt(int hop) {
    return switches[hop];
  }

  int src() {
    return src;
  }

  int dst() {
    return dst;
  }
}
