package io.fabricwise.adapters.openflow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import io.fabricwise.adapters.Drain;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the ports' VLAN settings, which {@code NORMAL} obeys and OpenFlow does not tell. They are
 * in Open vSwitch's database (RFC 7047), whose socket is beside the bridge's.
 */
final class PortVlans {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration FRESH = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int BACKLOG_BYTES = 16 << 20;
  private static final List<String> SETTINGS = List.of("tag", "trunks", "vlan_mode");
  private static final String DEFAULT = "vlan_mode=trunk";
  private static final String QUERY =
      """
      {"id": 1, "method": "transact", "params": ["Open_vSwitch",
        {"op": "select", "table": "Interface", "where": [], "columns": ["_uuid", "name"]},
        {"op": "select", "table": "Port", "where": [],
         "columns": ["interfaces", "tag", "trunks", "vlan_mode"]}]}""";

  private final SocketAddress bridge;
  private Optional<Map<String, String>> last = Optional.empty();
  private long readNanos = System.nanoTime() - FRESH.toNanos();

  PortVlans(SocketAddress bridge) {
    this.bridge = bridge;
  }

  /**
   * Each interface's settings by its name, such as "tag=7", as they were at most a moment ago.
   * Empty if they cannot be read.
   */
  Optional<Map<String, String>> read() {
    if (System.nanoTime() - readNanos >= FRESH.toNanos()) {
      try {
        last = Optional.of(byInterface(select()));
      } catch (IOException _) {
        last = Optional.empty();
      }
      readNanos = System.nanoTime();
    }
    return last;
  }

  private JsonNode select() throws IOException {
    if (!(bridge instanceof UnixDomainSocketAddress local)) {
      throw new IOException("the database is not on this machine");
    }
    try (SocketChannel channel =
            SocketChannel.open(
                UnixDomainSocketAddress.of(local.getPath().resolveSibling("db.sock")));
        Drain replies = Drain.start(channel, new Semaphore(BACKLOG_BYTES))) {
      channel.write(ByteBuffer.wrap(QUERY.getBytes(StandardCharsets.UTF_8)));
      JsonNode result = replies.await(PATIENCE) ? JSON.readTree(replies).path("result") : null;
      if (result == null || !result.path(1).has("rows")) {
        throw new IOException("the database does not give its ports");
      }
      return result;
    }
  }

  /** A bond's interfaces all have its settings. */
  private static Map<String, String> byInterface(JsonNode result) {
    Map<String, String> byId = new TreeMap<>();
    for (JsonNode port : result.path(1).path("rows")) {
      String settings =
          SETTINGS.stream()
              .filter(name -> items(port.path(name)).findAny().isPresent())
              .map(
                  name ->
                      items(port.path(name))
                          .map(JsonNode::asText)
                          .collect(Collectors.joining(",", name + "=", "")))
              .filter(setting -> !setting.equals(DEFAULT))
              .collect(Collectors.joining(" "));
      items(port.path("interfaces")).forEach(id -> byId.put(id.path(1).asText(), settings));
    }
    Map<String, String> byName = new TreeMap<>();
    for (JsonNode each : result.path(0).path("rows")) {
      byName.put(
          each.path("name").asText(), byId.getOrDefault(each.path("_uuid").path(1).asText(), ""));
    }
    return byName;
  }

  /** A set of one is written as its item. */
  private static Stream<JsonNode> items(JsonNode value) {
    return value.path(0).asText().equals("set") ? Streams.stream(value.path(1)) : Stream.of(value);
  }
}
