package io.fabricwise.simulator.run.check;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.history.Reason;
import io.fabricwise.simulator.dataplane.Reporter.Written;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads acknowledged records back. A reply shows a record, denies it, or cannot tell. Only the last
 * kind is asked again, so no later reply makes up for a denial. Thread-safe.
 */
final class ReadBack {
  private static final Duration RETRY = Duration.ofMillis(200);

  sealed interface Finding {}

  record Shown() implements Finding {}

  record Denied(String how) implements Finding {}

  /** The request failed, or the reply says that the node may lack the record. */
  record Unknown(String why) implements Finding {}

  interface Probe {
    Finding run() throws IOException, InterruptedException;
  }

  /** Zero once it has run out: the promise has failed then, and the other checks need not wait. */
  private volatile Duration patience;

  ReadBack(Duration patience) {
    this.patience = patience;
  }

  /** Empty if it is shown, and otherwise what was seen. */
  String complaint(String subject, Probe probe) throws InterruptedException {
    long beganNanos = System.nanoTime();
    for (int tries = 1; ; tries++) {
      Finding finding = once(probe);
      Duration waited = Duration.ofNanos(System.nanoTime() - beganNanos);
      if (!(finding instanceof Unknown(String why))) {
        return complaint(subject, finding);
      } else if (waited.compareTo(patience) >= 0) {
        patience = Duration.ZERO;
        return complaint(
            subject,
            new Unknown("%s (%d tries in %d s)".formatted(why, tries, waited.toSeconds())));
      }
      Thread.sleep(RETRY);
    }
  }

  static String complaint(String subject, Finding finding) {
    return switch (finding) {
      case Shown _ -> "";
      case Denied(String how) -> subject + " is MISSING: " + how;
      case Unknown(String why) -> subject + " could not be read: " + why;
    };
  }

  private static Finding once(Probe probe) throws InterruptedException {
    try {
      return probe.run();
    } catch (BadInputException e) {
      return new Denied(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return new Unknown(e.toString());
    }
  }

  static Finding record(ClusterApi nodes, Written written)
      throws IOException, InterruptedException {
    RecordId id = written.id();
    Explanation found = ClusterApi.await(nodes.explain(id.toString()));
    Optional<Vertex> shown = found.vertices().stream().filter(it -> it.id().equals(id)).findAny();
    if (shown.isPresent()) {
      return shown.get().tuple().equals(written.tuple())
          ? new Shown()
          : new Denied("its id holds " + shown.get().tuple() + ", and not " + written.tuple());
    }
    // A node gives any other reason only once it has checked with its peers.
    return found.missing().contains(new Missing(id.device(), Reason.UNREACHABLE))
        ? new Unknown("its device is unreachable")
        : new Denied("the answer lacks it, and names " + found.missing());
  }

  /**
   * Compares each device's count in {@code status} with what was acknowledged before the first
   * reply. A count holds only through the device's mark, which may be older than that.
   */
  static final class Counts implements Probe {
    private final ClusterApi nodes;
    private final Map<String, Long> open;
    private final Map<String, Finding> findings = new LinkedHashMap<>();
    private @Nullable Instant acknowledgedBy;

    Counts(ClusterApi nodes, Map<String, Long> acknowledged) {
      this.nodes = nodes;
      open = new LinkedHashMap<>(acknowledged);
    }

    /** By device, the last finding. Empty if no request was answered. */
    Map<String, Finding> findings() {
      return findings;
    }

    /** Unknown while any device's count is. */
    @Override
    public Finding run() throws IOException, InterruptedException {
      Status status = ClusterApi.await(nodes.status());
      Instant by = acknowledgedBy == null ? status.time() : acknowledgedBy;
      acknowledgedBy = by;
      Map<String, Status.Device> listed = new LinkedHashMap<>();
      status.devices().forEach(device -> listed.put(device.device(), device));
      open.forEach(
          (name, wanted) ->
              findings.put(name, compare(wanted, listed.get(name), status.complete(), by)));
      open.keySet().removeIf(name -> !(findings.get(name) instanceof Unknown));
      return open.isEmpty() ? new Shown() : new Unknown(open.size() + " devices are unsettled");
    }

    private static Finding compare(
        long wanted, Status.@Nullable Device device, boolean allListed, Instant acknowledgedBy) {
      if (wanted <= (device == null ? 0 : device.records())) {
        return new Shown();
      } else if (device == null) {
        String seen = wanted + " were acknowledged, and status does not list the device";
        return allListed ? new Denied(seen) : new Unknown(seen + ", nor claim to list all");
      }
      Instant mark = device.completeThrough();
      String seen =
          "%d were acknowledged by %s, and status counts %d, complete through %s"
              .formatted(wanted, acknowledgedBy, device.records(), mark == null ? "no time" : mark);
      return mark == null || mark.isBefore(acknowledgedBy) ? new Unknown(seen) : new Denied(seen);
    }
  }
}
