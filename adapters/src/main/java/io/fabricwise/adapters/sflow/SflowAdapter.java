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
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnresolvedAddressException;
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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds up samples for each switch and rack pair, and records them every two seconds. */
public final class SflowAdapter implements Closeable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** A sample has no time to trust. One that may be older than this is not passed off as new. */
  private static final long LATE_MICROS = 2 * Times.SECOND;

  private static final Duration POLL = Duration.ofMillis(10);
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
  private final LongSupplier clock;
  private final DatagramChannel socket;
  private final AdapterLoop loop;

  /** When the socket was last seen to be empty. */
  private long emptyAt;

  /** When the last of the samples in {@link #sums} came, which dates their records. */
  private long sampledAt;

  public SflowAdapter(
      Agent agent, Inventory inventory, InetSocketAddress address, Consumer<String> log)
      throws IOException {
    this(agent, agent::now, inventory, address, log);
  }

  SflowAdapter(
      Agent agent,
      LongSupplier clock,
      Inventory inventory,
      InetSocketAddress address,
      Consumer<String> log)
      throws IOException {
    this.clock = clock;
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
    // It may wait for the recorders, and fail, so it comes before there is a socket to close.
    emptyAt = clock.getAsLong();
    socket = DatagramChannel.open();
    try {
      socket
          .bind(address)
          .setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)
          .configureBlocking(false);
    } catch (IOException | UnresolvedAddressException e) {
      socket.close();
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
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
    return socket.socket().getLocalPort();
  }

  private void collect(Device device) throws IOException, InterruptedException {
    ByteBuffer buffer = ByteBuffer.allocate(65_535);
    device.vouchThrough(0);
    while (clock.getAsLong() - emptyAt > LATE_MICROS && !Thread.currentThread().isInterrupted()) {
      receive(buffer);
    }
    device.restated();
    log.accept("listening for sFlow on UDP port " + port());
    long due = System.nanoTime() + INTERVAL.toNanos();
    try {
      while (!Thread.currentThread().isInterrupted()) {
        InetSocketAddress from = receive(buffer);
        long now = clock.getAsLong();
        if (from != null && now - emptyAt > LATE_MICROS) {
          throw new IOException("samples were read too late to be dated, which leaves a gap");
        } else if (from != null) {
          take(from, buffer.flip());
          sampledAt = now;
        }
        if (System.nanoTime() >= due || sums.size() >= MAX_ROWS) {
          record(device);
          due = System.nanoTime() + INTERVAL.toNanos();
        }
        if (from == null) {
          AdapterLoop.vouch(device, sums.isEmpty() ? emptyAt : sampledAt - 1);
          Thread.sleep(POLL);
        }
      }
    } finally {
      record(device);
    }
  }

  /** Returns the sender, or null if nothing waits. */
  private @Nullable InetSocketAddress receive(ByteBuffer into) throws IOException {
    long now = clock.getAsLong();
    InetSocketAddress from = (InetSocketAddress) socket.receive(into.clear());
    emptyAt = from == null ? now : emptyAt;
    return from;
  }

  private void take(InetSocketAddress from, ByteBuffer datagram) {
    try {
      add(Datagram.read(datagram));
    } catch (BadInputException e) {
      warn("from " + from.getAddress().getHostAddress() + ": " + e.getMessage());
    }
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
    Map<Row, Sum> due = new LinkedHashMap<>(sums);
    sums.clear();
    due.forEach(
        (row, sum) ->
            device.insertAt(
                sampledAt,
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
  }

  private void warn(String problem) {
    if (warned.size() < MAX_WARNINGS && warned.add(problem)) {
      log.accept(problem);
    }
  }

  @Override
  public void close() {
    loop.close();
    socket.socket().close();
  }
}
