package io.fabricwise.cli.ask;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.cli.text.Listings;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = "Prints a record or a packet with all its ancestors.",
    customSynopsis = {
      "fabricwise explain [OPTIONS] ID",
      "       fabricwise explain [OPTIONS] DEVICE ADDRESS",
      "       fabricwise explain [OPTIONS] DEVICE RELATION [KEY...]"
    },
    footer =
        "%nExamples:%n  fabricwise explain config/1/12%n  fabricwise explain tor-17 10.3.135.9%n  fabricwise explain tor-17 link peer=agg-0-0 --at 5m")
public final class ExplainCommand implements Callable<Integer> {
  private static final int MAX_READINGS = 64;

  @Parameters(
      arity = "1..*",
      paramLabel = "WHAT",
      description =
          "An id; a switch and an address, for the route that it takes; or a device, a relation and a key, as name=value pairs or one JSON object.")
  List<String> what = new ArrayList<>();

  @Option(
      names = "--at",
      paramLabel = "T",
      description = "Explain the key's version at this time (default: now).")
  @Nullable String at;

  @Mixin Target target = new Target();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    // A mistyped address gets an error, and is not taken for a relation that was never held.
    boolean route = what.size() == 2 && what.get(1).matches("\\d+\\..*|(\\p{XDigit}*:){2}.*");
    Explanation explanation =
        route ? ask(Map.of("device", what.get(0), "address", what.get(1))) : askByIdOrKey();
    String ifNone =
        route
            ? "The switch had no route for that address."
            : "The device had never held that key by then.";
    output.print(explanation, () -> Listings.of(explanation, ifNone));
    return Output.exitCode(explanation.complete());
  }

  private Explanation askByIdOrKey() throws IOException, InterruptedException {
    Iterator<Map<String, String>> readings =
        (what.size() == 1
                ? Stream.of(Map.of("id", what.getFirst()))
                : keys(what.subList(2, what.size()))
                    .map(key -> Map.of("device", what.get(0), "relation", what.get(1), "key", key)))
            .iterator();
    Explanation found = ask(readings.next());
    for (int tried = 1; found.roots().isEmpty() && readings.hasNext(); tried++) {
      require(
          tried < MAX_READINGS,
          "many of these fields could be a number or text: give the key as one JSON object");
      Explanation next = ask(readings.next());
      found = next.roots().isEmpty() && found.longerKeys() != null ? found : next;
    }
    return found;
  }

  private Explanation ask(Map<String, String> about) throws IOException, InterruptedException {
    Map<String, String> parameters = new TreeMap<>(about);
    if (at != null) {
      parameters.put("at", at);
    }
    return target.get("explain", parameters, Explanation.class);
  }

  /** Each key that the words may mean. {@code k=100} is the number first, and then the text. */
  private static Stream<String> keys(List<String> words) {
    if (words.size() == 1 && words.getFirst().startsWith("{")) {
      return Stream.of(words.getFirst());
    }
    List<List<Map.Entry<String, JsonNode>>> fields = new ArrayList<>();
    for (String word : words) {
      String[] parts = word.split("=", 2);
      require(parts.length == 2, "'%s' is not name=value", word);
      fields.add(values(parts[1]).stream().map(value -> Map.entry(parts[0], value)).toList());
    }
    return Lists.cartesianProduct(fields).stream()
        .map(
            reading -> {
              ObjectNode key = JsonNodeFactory.instance.objectNode();
              reading.forEach(field -> key.set(field.getKey(), field.getValue()));
              return key.toString();
            });
  }

  private static List<JsonNode> values(String typed) {
    JsonNode text = JsonNodeFactory.instance.textNode(typed);
    try {
      return typed.matches(
              "-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?|true|false|null|\".*\"|\\[.*]|\\{.*}")
          ? List.of(Json.parse(typed), text)
          : List.of(text);
    } catch (BadInputException noJson) {
      return List.of(text);
    }
  }
}
