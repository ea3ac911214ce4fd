package io.fabricwise.model.codec;

import static io.fabricwise.model.Checks.require;
import static io.fabricwise.model.Checks.wellFormed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** Records in the JSON form that {@code record} reads and {@code export} writes. */
public final class RecordJson {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Set<String> FIELDS =
      Set.of(
          "device",
          "incarnation",
          "seq",
          "time",
          "op",
          "relation",
          "key",
          "value",
          "rule",
          "causes",
          "source");

  /** "The lines before this one are all there is up to this time." */
  public record Progress(String device, long incarnation, long time) {}

  /** On a progress line: the seq of the last record before it, or 0 if there is none. */
  public static final String AFTER_SEQ = "after_seq";

  private RecordJson() {}

  public static boolean isProgress(JsonNode line) {
    return line.path("op").asText().equals("progress");
  }

  public static Progress progress(JsonNode line) {
    require(!line.hasNonNull("seq"), "a progress line takes no seq");
    only(line, Set.of("device", "incarnation", "time", "op", "seq", "without", AFTER_SEQ));
    long time = Times.parse(text(line, "time"));
    require(time > 0, "a time must be after 1970");
    return new Progress(
        StreamId.checkDeviceName(text(line, "device")), positive(line, "incarnation"), time);
  }

  public static OptionalLong afterSeq(JsonNode line) {
    if (!line.hasNonNull(AFTER_SEQ)) {
      return OptionalLong.empty();
    }
    JsonNode seq = line.get(AFTER_SEQ);
    require(
        seq.isIntegralNumber() && seq.bigIntegerValue().signum() >= 0,
        "'%s' must be a whole number, 0 or more",
        AFTER_SEQ);
    require(
        seq.canConvertToLong() && seq.longValue() < Long.MAX_VALUE, "'%s' is too large", AFTER_SEQ);
    return OptionalLong.of(seq.longValue());
  }

  public static ObjectNode toJson(Progress progress, long afterSeq) {
    return toJson(progress).put(AFTER_SEQ, afterSeq);
  }

  /** For a line that follows its last record in the same request. */
  public static ObjectNode toJson(Progress progress) {
    return NODES
        .objectNode()
        .put("device", progress.device())
        .put("incarnation", progress.incarnation())
        .put("time", Times.format(progress.time()))
        .put("op", "progress");
  }

  public static StateRecord record(JsonNode line) {
    only(line, FIELDS);
    RecordId id =
        new RecordId(
            StreamId.checkDeviceName(text(line, "device")),
            positive(line, "incarnation"),
            positive(line, "seq"));
    String word = text(line, "op");
    Op op =
        Arrays.stream(Op.values())
            .filter(each -> each != Op.EXPIRED)
            .filter(each -> each.word().equals(word))
            .findFirst()
            .orElseThrow(
                () ->
                    new BadInputException(
                        "unknown op '"
                            + word
                            + "': use insert, delete, derive, underive, gap, restated or progress"));
    String relation = op.changesState() || line.has("relation") ? text(line, "relation") : word;
    Tuple tuple = Tuple.of(relation, fields(line, "key"), fields(line, "value"));
    List<Cause> causes = list(line, "causes").stream().map(RecordJson::cause).toList();
    Source source = line.hasNonNull("source") ? source(line.get("source")) : null;
    return new StateRecord(
        id, Times.parse(text(line, "time")), op, tuple, optionalText(line, "rule"), causes, source);
  }

  public static ObjectNode toJson(StateRecord record) {
    ObjectNode line =
        NODES
            .objectNode()
            .put("device", record.device())
            .put("incarnation", record.id().incarnation())
            .put("seq", record.id().seq())
            .put("time", Times.format(record.time()))
            .put("op", record.op().word())
            .put("relation", record.tuple().relation());
    line.set("key", toJson(record.tuple().keyFields()));
    line.set("value", toJson(record.tuple().valueFields()));
    putText(line, "rule", record.rule());
    if (!record.causes().isEmpty()) {
      line.putArray("causes").addAll(record.causes().stream().map(RecordJson::toJson).toList());
    }
    if (record.source() != null) {
      line.set("source", toJson(record.source()));
    }
    return line;
  }

  private static Cause cause(JsonNode node) {
    if (node.isTextual()) {
      return RecordId.parse(node.asText());
    }
    require(
        node.isObject(),
        "a cause is an id such as \"config/1/12\", or has a device, relation and key");
    only(node, Set.of("device", "relation", "key"));
    return new Cause.ByKey(
        text(node, "device"), Tuple.Key.of(text(node, "relation"), fields(node, "key")));
  }

  private static JsonNode toJson(Cause cause) {
    if (cause instanceof Cause.ByKey byKey) {
      return NODES
          .objectNode()
          .put("device", byKey.device())
          .put("relation", byKey.key().relation())
          .set("key", toJson(byKey.key().fields()));
    }
    return NODES.textNode(cause.toString());
  }

