package io.fabricwise.simulator.scenario;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A YAML value that knows its file and line. Scalars stay text until a type is asked for, so that
 * version 1.10 is not the number 1.1 and a quoted number is still a number.
 */
record Yaml(String file, String name, Node node) {
  private static final int MAX_CHARACTERS = 64 << 20;

  static Yaml parse(String file, String text) {
    var options = new LoaderOptions();
    options.setCodePointLimit(MAX_CHARACTERS);
    options.setMergeOnCompose(true);
    options.setMaxAliasesForCollections(10_000);
    Node root;
    try {
      root = new org.yaml.snakeyaml.Yaml(options).compose(new StringReader(text));
    } catch (MarkedYAMLException e) {
      throw new ScenarioException(
          file + ":" + (e.getProblemMark().getLine() + 1) + ": not valid YAML: " + e.getProblem());
    } catch (YAMLException e) {
      throw new ScenarioException(file + ": not valid YAML: " + e.getMessage());
    }
    if (root == null) {
      throw new ScenarioException(file + ":1: the file is empty");
    }
    return new Yaml(file, "the scenario", root);
  }

  ScenarioException error(String reason) {
    return new ScenarioException(file + ":" + (node.getStartMark().getLine() + 1) + ": " + reason);
  }

  boolean isScalar() {
    return node instanceof ScalarNode;
  }

  boolean isMapping() {
    return node instanceof MappingNode;
  }

  String text() {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw error(name + " must be a single value");
  }

  /** Reads the text with a parser whose refusal gains this file and line. */
  <T> T as(Function<String, T> parser) {
    String text = text();
    try {
      return parser.apply(text);
    } catch (ScenarioException e) {
      throw error(name + ": " + e.getMessage());
    }
  }

  double number() {
    String text = text().replace("_", "");
    if (!text.matches("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,2})?")) {
      throw error(name + " must be a number, not '" + text() + "'");
    }
    return Double.parseDouble(text);
  }

  double within(double least, double most) {
    double value = number();
    if (value < least || value > most) {
      throw error(
          name
              + " must be "
              + (value < least ? "at least " + plain(least) : "at most " + plain(most))
              + ", not "
              + text());
    }
    return value;
  }

  double amount() {
    return within(0, 1e15);
  }

  double share() {
    return within(0, 1);
  }

  int whole(int least, int most) {
    double value = within(least, most);
    if (value != Math.rint(value)) {
      throw error(name + " must be a whole number, not " + text());
    }
    return (int) value;
  }

  int count() {
    return whole(0, Integer.MAX_VALUE);
  }

  double time() {
    return text().equals("initial") ? Seconds.INITIAL : within(-1e9, 1e9);
  }

  boolean flag() {
    return switch (text().toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw error(name + " must be true or false, not '" + text() + "'");
    };
  }

  boolean isFlag() {
    return node.getTag().equals(Tag.BOOL);
  }

  String oneOf(String... choices) {
    if (!Arrays.asList(choices).contains(text())) {
      throw unknown(choices);
    }
    return text();
  }

  <E extends Enum<E>> E oneOf(Class<E> type) {
    String[] choices =
        Arrays.stream(type.getEnumConstants())
            .map(choice -> choice.name().toLowerCase(Locale.ROOT))
            .toArray(String[]::new);
    return Enum.valueOf(type, oneOf(choices).toUpperCase(Locale.ROOT));
  }

  ScenarioException unknown(String... choices) {
    return error("unknown " + name + " '" + text() + "'; use " + String.join(", ", choices));
  }

  /** The items of a list. A lone value is a list of one. */
  List<Yaml> items() {
    if (node instanceof SequenceNode sequence) {
      return sequence.getValue().stream().map(item -> new Yaml(file, name, item)).toList();
    }
    return List.of(this);
  }

  <T> List<T> each(Function<Yaml, T> reader) {
    return items().stream().map(reader).toList();
  }

  Names names() {
    return new Names(each(Yaml::text));
  }

