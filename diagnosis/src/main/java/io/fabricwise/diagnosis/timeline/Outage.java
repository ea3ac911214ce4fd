package io.fabricwise.diagnosis.timeline;

import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.Collection;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One class's unbroken loss over {@code [from, to)}. If more of its paths fail for a time, that is
 * a further outage within it.
 *
 * @param earliest the soonest that it can have begun: {@code from} if its beginning was seen
 * @param to {@link Timeline#OPEN} if it lasts as long as the timeline
 * @param onceWorked whether the class is known to have been delivered before it
 */
public record Outage(
    HeaderClass headerClass, long earliest, long from, long to, boolean onceWorked) {
  public static final Comparator<Outage> BY_END =
      Comparator.comparingLong(Outage::to).thenComparingLong(Outage::from);

  public static HeaderSet headers(Collection<Outage> outages) {
    return HeaderSet.of(
        outages.stream().flatMap(each -> each.headerClass.headers().parts().stream()).toList());
  }

  /** When the first of some outages began; null if that is not known. */
  public static @Nullable Long beginning(Collection<Outage> outages) {
    long first = outages.stream().mapToLong(Outage::from).min().orElseThrow();
    return outages.stream().allMatch(each -> each.earliest >= first) ? first : null;
  }

  /** Whether {@code from} is known to be its beginning. */
  public boolean isDated() {
    return earliest == from;
  }

  public boolean isOpen() {
    return to == Timeline.OPEN;
  }

  public boolean covers(long time) {
    return from <= time && time < to;
  }

  /** Whether all the class's history is kept, and shows no delivery before it. */
  public boolean neverWorked() {
    return !onceWorked && headerClass.timeline().isWhole();
  }
}
