package io.fabricwise.adapters.openflow;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fabricwise.adapters.Caveats;
import io.fabricwise.adapters.Drain;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.Outcome;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Records whether a packet that no flow matches may be going to a controller, which could forward
 * it. Open vSwitch does that while any connection speaks OpenFlow 1.2 or older. OpenFlow does not
 * tell of other connections, so this asks the daemon to trace a packet that misses. The same trace
 * shows a flow that is hidden from OpenFlow, as that of a bridge which has failed open.
 */
final class TableMisses implements Closeable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int BACKLOG_BYTES = 16 << 20;
  private static final String SUFFIX = ".mgmt";

  private static final Tuple TO_A_CONTROLLER =
      Caveats.doubted(
          Outcome.NO_ROUTE,
          "what a controller of OpenFlow 1.2 or older does with the packets that no flow matches",
          "see whether probes are lost");
  private static final Tuple NOT_KNOWN =
      Caveats.doubted(
          Outcome.NO_ROUTE,
          "whether a controller of OpenFlow 1.2 or older forwards the packets that no flow matches",
          "see whether probes are lost, or leave those versions out of the bridge's protocols");

  private static final Pattern FIRST_LOOKUP =
      Pattern.compile("(?m)^ *0\\. (?:.*priority (\\d{1,9}))?");
  private static final int HIGHEST_PRIORITY = 65_535;

  private record Control(String bridge, SocketChannel requests, Drain replies) {}

  private final SocketAddress address;
  private final boolean oldVersions;
  private @Nullable Control control;
  private @Nullable JsonParser replies;
  private @Nullable Tuple held;
  private long lastHeld;
  private Optional<Boolean> overruled = Optional.empty();

  /**
   * @param oldVersions whether a controller of 1.2 or older could connect
   */
  TableMisses(SocketAddress address, boolean oldVersions) {
    this.oldVersions = oldVersions;
    this.address = address;
  }

  /**
   * Even {@code ovs-ofctl} is such a controller while it runs, so its end is looked for at once.
   */
  boolean goToAController() {
    return TO_A_CONTROLLER.equals(held);
  }

  /** Whether the last trace met a hidden flow. Empty if the daemon gave none. */
  Optional<Boolean> metAHiddenFlow() {
    return overruled;
  }

  /**
   * @param strays packets that no flow is likely to match, as {@code ofproto/trace} takes them
   * @param time a moment just before this call
   */
  void record(Device device, List<String> strays, long time) {
    Tuple doubt = doubt(strays);
    Tuple now = oldVersions ? doubt : null;
    if (now != null && !now.equals(held)) {
      device.insertAt(time, now, null);
    } else if (now == null && held != null) {
      device.deleteAt(lastHeld + 1, held, null);
    }
    held = now;
    lastHeld = time;
  }

  private @Nullable Tuple doubt(List<String> strays) {
    try {
      for (String packet : strays) {
        String trace = trace(packet);
        Matcher first = FIRST_LOOKUP.matcher(trace);
        if (first.find()) {
          overruled =
              Optional.of(
                  first.group(1) != null && Integer.parseInt(first.group(1)) > HIGHEST_PRIORITY);
        }
        // A miss after a resubmit goes to no controller, and so says nothing of the others.
        if (trace.contains("No match") && !trace.contains("resubmit")) {
          return trace.contains("controller(") ? TO_A_CONTROLLER : null;
        }
      }
    } catch (IOException _) {
      overruled = Optional.empty();
      close();
    }
    return NOT_KNOWN;
  }

  private String trace(String packet) throws IOException {
    Control daemon = control == null ? connect() : control;
    control = daemon;
    Map<String, Object> request =
        Map.of("id", 1, "method", "ofproto/trace", "params", List.of(daemon.bridge(), packet));
    daemon.requests().write(ByteBuffer.wrap(JSON.writeValueAsBytes(request)));
    if (replies == null) {
      replies = JSON.createParser(daemon.replies());
    }
    JsonNode reply = JSON.readTree(replies);
    if (reply == null) {
      throw new IOException("the daemon closed its control socket");
    }
    return reply.path("result").asText();
  }

  /** The daemon's socket is beside the bridge's, under its process id. */
  private Control connect() throws IOException {
    if (!(address instanceof UnixDomainSocketAddress local) || !local.toString().endsWith(SUFFIX)) {
      throw new IOException("the daemon is not on this machine");
    }
    Path socket = local.getPath();
    String name = socket.getFileName().toString();
    String pid = Files.readString(socket.resolveSibling("ovs-vswitchd.pid")).strip();
    SocketChannel channel =
        SocketChannel.open(
            UnixDomainSocketAddress.of(socket.resolveSibling("ovs-vswitchd." + pid + ".ctl")));
    return new Control(
        name.substring(0, name.length() - SUFFIX.length()),
        channel,
        Drain.start(channel, new Semaphore(BACKLOG_BYTES)));
  }

  @Override
  public void close() {
    if (control != null) {
      control.replies().close();
    }
    control = null;
    replies = null;
  }
}
