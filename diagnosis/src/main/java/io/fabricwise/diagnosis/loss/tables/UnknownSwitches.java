package io.fabricwise.diagnosis.loss.tables;

import com.google.common.collect.ForwardingSet;
import com.google.common.collect.Iterables;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The switches on a path whose tables are not known at a moment. When every spine has had a gap,
 * each makes steps of its own, and of nearly all it matters only whether there is any such switch.
 */
final class UnknownSwitches extends ForwardingSet<String> {
  private final PathHistory path;
  private final PathHistory.Phase phase;
  private final Map<String, Coverage> patchy;
  private final long time;
  private final boolean isEmpty;
  private @Nullable Set<String> all;

  /**
   * @param patchy the devices that are not known at some moment, in order
   */
  UnknownSwitches(PathHistory path, Map<String, Coverage> patchy, long time) {
    this.path = path;
    this.patchy = patchy;
    this.time = time;
    phase = path.at(time);
    isEmpty = phase.unmodelled().isEmpty() && !Iterables.any(patchy.entrySet(), this::isUnknown);
  }

  /** A switch that is only behind is missing from then on, so the answer is incomplete anyway. */
  private boolean isUnknown(Map.Entry<String, Coverage> device) {
    return device.getValue().unseenDuring(time, time).orElse(Reason.LAGGING) != Reason.LAGGING
        && phase.switches().contains(device.getKey())
        && !path.silence(device.getKey()).contains(time);
  }

  @Override
  public boolean isEmpty() {
    return isEmpty;
  }

  @Override
  protected Set<String> delegate() {
    if (all == null) {
      Set<String> found = new HashSet<>();
      phase.unmodelled().forEach(place -> found.add(place.device()));
      patchy.entrySet().stream().filter(this::isUnknown).forEach(it -> found.add(it.getKey()));
      all = found;
    }
    return all;
  }
}
