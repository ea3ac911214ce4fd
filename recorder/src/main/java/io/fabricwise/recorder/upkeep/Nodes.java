package io.fabricwise.recorder.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.recorder.streams.Streams.NodeStatus;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The cluster's nodes, this one included, as upkeep calls them. */
final class Nodes implements AutoCloseable {
  static final String PATH = "/v1/peer/upkeep";

  /** Without the limits that suit users' input: a set of records may be large. */
  static final ObjectMapper JSON = new ObjectMapper();

  private static final int DOWN_SECONDS_TO_GIVE_UP = 5;

  private final Supplier<ClusterFolder> folder;
  private final Streams streams;
  private final HttpClient http;

  Nodes(Supplier<ClusterFolder> folder, Streams streams) {
    this.folder = folder;
    this.streams = streams;
    http = Channels.http(folder.get());
  }

  /** Those that are up and have caught up, in the map's order. */
  List<String> sound() {
    return streams.nodes().stream()
        .filter(node -> node.up() && node.caughtUp())
        .map(NodeStatus::name)
        .toList();
  }

  /** Those, and then the ones that only lack room for new records, which a sweep may give them. */
  List<String> whole() throws IOException, InterruptedException {
    List<String> whole = new ArrayList<>(sound());
    for (NodeStatus node : streams.nodes()) {
      if (node.up() && !whole.contains(node.name()) && ask(node.name(), new Call.Whole())) {
        whole.add(node.name());
      }
    }
    return whole;
  }

  boolean allAreSound() {
    return sound().contains(streams.self()) && sound().containsAll(others());
  }

  /** The other nodes that hold shards, which a dead one that has been replaced does not. */
  List<String> others() {
    return streams.placement().shards().stream()
        .flatMap(List::stream)
        .distinct()
        .filter(name -> !name.equals(streams.self()))
        .toList();
  }

  boolean isUp(String name) {
    return streams.nodes().stream().anyMatch(node -> node.up() && node.name().equals(name));
  }

  /** A scan can take hours, so this waits for as long as the node is up. */
  <T> T ask(String node, Call<T> call) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(folder.get().node(node).url().resolve(PATH))
            .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(call)))
            .build();
    Future<HttpResponse<byte[]>> pending =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      for (int down = 0; down < DOWN_SECONDS_TO_GIVE_UP; ) {
        try {
          HttpResponse<byte[]> response = pending.get(1, TimeUnit.SECONDS);
          if (response.statusCode() != 200) {
            throw new IOException(node + " replies " + new String(response.body(), UTF_8));
          }
          return JSON.readValue(response.body(), call.replyType());
        } catch (TimeoutException stillWorking) {
          down = isUp(node) ? 0 : down + 1;
        }
      }
      throw new IOException(node + " is down");
    } catch (ExecutionException e) {
      throw new IOException("cannot reach " + node + ": " + e.getCause(), e);
    } finally {
      pending.cancel(true);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
