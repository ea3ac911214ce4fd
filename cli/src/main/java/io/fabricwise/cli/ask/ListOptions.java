package io.fabricwise.cli.ask;

import com.google.common.collect.Maps;
import io.fabricwise.cli.common.Target;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that list something over the whole fabric. */
final class ListOptions {
  @Mixin Target target = new Target();

  @Option(
      names = "--since",
      paramLabel = "T",
      description = "Default: up to 15 minutes before the end.")
  String since = "";

  @Option(names = "--until", paramLabel = "T", description = "Default: now.")
  String until = "";

  @Option(names = "--limit", paramLabel = "N", description = "List at most N (default: 100).")
  String limit = "";

  /** These take long and cost much, so a second node is not asked as soon as for a question. */
  <T> T get(String path, String change, Class<T> type) throws IOException, InterruptedException {
    Map<String, String> given =
        Map.of("since", since, "until", until, "limit", limit, "change", change);
    Map<String, String> parameters = Maps.filterValues(given, text -> !text.isEmpty());
    Duration patience = Duration.ofSeconds(20);
    return Json.readReply(
        target.talk(any -> ClusterApi.await(any.hedgingAfter(patience).get(path, parameters))),
        type);
  }
}
