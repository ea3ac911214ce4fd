import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.agent.RefusedException;
import io.fabricwise.agent.WhenFull;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.packet.RackPair;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** A program that links the agent. Each line of input is a call, which runs on a thread of its own. */
public class Program {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<String, Device> DEVICES = new ConcurrentHashMap<>();
  private static final Map<String, Long> RESTARTS = new ConcurrentHashMap<>();
  private static volatile Agent agent;

  public static void main(String[] arguments) throws Exception {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      JsonNode call = JSON.readTree(line);
      Thread.ofPlatform().daemon().start(() -> answer(call));
    }
  }

  private static void answer(JsonNode call) {
    Map<String, Object> reply;
    try {
      reply = Map.of("call", call.get("call"), "value", perform(call));
    } catch (Exception e) {
      reply = Map.of("call", call.get("call"), "error", e.toString());
    }
    System.out.println(JSON.valueToTree(reply).toString());
  }

  private static Object perform(JsonNode call) throws Exception {
    String name = call.path("device").asText();
    Device device = DEVICES.get(name);
    switch (call.get("do").asText()) {
      case "connect" -> agent = Agent.connect(Path.of(call.get("folder").asText()), options(call));
      case "open" -> {
        Device opened = agent.device(name);
        opened.onRestart(incarnation -> RESTARTS.put(name, incarnation));
        DEVICES.put(name, opened);
        return opened.incarnation();
      }
      case "write" -> {
        return write(device, call);
      }
      case "value" -> {
        String text = call.get("text").asText();
        Value value = call.path("json").asBoolean() ? new Value.Json(text) : Value.of(text);
        return device.insert(Tuple.of("value", Map.of(), Map.of("v", value)), null).toString();
      }
      case "cite" -> {
        Cause cause = new Cause.ByKey(call.get("other").asText(), Tuple.Key.of("r", Map.of("k", 0)));
        return device.derive(Tuple.of("copy", Map.of("k", 0), Map.of()), "copy", List.of(cause)).toString();
      }
      case "sent" -> {
        long at = call.has("at") ? call.get("at").asLong() : agent.now();
        device.sent(at, new RackPair(1, 2), call.get("count").asLong());
        return at;
      }
      case "history" -> history(device, call);
      case "pattern" -> pattern(device, call);
      case "state" -> {
        return Map.of(
            "acknowledged", device.acknowledgedSeq(),
            "last", device.lastSeq(),
            "stopped", device.isStopped(),
            "lost_track", device.hasLostTrack(),
            "restarted_as", RESTARTS.getOrDefault(name, 0L));
      }
      case "flush" -> {
        return agent.flush(Duration.ofSeconds(call.path("seconds").asLong(30)));
      }
      case "now" -> {
        return agent.now();
      }
      case "stats" -> {
        return agent.stats();
      }
      case "restated" -> device.restated(device.incarnation());
      case "vouch" -> device.vouchThrough(call.get("time").asLong());
      case "advance" -> agent.advanceTo(call.get("time").asLong());
      case "live" -> agent.goLive();
      case "close" -> agent.close();
      case "faulty_listener" ->
          device.onDropRestated(
              (tuple, id) -> {
                throw new IllegalStateException("a bug in the listener");
              });
      default -> throw new IllegalArgumentException(call.toString());
    }
    return true;
  }

  private static AgentOptions options(JsonNode call) {
    AgentOptions options = new AgentOptions();
    options.memoryBytes(call.path("memory").asLong(64 << 20));
    options.whenFull(WhenFull.valueOf(call.path("when_full").asText("BLOCK")));
    options.openTimeout(Duration.ofSeconds(call.path("open_timeout").asLong(60)));
    if (call.has("spool")) {
      options.spool(Path.of(call.get("spool").asText()), call.path("spool_bytes").asLong(32 << 20));
    }
    return call.has("start") ? options.startAt(call.get("start").asLong()) : options;
  }

  /** Inserts r(k | n, pad) until one is refused. Gives each one's id, n, and a time after its stamp. */
  private static List<Object> write(Device device, JsonNode call) {
    List<Object> written = new ArrayList<>();
    String pad = "x".repeat(call.path("pad").asInt(0));
    long first = call.get("first").asLong();
    for (long n = first; n < first + call.get("count").asLong(); n++) {
      String relation = call.has("relations") ? "r" + n % call.get("relations").asLong() : "r";
      long key = n % call.path("keys").asLong(Long.MAX_VALUE);
      try {
        RecordId id = device.insert(Tuple.of(relation, Map.of("k", key), Map.of("n", n, "pad", pad)), Source.INVENTORY);
        written.add(List.of(id.toString(), n, agent.now()));
      } catch (RefusedException refused) {
        break;
      }
    }
    return written;
  }

  /** Counts that differ from second to second, and that the check can work out again. */
  private static void pattern(Device device, JsonNode call) {
    for (long at = call.get("since").asLong(); at < call.get("until").asLong(); at += 1_000_000) {
      agent.advanceTo(at);
      for (int rack = 2; rack < call.get("racks").asInt(); rack++) {
        long count = at / 1_000_000 * rack % 97;
        if (count > 0) {
          device.sent(at, new RackPair(1, rack), count);
        }
      }
    }
  }

  /** In each step, 100 packets from rack 1 to rack 2, and random numbers to other racks. */
  private static void history(Device device, JsonNode call) {
    Random random = new Random(1);
    for (long at = call.get("since").asLong(); at < call.get("until").asLong(); at += call.get("step").asLong()) {
      agent.advanceTo(at);
      device.sent(at, new RackPair(1, 2), 100);
      for (int rack = 3; rack < call.path("racks").asInt(0); rack++) {
        device.sent(at, new RackPair(1, rack), 1 + random.nextInt(1 << 24));
      }
    }
  }
}
