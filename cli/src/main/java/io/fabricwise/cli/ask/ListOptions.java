package io.fabricwise.cli.ask;

import io.fabricwise.cli.common.Target;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that list something over the whole fabric. */
final class ListOptions {
  @Mixin Target target = new Target();

  @Mixin WindowOptions window = new WindowOptions();

  @Option(names = "--limit", paramLabel = "N", description = "List at most N (default: 100).")
  String limit = "";

  /**
   * These take long and cost much, so a second node is not asked as soon as for a question. Of
   * {@code more} parameters, the empty ones are left out.
   */
  <T> T get(String path, Map<String, String> more, Class<T> type)
      throws IOException, InterruptedException {
    Map<String, String> parameters = new TreeMap<>(more);
    parameters.putAll(window.parameters);
    parameters.put("limit", limit);
    parameters.values().removeIf(String::isEmpty);
    Duration patience = Duration.ofSeconds(20);
    return Json.readReply(
        target.talk(any -> ClusterApi.await(any.hedgingAfter(patience).get(path, parameters))),
        type);
  }
}