  /** A span, written {@code [from, to]} or {@code {from, to}}. */
  Span span() {
    Span span;
    if (isMapping()) {
      span = fields(f -> new Span(f.need("from").time(), f.need("to").time()));
    } else if (items().size() == 2) {
      span = new Span(items().get(0).time(), items().get(1).time());
    } else {
      throw error(name + " must be two times, [from, to]");
    }
    if (span.from() > span.to()) {
      throw error(name + " ends before it begins");
    }
    return span;
  }

  /** Reads a mapping, and refuses any field that the reader did not ask for. */
  <T> T fields(Function<Fields, T> reader) {
    var fields = new Fields(this);
    T value = reader.apply(fields);
    fields.refuseUnasked();
    return value;
  }

  private static String plain(double value) {
    return value == Math.rint(value) ? Long.toString((long) value) : Double.toString(value);
  }

  /** The fields of a mapping. A null field counts as absent. */
  static final class Fields {
    private static final Set<String> FOR_READERS = Set.of("name", "purpose", "story");

    private final Yaml owner;
    private final Map<String, NodeTuple> byName = new LinkedHashMap<>();
    private final Set<String> asked = new LinkedHashSet<>();

    private Fields(Yaml owner) {
      this.owner = owner;
      if (!(owner.node instanceof MappingNode mapping)) {
        throw owner.error(owner.name + " must be a mapping of fields");
      }
      for (NodeTuple field : mapping.getValue()) {
        if (byName.put(key(field).text(), field) != null) {
          throw key(field).error("field '" + key(field).text() + "' is given twice");
        }
      }
    }

    private Yaml key(NodeTuple field) {
      return new Yaml(owner.file, "a field name", field.getKeyNode());
    }

    Optional<Yaml> get(String name) {
      asked.add(name);
      return Optional.ofNullable(byName.get(name))
          .map(NodeTuple::getValueNode)
          .filter(value -> !value.getTag().equals(Tag.NULL))
          .map(value -> new Yaml(owner.file, name, value));
    }

    /** The field under either of two names, such as {@code device} and {@code devices}. */
    Optional<Yaml> get(String name, String alias) {
      return byName.containsKey(name) ? get(name) : get(name).or(() -> get(alias));
    }

    Yaml need(String name) {
      return get(name).orElseThrow(() -> missing(name));
    }

    Yaml need(String name, String alias) {
      return get(name, alias).orElseThrow(() -> missing(name));
    }

    <T> T or(String name, T absent, Function<Yaml, T> reader) {
      return get(name).map(reader).orElse(absent);
    }

    <T> T section(String name, T absent, Function<Fields, T> reader) {
      return or(name, absent, value -> value.fields(reader));
    }

    <T> List<T> list(String name, Function<Yaml, T> reader) {
      return or(name, List.of(), value -> value.each(reader));
    }

    <T> List<T> sections(String name, Function<Fields, T> reader) {
      return list(name, item -> item.fields(reader));
    }

    OptionalDouble optional(String name, Function<Yaml, Double> reader) {
      return or(name, OptionalDouble.empty(), value -> OptionalDouble.of(reader.apply(value)));
    }

    ScenarioException error(String reason) {
      return owner.error(reason);
    }

    /** A missing field is often a misspelt one, so the message lists what is there instead. */
    private ScenarioException missing(String name) {
      return error(
          "field '" + name + "' is missing from " + owner.name + ", which has " + byName.keySet());
    }

    private void refuseUnasked() {
      var unknown = new ArrayList<>(byName.values());
      unknown.removeIf(f -> asked.contains(key(f).text()) || FOR_READERS.contains(key(f).text()));
      if (!unknown.isEmpty()) {
        Yaml key = key(unknown.getFirst());
        throw key.error(
            "unknown field '"
                + key.text()
                + "' in "
                + owner.name
                + "; it takes "
                + String.join(", ", asked));
      }
    }
  }
}
