package io.fabricwise.adapters.inventory;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.fabricwise.adapters.Caveats;
import io.fabricwise.agent.Device;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Makes one {@code link_down} event of what a link's two ends report. Any thread may call it. */
public final class LinkMonitor {
  private final Device monitor;
  private final Map<List<String>, Report> latest = new HashMap<>();

  /** For each link that is down, the ends that have said so. */
  private final SetMultimap<List<String>, String> reporters = HashMultimap.create();

  private record Report(boolean down, Tuple tuple, RecordId event) {}

  public LinkMonitor(Device monitor) {
    this.monitor = monitor;
  }

  /** Records the failures again, in the incarnation that {@link Device#onRestart} named. */
  public synchronized void restate(long incarnation) {
    latest.replaceAll((ends, report) -> report.down() ? recordDown(ends, report.tuple()) : report);
    monitor.restated(incarnation);
  }

  /** Returns the failure, for the device's {@code port_down} to cite. */
  public synchronized RecordId down(String device, String peer) {
    reporters.put(ends(device, peer), device);
    return down(ends(device, peer), tuple(ends(device, peer)));
  }

  /** Likewise, for a failure that neither end reported as such. */
  public RecordId inferDown(String device, String peer, String from) {
    return down(ends(device, peer), Caveats.inferred(tuple(ends(device, peer)), from));
  }

  private synchronized RecordId down(List<String> ends, Tuple failure) {
    Report report = latest.get(ends);
    if (report == null || !report.down()) {
      report = recordDown(ends, failure);
      latest.put(ends, report);
    }
    return report.event();
  }

  private Report recordDown(List<String> ends, Tuple failure) {
    return new Report(true, failure, monitor.insert(failure, event(Source.Event.LINK_DOWN, ends)));
  }

  /**
   * Returns the repair, for the removal of the device's {@code port_down} to cite. It is empty if
   * the link has never been down.
   */
  public synchronized Optional<RecordId> up(String device, String peer) {
    List<String> ends = ends(device, peer);
    reporters.removeAll(ends);
    Report report = latest.get(ends);
    if (report != null && report.down()) {
      report =
          new Report(
              false, tuple(ends), monitor.delete(tuple(ends), event(Source.Event.LINK_UP, ends)));
      latest.put(ends, report);
    }
    return Optional.ofNullable(report).map(Report::event);
  }

  /** For an end that is found up: that is no repair of what only the other end has reported. */
  public synchronized Optional<RecordId> stillUp(String device, String peer) {
    Set<String> down = reporters.get(ends(device, peer));
    return down.isEmpty() || down.contains(device) ? up(device, peer) : Optional.empty();
  }

  private static List<String> ends(String one, String other) {
    return Stream.of(one, other).sorted().toList();
  }

  private static Tuple tuple(List<String> ends) {
    return Tuple.of(Relations.LINK_DOWN, Map.of("a", ends.get(0), "b", ends.get(1)), Map.of());
  }

  private static Source event(String name, List<String> ends) {
    return new Source.Event(name, ends, "");
  }
}