  static Source source(JsonNode node) {
    if (node.has("file")) {
      only(node, Set.of("file", "line", "revision", "author", "text"));
      require(node.path("line").isInt(), "a source with a file needs a 'line' number");
      return new Source.Line(
          text(node, "file"),
          node.path("line").intValue(),
          optionalText(node, "revision"),
          optionalText(node, "author"),
          optionalText(node, "text"));
    } else if (node.has("event")) {
      only(node, Set.of("event", "devices", "app"));
      List<JsonNode> devices = list(node, "devices");
      require(devices.stream().allMatch(JsonNode::isTextual), "'devices' must list names");
      return new Source.Event(
          text(node, "event"),
          devices.stream().map(JsonNode::asText).toList(),
          optionalText(node, "app"));
    } else if (node.has("app")) {
      only(node, Set.of("app", "version"));
      return new Source.Deploy(text(node, "app"), text(node, "version"));
    }
    return switch (node.asText()) {
      case "inventory" -> Source.INVENTORY;
      case "clock" -> Source.CLOCK;
      default ->
          throw new BadInputException(
              "a source is {file, line}, {app, version}, {event, devices}, \"inventory\" or \"clock\"");
    };
  }

  static JsonNode toJson(Source source) {
    ObjectNode node = NODES.objectNode();
    if (source instanceof Source.Line line) {
      node.put("file", line.file()).put("line", line.line());
      putText(node, "revision", line.revision());
      putText(node, "author", line.author());
      putText(node, "text", line.text());
    } else if (source instanceof Source.Deploy deploy) {
      node.put("app", deploy.app()).put("version", deploy.version());
    } else if (source instanceof Source.Event event) {
      event.devices().forEach(node.put("event", event.event()).putArray("devices")::add);
      putText(node, "app", event.app());
    } else {
      return NODES.textNode(source instanceof Source.Inventory ? "inventory" : "clock");
    }
    return node;
  }

  public static Value value(JsonNode node) {
    return value(node, 0);
  }

  private static Value value(JsonNode node, int depth) {
    if (node.isTextual()) {
      return Value.of(wellFormed(node.asText()));
    } else if (node.isIntegralNumber() && node.canConvertToLong()) {
      return Value.of(node.longValue());
    } else if (node.isBigDecimal() && node.decimalValue().scale() == 0) {
      // Such as 1.25e2, which is written as a whole number and would be read back as one.
      return value(NODES.numberNode(node.bigIntegerValue()), depth);
    } else if (node.isBoolean()) {
      return Value.of(node.booleanValue());
    } else if (node.isArray()) {
      require(depth < Wire.MAX_NESTING, "a value nests more than %s deep", Wire.MAX_NESTING);
      return Value.of(node.valueStream().map(item -> value(item, depth + 1)).toList());
    }
    return new Value.Json(wellFormed(Json.write(inOrder(node, 0))));
  }

  /** Sorts objects' fields, so that equal objects have equal text. */
  private static JsonNode inOrder(JsonNode node, int depth) {
    if (!node.isContainerNode()) {
      return node;
    }
    require(depth < Wire.MAX_NESTING, "a value nests more than %s deep", Wire.MAX_NESTING);
    if (node.isArray()) {
      return NODES
          .arrayNode()
          .addAll(node.valueStream().map(item -> inOrder(item, depth + 1)).toList());
    }
    Map<String, JsonNode> sorted = new TreeMap<>();
    node.forEachEntry((name, field) -> sorted.put(name, inOrder(field, depth + 1)));
    return NODES.objectNode().setAll(sorted);
  }

  public static JsonNode toJson(Value value) {
    if (value instanceof Value.Int whole) {
      return NODES.numberNode(whole.number());
    } else if (value instanceof Value.Bool bool) {
      return NODES.booleanNode(bool.truth());
    } else if (value instanceof Value.Items list) {
      return NODES.arrayNode().addAll(list.items().stream().map(RecordJson::toJson).toList());
    }
    return value instanceof Value.Json json
        ? Json.parse(json.json())
        : NODES.textNode(value.toString());
  }

  private static ObjectNode toJson(Map<String, Value> fields) {
    ObjectNode node = NODES.objectNode();
    fields.forEach((name, value) -> node.set(name, toJson(value)));
    return node;
  }

  private static Map<String, Value> fields(JsonNode parent, String name) {
    require(
        !parent.hasNonNull(name) || parent.get(name).isObject(), "'%s' must be an object", name);
    Map<String, Value> fields = new LinkedHashMap<>();
    parent.path(name).forEachEntry((field, value) -> fields.put(wellFormed(field), value(value)));
    return fields;
  }

  static List<JsonNode> list(JsonNode parent, String name) {
    require(!parent.hasNonNull(name) || parent.get(name).isArray(), "'%s' must be a list", name);
    return parent.path(name).valueStream().toList();
  }

  static void only(JsonNode node, Set<String> known) {
    require(node.isObject(), "expected a JSON object");
    node.fieldNames()
        .forEachRemaining(name -> require(known.contains(name), "unknown field '%s'", name));
  }

  static String text(JsonNode parent, String name) {
    require(parent.hasNonNull(name), "'%s' is missing", name);
    require(parent.get(name).isTextual(), "'%s' must be text", name);
    return wellFormed(parent.get(name).asText());
  }

  private static String optionalText(JsonNode parent, String name) {
    return parent.hasNonNull(name) ? text(parent, name) : "";
  }

  static long positive(JsonNode parent, String name) {
    JsonNode number = parent.path(name);
    require(
        number.isIntegralNumber() && number.canConvertToLong() && number.longValue() >= 1,
        "'%s' must be a whole number, 1 or more",
        name);
    return number.longValue();
  }

  private static void putText(ObjectNode node, String name, String text) {
    if (!text.isEmpty()) {
      node.put(name, text);
    }
  }
}
