package io.fabricwise.cli.ask;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.cli.text.Listings;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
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
      "       fabricwise explain [OPTIONS] DEVICE RELATION [KEY...]"
    },
    footer =
        "%nExamples:%n  fabricwise explain config/1/12%n  fabricwise explain tor-17 link peer=agg-0-0 --at 5m")
public final class ExplainCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "WHAT",
      description =
          "An id; or a device, a relation and a key, as name=value pairs or one JSON object.")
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
    Map<String, String> parameters =
        new TreeMap<>(
            what.size() == 1
                ? Map.of("id", what.getFirst())
                : Map.of(
                    "device",
                    what.get(0),
                    "relation",
                    what.get(1),
                    "key",
                    key(what.subList(2, what.size()))));
    if (at != null) {
      parameters.put("at", at);
    }
    Explanation explanation = target.get("explain", parameters, Explanation.class);
    output.print(explanation, () -> Listings.of(explanation));
    return Output.exitCode(explanation.complete());
  }

  private static String key(List<String> words) {
    if (words.size() == 1 && words.getFirst().startsWith("{")) {
      return words.getFirst();
    }
    ObjectNode key = JsonNodeFactory.instance.objectNode();
    for (String word : words) {
      String[] parts = word.split("=", 2);
      require(parts.length == 2, "'%s' is not name=value", word);
      key.set(
          parts[0],
          parts[1].matches("0|-?[1-9]\\d*|true|false|\".*\"|\\[.*]")
              ? Json.parse(parts[1])
              : key.textNode(parts[1]));
    }
    return key.toString();
  }
}
