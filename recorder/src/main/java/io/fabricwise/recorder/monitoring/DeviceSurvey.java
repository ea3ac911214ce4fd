package io.fabricwise.recorder.monitoring;

import static java.util.stream.Collectors.toMap;

import io.fabricwise.model.Placement;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.api.Majority;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Streams;
import io.micrometer.core.instrument.Counter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How much the devices that this node holds have written, and which lag or have gaps. */
public final class DeviceSurvey implements Runnable {
  /** A rack of dead agents must not become thousands of series and alerts. */
  private static final int MOST_NAMED = 20;

  /** The window of a question that names none. */
  private static final long RECENT = 15 * Times.MINUTE;

  private final Metrics metrics;
  private final Gauges gauges;
  private final Streams streams;
  private final Store store;
  private final LocalHistory history;
  private Map<StreamId, Long> lengths;

  public DeviceSurvey(Metrics metrics, Streams streams, Store store) {
    this.metrics = metrics;
    this.gauges = new Gauges(metrics);
    this.streams = streams;
    this.store = store;
    this.history = store.history(streams::now);
    lengths = lengthsOf(history.devices());
  }

  @Override
  public void run() {
    List<String> devices = history.devices();
    gauges.set("devices", "Devices that this node holds", devices.size());
    countEntries(devices);
    List<String> judged = thoseItIsCurrentOn(devices);
    surveyLag(judged);
    surveyGaps(judged);
  }

  /** A node that is behind or cut off would blame the devices for its own lag. */
  private List<String> thoseItIsCurrentOn(List<String> devices) {
    if (streams.now() == 0 || !Majority.isHeardBy(streams)) {
      return List.of();
    }
    Placement placement = streams.placement();
    return streams.nodes().stream()
        .filter(node -> node.name().equals(streams.self()))
        .flatMap(
            self -> devices.stream().filter(each -> self.hasCaughtUpOn(placement.shardOf(each))))
        .toList();
  }

  private Map<StreamId, Long> lengthsOf(List<String> devices) {
    return devices.stream()
        .flatMap(device -> store.streamsOf(device).stream())
        .collect(toMap(DeviceSurvey::countedUnder, log -> log.confirmed().length(), Long::sum));
  }

  /** A device's streams of changes are counted together, since they are never freed. */
  private static StreamId countedUnder(StreamLog log) {
    StreamId id = log.id();
    return id.kind() == StreamKind.STATE ? new StreamId(id.device(), 0, id.kind()) : id;
  }

  private void countEntries(List<String> devices) {
    Map<StreamId, Long> before = lengths;
    lengths = lengthsOf(devices);
    long[] added = new long[StreamKind.values().length];
    lengths.forEach(
        (id, length) ->
            added[id.kind().ordinal()] += Math.max(0, length - before.getOrDefault(id, 0L)));
    for (StreamKind kind : StreamKind.values()) {
      Counter.builder("fabricwise.entries")
          .description("Changes, and blocks of counts or packets, confirmed on this node")
          .tag("stream", kind.word())
          .register(metrics.registry())
          .increment((double) added[kind.ordinal()]);
    }
  }

  private void surveyLag(List<String> devices) {
    long now = streams.now();
    Map<String, Double> lags = new HashMap<>();
    for (String device : devices) {
      Coverage coverage = history.coverage(device, StreamKind.STATE);
      long through = Math.max(coverage.completeThrough(), coverage.began());
      if (through < now - Lagging.AFTER_MICROS && isInService(device)) {
        lags.put(device, seconds(now - through));
      }
    }
    gauges.set("devices.lagging", "Devices more than 3 s behind, unless retired", lags.size());
    gauges.set(
        "device.lag.seconds",
        "How far the devices that lag most are behind",
        "device",
        lags.entrySet().stream()
            .sorted(
                Map.Entry.<String, Double>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .limit(MOST_NAMED)
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  private void surveyGaps(List<String> devices) {
    long now = streams.now();
    Map<String, Integer> affected = new HashMap<>();
    for (StreamKind kind : StreamKind.values()) {
      int count = 0;
      for (String device : devices) {
        boolean recent =
            history.coverage(device, kind).holes().stream()
                .anyMatch(hole -> hole.reason() == Reason.GAP && hole.to() > now - RECENT);
        count += recent && isInService(device) ? 1 : 0;
      }
      affected.put(kind.word(), count);
    }
    gauges.set(
        "devices.with.gaps", "Devices with a gap in the last 15 minutes", "stream", affected);
  }

  private boolean isInService(String device) {
    return streams.holds(device)
        && history
            .read(Read.Select.at(device, Relations.RETIRED, KeyFilter.ALL, streams.now()))
            .items()
            .stream()
            .noneMatch(Relations::isRetirement);
  }

  private static double seconds(long micros) {
    return (double) micros / Times.SECOND;
  }
}
