package io.fabricwise.adapters.sflow;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.adapters.AdapterLoop;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Adds up samples for each switch and rack pair, and records them every two seconds. */
public final class SflowAdapter implements Closeable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final int POLL_MILLIS = 100;
  private static final int MAX_ROWS = 100_000;
  private static final int MAX_WARNINGS = 20;

  private record Row(String device, int src, int dst) {}

  private record Sum(long samples, long dropped, long estimate) {
    Sum plus(Sum other) {
      return new Sum(samples + other.samples, dropped + other.dropped, estimate + other.estimate);
    }
  }

  /** By the agent's address, or by that and "#" and its sub-agent. */
  private final Map<String, String> switches = new HashMap<>();

  private final Map<Prefix, Integer> racks = new HashMap<>();
  private final List<Integer> longestFirst;
  private final Map<Row, Sum> sums = new LinkedHashMap<>();
  private final Set<String> warned = new HashSet<>();
  private final Consumer<String> log;
  private final DatagramSocket socket;
  private final AdapterLoop loop;

  public SflowAdapter(
      Agent agent, Inventory inventory, InetSocketAddress address, Consumer<String> log)
      throws IOException {
    this.log = log;
    inventory
        .switches()
        .keySet()
        .forEach(name -> inventory.setting(name, "sflow").ifPresent(source -> name(source, name)));
    require(
        !switches.isEmpty(), "the inventory has no line such as: switch NAME sflow=AGENT_ADDRESS");
    inventory.racks().forEach(rack -> racks.put(rack.prefix(), rack.number()));
    longestFirst =
        racks.keySet().stream()
            .map(Prefix::length)
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
    try {
      socket = new DatagramSocket(address);
    } catch (IOException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    socket.setSoTimeout(POLL_MILLIS);
    socket.setReceiveBufferSize(4 << 20);
    loop = AdapterLoop.start(agent, Relations.SAMPLES_DEVICE, device -> collect(device.get()), log);
  }

  private void name(String source, String device) {
    String[] parts = source.split("#", 2);
    String key = Prefix.parse(parts[0]).addressText() + (parts.length == 2 ? "#" + parts[1] : "");
    require(
        switches.put(key, device) == null,
        "two switches have sflow=%s: add #SUB_AGENT to each",
        source);
  }

  public int port() {
    return socket.getLocalPort();
  }

  private void collect(Device device) throws IOException {
    device.restated();
    log.accept("listening for sFlow on UDP port " + port());
    byte[] buffer = new byte[65_535];
    long due = System.nanoTime() + INTERVAL.toNanos();
    while (!Thread.currentThread().isInterrupted()) {
      DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
      try {
        socket.receive(packet);
        add(Datagram.read(ByteBuffer.wrap(buffer, 0, packet.getLength())));
      } catch (SocketTimeoutException _) {
        // A quiet network's samples are recorded on time too.
      } catch (BadInputException e) {
        warn("from " + packet.getAddress().getHostAddress() + ": " + e.getMessage());
      }
      if (System.nanoTime() >= due || sums.size() >= MAX_ROWS) {
        record(device);
        due = System.nanoTime() + INTERVAL.toNanos();
      }
    }
    record(device);
  }

  private void add(Datagram datagram) {
    String agent = datagram.agent().addressText();
    String exactly = agent + "#" + datagram.subAgent();
    String device = switches.getOrDefault(exactly, switches.get(agent));
    if (device == null) {
      warn("no switch in the inventory has sflow=" + exactly + ", so its samples are left out");
      return;
    }
    for (Datagram.Sample sample : datagram.samples()) {
      Optional<Integer> src = rackOf(sample.header().src());
      Optional<Integer> dst = rackOf(sample.header().dst());
      if (src.isPresent() && dst.isPresent()) {
        sums.merge(
            new Row(device, src.get(), dst.get()),
            new Sum(1, sample.dropped() ? 1 : 0, sample.rate()),
            Sum::plus);
      }
    }
  }

  private Optional<Integer> rackOf(Prefix address) {
    return longestFirst.stream()
        .filter(length -> length <= address.length())
        .flatMap(length -> Optional.ofNullable(racks.get(address.withLength(length))).stream())
        .findFirst();
  }

  private void record(Device device) {
    sums.forEach(
        (row, sum) ->
            device.insert(
                Tuple.of(
                    Relations.SAMPLED,
                    Map.of("src", row.src(), "dst", row.dst(), "switch", row.device()),
                    Map.of(
                        "samples",
                        sum.samples(),
                        "dropped",
                        sum.dropped(),
                        "estimate",
                        sum.estimate())),
                Source.CLOCK));
    sums.clear();
  }

  private void warn(String problem) {
    if (warned.size() < MAX_WARNINGS && warned.add(problem)) {
      log.accept(problem);
    }
  }

  @Override
  public void close() {
    loop.close();
    socket.close();
  }
}
