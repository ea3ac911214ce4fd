package io.fabricwise.recorder.api;

import static io.fabricwise.model.Checks.require;
import static io.fabricwise.recorder.access.Replies.json;
import static io.fabricwise.recorder.access.Replies.problem;

import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.QueryParams;
import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.InitFolder;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.Placement;
import io.fabricwise.model.api.NodeList;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.access.Replies;
import io.fabricwise.recorder.cluster.Report;
import io.fabricwise.recorder.keepers.MapKeeper;
import io.fabricwise.recorder.query.Workers;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.recorder.streams.member.StreamNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/** The routes that show and change the cluster's members. */
public final class NodesApi implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 4 << 20;

  // Apart, because a change waits for the keepers' calls.
  private final ExecutorService changes = Workers.pool("nodes", 2, 16);
  private final ExecutorService calls = Workers.pool("keeper", 2, 64);
  private final StreamNode node;
  private final MapKeeper keeper;
  private final Runnable stop;

  private interface Handler {
    HttpResponse handle(AggregatedHttpRequest request) throws IOException;
  }

  /** {@code stop} begins a clean stop of the process. */
  public NodesApi(StreamNode node, MapKeeper keeper, Runnable stop) {
    this.node = node;
    this.keeper = keeper;
    this.stop = stop;
  }

  public void addTo(ServerBuilder server) {
    server.decoratorUnder("/v1/", new CutOffMark(node));
    server.decorator(
        (next, context, request) -> {
          context.setAdditionalResponseHeader(ClusterApi.MAP_HEADER, node.map().version());
          return next.serve(context, request);
        });
    // Empty founders take themselves for a new cluster, whose records the real one never shows.
    server.decorator(
        "/v1/records",
        (next, context, request) ->
            node.map().version() == 1 && request.headers().getLong(ClusterApi.MAP_HEADER, 1) > 1
                ? Replies.problem(HttpStatus.SERVICE_UNAVAILABLE, Streams.SENDER_HAS_A_LATER_MAP)
                : next.serve(context, request));
    server.route().get("/v1/map").build((_, _) -> onceThereIsAMap(node::map));
    server.route().get("/v1/nodes").build((_, _) -> onceThereIsAMap(this::list));
    post(server, "/v1/nodes/add", changes, this::add);
    post(server, "/v1/nodes/drain", changes, request -> changed(keeper.drain(name(request))));
    post(server, "/v1/nodes/remove", changes, request -> changed(keeper.remove(name(request))));
    post(server, "/v1/nodes/found", changes, this::found);
    post(server, "/v1/nodes/stop", changes, _ -> stopIfSafe());
    post(server, MapKeeper.PEER_PATH, calls, this::call);
  }

  private HttpResponse onceThereIsAMap(Supplier<Object> reply) {
    return node.map().version() == 0
        ? problem(HttpStatus.SERVICE_UNAVAILABLE, "this node is waiting for the cluster's map")
        : json(HttpStatus.OK, reply.get());
  }

  private HttpResponse add(AggregatedHttpRequest request) throws IOException {
    require(
        node.map().members().size() >= Placement.COPIES,
        "a cluster of fewer than three nodes cannot grow: export it into a new one");
    return changed(keeper.add(Json.read(request.content().array(), ClusterMap.Member.class)));
  }

  private HttpResponse found(AggregatedHttpRequest request) {
    InitFolder.Grant grant = Json.read(request.content().array(), InitFolder.Grant.class);
    boolean taken = node.grantFounding(grant.members()).join();
    require(
        taken || node.isReady(),
        "the folder of %s lacks members that were added since. Set its host up again from hosts/%s",
        node.self(),
        node.self());
    return node.isReady()
        ? json(HttpStatus.OK, Map.of())
        : problem(HttpStatus.SERVICE_UNAVAILABLE, "it has the grant, and is waiting for its peers");
  }

  private static String name(AggregatedHttpRequest request) {
    return Json.tree(request.content().array()).path("name").asText();
  }

  private static HttpResponse changed(ClusterMap map) {
    return json(HttpStatus.OK, map);
  }

  private HttpResponse call(AggregatedHttpRequest request) throws IOException {
    QueryParams given = QueryParams.fromQueryString(request.uri().getRawQuery());
    byte[] reply =
        keeper.answer(given.get("to", ""), given.get("call", ""), request.content().array());
    return HttpResponse.of(HttpStatus.OK, MediaType.OCTET_STREAM, reply);
  }

  /** Only if the other copies of its shards are whole. It may itself be the one that needs help. */
  private HttpResponse stopIfSafe() throws IOException {
    Optional<String> shortfall = Copies.whyNotStop(node).or(() -> node.claimStop().join());
    if (shortfall.isPresent()) {
      throw new IOException(shortfall.get());
    }
    stop.run();
    return json(HttpStatus.OK, Map.of());
  }

  private NodeList list() {
    ClusterMap map = node.map();
    return new NodeList(
        map.version(), map.members().stream().map(member -> describe(member, map)).toList());
  }

  private NodeList.Node describe(ClusterMap.Member member, ClusterMap map) {
    String name = member.name();
    Report report = node.reports().getOrDefault(name, Report.UNHEARD);
    String state =
        node.nodes().stream()
            .filter(each -> each.name().equals(name) && each.up())
            .map(StatusReport::state)
            .findFirst()
            .orElse(member.lost() ? "lost" : "down");
    List<ClusterMap.Shard> shards =
        map.shards().stream().filter(shard -> shard.involves(name)).toList();
    long moving =
        shards.stream()
            .map(ClusterMap.Shard::move)
            .filter(move -> move != null && (move.from().equals(name) || move.to().equals(name)))
            .count();
    Report.Keeper part = report.up() ? report.keeper() : Report.Keeper.NONE;
    return new NodeList.Node(
        name,
        ClusterFolder.Node.address(member.host(), member.port()),
        state,
        member.draining(),
        shards.size(),
        (int) moving,
        part.leads() ? "leader" : part.follows() ? "follower" : "no",
        report.run(),
        (report.up() && report.waitsForRoom()) ? true : null);
  }

  private static void post(
      ServerBuilder server, String path, ExecutorService workers, Handler handler) {
    server
        .route()
        .methods(HttpMethod.POST)
        .path(path)
        .maxRequestLength(MAX_BODY_BYTES)
        .requestTimeout(Duration.ofSeconds(30))
        .build(
            (_, request) ->
                HttpResponse.of(
                    request
                        .aggregate()
                        .thenApplyAsync(whole -> handle(handler, whole), workers)
                        .exceptionally(Routes::failure)));
  }

  private static HttpResponse handle(Handler handler, AggregatedHttpRequest request) {
    try {
      return handler.handle(request);
    } catch (IOException notNow) {
      return problem(HttpStatus.SERVICE_UNAVAILABLE, String.valueOf(notNow.getMessage()));
    }
  }

  @Override
  public void close() {
    changes.shutdownNow();
    calls.shutdownNow();
  }
}
