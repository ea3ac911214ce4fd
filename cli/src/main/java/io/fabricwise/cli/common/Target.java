package io.fabricwise.cli.common;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster, and which of its nodes, a command talks to. */
public final class Target {
  @Mixin public FolderOption folder = new FolderOption();

  @Option(names = "--server", paramLabel = "URL", description = "Ask the node at this address.")
  public @Nullable URI server;

  @Option(names = "--node", paramLabel = "NAME", description = "Ask this node and no other.")
  public @Nullable String node;

  public interface Talk<T> {
    T with(ClusterApi api) throws IOException, InterruptedException;
  }

  public <T> T talk(Talk<T> talk) throws IOException, InterruptedException {
    ClusterFolder cluster = ClusterFolder.read(folder.path());
    HttpClient http = Channels.http(cluster);
    try {
      return talk.with(narrow(ClusterApi.over(http, cluster), cluster));
    } finally {
      // Otherwise the JVM waits 0.3 s for the client's thread before it exits.
      http.shutdownNow();
    }
  }

  private ClusterApi narrow(ClusterApi any, ClusterFolder cluster) {
    if (server != null) {
      require(node == null, "give --server or --node, not both");
      require(
          server.getHost() != null && "https".equals(server.getScheme()),
          "--server takes a URL such as https://127.0.0.1:7170, not '%s'",
          server);
      return any.at(List.of(server));
    }
    return node == null ? any : any.only(cluster.node(node));
  }

  public <T> T get(String path, Map<String, String> parameters, Class<T> type)
      throws IOException, InterruptedException {
    return talk(api -> get(api, path, parameters, type));
  }

  public static <T> T get(
      ClusterApi api, String path, Map<String, String> parameters, Class<T> type)
      throws IOException, InterruptedException {
    Future<byte[]> reply = api.get(path, parameters);
    Json.prepare(type);
    return Json.readReply(ClusterApi.await(reply), type);
  }
}
