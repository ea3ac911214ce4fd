package io.fabricwise.simulator.run;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fabricwise.agent.Device;
import io.fabricwise.model.RecordId;
import io.fabricwise.simulator.dataplane.DataPlane;
import io.fabricwise.simulator.dataplane.Reporter;
import io.fabricwise.simulator.dataplane.Reporter.Written;
import io.fabricwise.simulator.hosts.Call;
import io.fabricwise.simulator.hosts.Call.Nothing;
import io.fabricwise.simulator.hosts.Codec;
import io.fabricwise.simulator.hosts.Hosts;
import io.fabricwise.simulator.traffic.Sender;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the devices of all shares have written, for the {@link Auditor} to hold the recorders to.
 */
final class Samples {
  private static final double WATCH_SECONDS = 0.5;

  record Acknowledged(String device, long seq) {}

  private static final Codec<Written> WRITTEN =
      new Codec<>(
          (out, written) -> {
            Codec.ID.write(out, written.id());
            out.tuple(written.tuple());
          },
          in -> new Written(Codec.ID.read(in), in.tuple()));
  private static final Call<Nothing, List<Written>> RECORD =
      Call.query("sample-record", WRITTEN.list());
  private static final Call<Nothing, List<Sender.Sample>> PACKET =
      Call.query("sample-packet", Codec.json(Sender.Sample.class).list());
  private static final Call<RecordId, Boolean> IS_SAVED =
      new Call<>("is-saved", Codec.ID, Codec.TRUTH);
  private static final Call<Double, List<String>> SILENT =
      new Call<>("silent", Codec.SECONDS, Codec.TEXT.list());
  private static final Call<Nothing, List<Acknowledged>> ACKNOWLEDGED =
      Call.query("acknowledged", Codec.json(Acknowledged.class).list());

  private final Playback playback;
  private final Hosts hosts;
  private final DataPlane network;
  private final Random random;

  /** The incarnation that wrote each sampled record, which a crash may have replaced since. */
  private final Map<RecordId, Device> writers = new ConcurrentHashMap<>();

  private final Map<Reporter, Double> silentSince = new ConcurrentHashMap<>();

  Samples(Playback playback) {
    this.playback = playback;
    hosts = playback.simulation.hosts;
    network = playback.simulation.network;
    random = new Random(playback.simulation.plan.scenario().seed() + hosts.here());
    hosts.serve(RECORD, _ -> any(network.reporters()).flatMap(this::latest).stream().toList());
    hosts.serve(PACKET, _ -> playback.simulation.traffic.sample(random).stream().toList());
    hosts.serve(IS_SAVED, id -> requireNonNull(writers.get(id)).acknowledgedSeq() >= id.seq());
    hosts.serve(SILENT, this::ownSilentSince);
    hosts.serve(
        ACKNOWLEDGED,
        _ ->
            network.reporters().stream()
                .map(each -> new Acknowledged(each.name(), each.device().acknowledgedSeq()))
                .toList());
  }

  private <T> Optional<T> any(List<T> items) {
    return items.isEmpty()
        ? Optional.empty()
        : Optional.of(items.get(random.nextInt(items.size())));
  }

  private Optional<Written> latest(Reporter device) {
    Device writer = device.device();
    Written latest = device.latest();
    if (latest == null || writer != device.device()) {
      return Optional.empty();
    }
    writers.put(latest.id(), writer);
    return Optional.of(latest);
  }

  /** Runs until the run ends. */
  void watchSilences() throws InterruptedException {
    List<Reporter> devices = network.reporters();
    while (playback.until(playback.seconds() + WATCH_SECONDS)) {
      Double now = playback.seconds();
      for (Reporter device : devices) {
        silentSince.compute(
            device, (_, since) -> device.silent() ? requireNonNullElse(since, now) : null);
      }
    }
  }

  private List<String> ownSilentSince(double seconds) {
    return silentSince.entrySet().stream()
        .filter(each -> each.getValue() <= seconds && each.getKey().silent())
        .map(each -> each.getKey().name())
        .toList();
  }

  /** The newest change of one of the share's devices, if it has one. */
  List<Written> record(int share) {
    return hosts.call(share, RECORD, Nothing.NOTHING);
  }

  /** One of the latest packets that ended in the share, if any has. */
  List<Sender.Sample> packet(int share) {
    return hosts.call(share, PACKET, Nothing.NOTHING);
  }

  boolean isAcknowledged(int share, Written sampled) {
    return hosts.call(share, IS_SAVED, sampled.id());
  }

  /** The devices that have been cut off or powered off since this second of the run. */
  List<String> silentSince(double seconds) {
    return hosts.all(SILENT, seconds).stream().flatMap(List::stream).sorted().toList();
  }

  /** By device, the last record of its incarnation that is acknowledged. */
  Map<String, Long> acknowledged() {
    Map<String, Long> all = new TreeMap<>();
    hosts
        .all(ACKNOWLEDGED)
        .forEach(share -> share.forEach(each -> all.put(each.device(), each.seq())));
    return all;
  }
}
