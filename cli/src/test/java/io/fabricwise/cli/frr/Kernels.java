package io.fabricwise.cli.frr;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.fabricwise.adapters.lab.frr.Plan;
import io.fabricwise.adapters.lab.frr.Routers;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Pipeline;
import io.fabricwise.rules.forwarding.Ports;
import io.fabricwise.rules.forwarding.Tables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Compares what the recorded tables predict at each hop with each kernel's own table. */
final class Kernels {
  private static final List<Prefix> ADDRESSES =
      Plan.LEAVES.stream()
          .flatMap(leaf -> Stream.of(Plan.prefix(leaf).host(10), Plan.prefix(leaf).host(200)))
          .toList();

  private Kernels() {}

  static List<String> disagreements(Routers routers, ClusterApi api)
      throws IOException, InterruptedException {
    List<String> found = new ArrayList<>();
    for (String router : Plan.ROUTERS) {
      JsonNode kernel = Json.parse(routers.ip(router, "-json route show"));
      Tables tables = recorded(router, api);
      for (Prefix address : ADDRESSES) {
        List<String> predicted =
            Pipeline.standard()
                .explore(
                    router, new HeaderSpace(ADDRESSES.getFirst(), address, Ports.all()), tables)
                .stream()
                .map(way -> way.outcome() == null ? way.next() : way.outcome().word())
                .sorted()
                .toList();
        List<String> real = lookUp(kernel, address);
        if (!predicted.equals(real)) {
          found.add(
              "%s to %s: predicted %s, kernel %s".formatted(router, address, predicted, real));
        }
      }
    }
    return found;
  }

  /** The lab names each interface after the router that it leads to. */
  private static List<String> lookUp(JsonNode kernel, Prefix address) {
    JsonNode best =
        Streams.stream(kernel.elements())
            .filter(route -> destination(route).contains(address))
            .max(
                Comparator.<JsonNode>comparingInt(route -> destination(route).length())
                    .thenComparingInt(route -> -route.path("metric").asInt()))
            .orElse(null);
    if (best == null) {
      return List.of("no_route");
    } else if (best.path("type").asText().equals("blackhole")) {
      return List.of("discard");
    }
    return (best.has("nexthops")
            ? Streams.stream(best.get("nexthops").elements())
            : Stream.of(best))
        .map(hop -> hop.get("dev").asText())
        .map(port -> port.equals("rack") ? "delivered" : port)
        .sorted()
        .toList();
  }

  private static Prefix destination(JsonNode route) {
    return Prefix.parse(route.get("dst").asText());
  }

  static List<StateRecord> export(String router, ClusterApi api)
      throws IOException, InterruptedException {
    return exportLines(router, api).stream()
        .filter(line -> !RecordJson.isProgress(line))
        .map(RecordJson::record)
        .toList();
  }

  static List<JsonNode> exportLines(String router, ClusterApi api)
      throws IOException, InterruptedException {
    List<JsonNode> lines = new ArrayList<>();
    for (Map<String, String> next = Map.of("device", router); next != null; ) {
      ExportPage page = Json.read(ClusterApi.await(api.get("export", next)), ExportPage.class);
      lines.addAll(page.lines());
      next = page.next() == null ? null : Map.of("device", router, "from", page.next().toString());
    }
    return lines;
  }

  private static Tables recorded(String router, ClusterApi api)
      throws IOException, InterruptedException {
    List<StateRecord> records = export(router, api);
    Map<Tuple.Key, StateRecord> live = new HashMap<>();
    for (StateRecord record : records) {
      if (record.id().incarnation() == records.getLast().id().incarnation()) {
        live.compute(record.tuple().key(), (_, _) -> record.op().adds() ? record : null);
      }
    }
    return (relation, _) ->
        live.values().stream()
            .filter(record -> record.tuple().relation().equals(relation))
            .map(Entry::of)
            .toList();
  }
}
