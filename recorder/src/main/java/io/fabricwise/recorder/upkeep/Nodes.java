package io.fabricwise.recorder.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.recorder.streams.Streams.NodeStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The cluster's nodes, this one included, as upkeep calls them. */
final class Nodes {
  static final String PATH = "/v1/peer/upkeep";

  /** Without the limits that suit users' input: a set of records may be large. */
  static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  /**
   * After the blanks that show that a node is still at work, this begins its reason for failing.
   */
  static final char FAILURE = '!';

  private static final Duration MOST_SILENCE = Duration.ofSeconds(15);
  private static final int LEAST_BYTES_A_SECOND = 100_000;

  private static final int DOWN_SECONDS_TO_GIVE_UP = 5;

  /** Carries a call to a node, and its reply back. */
  interface Transport {
    <T> T ask(String node, Call<T> call, BooleanSupplier isUp)
        throws IOException, InterruptedException;
  }

  record OverHttp(Supplier<ClusterFolder> folder, HttpClient http) implements Transport {
    @Override
    public <T> T ask(String node, Call<T> call, BooleanSupplier isUp)
        throws IOException, InterruptedException {
      return Nodes.ask(http, folder.get().node(node).url().resolve(PATH), call, isUp, MOST_SILENCE);
    }
  }

  private final Transport transport;
  private final Streams streams;
  final Absences absences;

  Nodes(Transport transport, Streams streams) {
    this.transport = transport;
    this.streams = streams;
    absences = new Absences(streams);
  }

  String self() {
    return streams.self();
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

  /** Also this node, and those without shards. */
  List<String> up() {
    return streams.nodes().stream().filter(NodeStatus::up).map(NodeStatus::name).toList();
  }

  boolean isUp(String name) {
    return up().contains(name);
  }

  <T> T ask(String node, Call<T> call) throws IOException, InterruptedException {
    return transport.ask(node, call, () -> isUp(node));
  }

  /**
   * A scan can take hours, so this waits for as long as the node is up and shows that it is at
   * work.
   */
  static <T> T ask(
      HttpClient http, URI url, Call<T> call, BooleanSupplier isUp, Duration mostSilence)
      throws IOException, InterruptedException {
    byte[] body = JSON.writeValueAsBytes(call);
    HttpRequest request =
        HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.ofByteArray(body)).build();
    ByteArrayOutputStream reply = new ByteArrayOutputStream();
    Future<HttpResponse<Void>> pending =
        http.sendAsync(
            request,
            HttpResponse.BodyHandlers.ofByteArrayConsumer(
                piece -> piece.ifPresent(reply::writeBytes)));
    String node = url.getAuthority();
    try {
      long silent = -(body.length / LEAST_BYTES_A_SECOND);
      for (int down = 0, heard = 0;
          down < DOWN_SECONDS_TO_GIVE_UP && silent < mostSilence.toSeconds(); ) {
        try {
          int status = pending.get(1, TimeUnit.SECONDS).statusCode();
          String text = reply.toString(UTF_8).strip();
          if (status != 200 || text.indexOf(FAILURE) == 0) {
            throw new IOException(node + " replies " + text.substring(status == 200 ? 1 : 0));
          }
          return JSON.readValue(text, call.replyType());
        } catch (TimeoutException stillWorking) {
          down = isUp.getAsBoolean() ? 0 : down + 1;
          silent = reply.size() > heard ? 0 : silent + 1;
          heard = reply.size();
        }
      }
      throw new IOException(node + " has stopped answering");
    } catch (ExecutionException e) {
      throw new IOException("cannot reach " + node + ": " + e.getCause(), e);
    } finally {
      pending.cancel(true);
    }
  }
}
