package io.fabricwise.cli;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Questions;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster, and which of its nodes, a command talks to. */
final class Target {
  @Mixin FolderOption folder = new FolderOption();

  @Option(names = "--server", paramLabel = "URL", description = "Ask the node at this address.")
  @Nullable URI server;

  @Option(names = "--node", paramLabel = "NAME", description = "Ask this node and no other.")
  @Nullable String node;

  Questions questions() {
    ClusterFolder cluster = ClusterFolder.read(folder.path());
    if (server != null) {
      require(node == null, "give --server or --node, not both");
      require(
          server.getHost() != null && "https".equals(server.getScheme()),
          "--server takes a URL such as https://127.0.0.1:7170, not '%s'",
          server);
      return Questions.to(cluster, List.of(server));
    }
    return node == null ? Questions.to(cluster) : Questions.to(cluster).only(cluster.node(node));
  }

  <T> T get(String path, Map<String, String> parameters, Class<T> type)
      throws IOException, InterruptedException {
    return Json.readReply(Questions.await(questions().get(path, parameters)), type);
  }
}
