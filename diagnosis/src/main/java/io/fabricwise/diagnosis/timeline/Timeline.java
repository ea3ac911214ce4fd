package io.fabricwise.diagnosis.timeline;

import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.StateRecord;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One header space, divided into classes, each with its segments and outages. */
public final class Timeline {
  public static final long OPEN = Long.MAX_VALUE;

  private final Forwarding forwarding;
  private final List<Forwarding.Step> steps;
  private final long[] starts;
  private final List<HeaderClass> classes;
  private final List<Outage> outages;

  public Timeline(Forwarding forwarding) {
    this.forwarding = forwarding;
    steps = forwarding.steps();
    starts = steps.stream().mapToLong(Forwarding.Step::from).toArray();
    Segmenter segmenter = new Segmenter(forwarding, steps);
    classes =
        segmenter.classes().stream()
            .map(headers -> new HeaderClass(this, headers, segmenter.segments(headers)))
            .toList();
    outages = classes.stream().flatMap(each -> each.outages().stream()).toList();
  }

  /** The same, from further back if that can be known. Its classes may be finer. */
  public Optional<Timeline> longer() {
    return forwarding.longer().map(Timeline::new);
  }

  public HeaderSpace headers() {
    return forwarding.headers();
  }

  public List<HeaderClass> classes() {
    return classes;
  }

  public List<Outage> outages() {
    return outages;
  }

  /** The headers of all its classes but these. */
  public HeaderSet headersBut(Set<HeaderClass> some) {
    return HeaderSet.of(
        classes.stream()
            .filter(each -> !some.contains(each))
            .flatMap(each -> each.headers().parts().stream())
            .toList());
  }

  boolean isWhole() {
    return forwarding.isWhole();
  }

  /** The branches of the loss that lasts, at a moment. */
  public List<Branch> lostAt(long time) {
    return stepAt(time).map(Forwarding.Step::lost).orElse(List.of());
  }

  /** The switches on the way whose tables were not known at a moment. */
  public Set<String> unknownAt(long time) {
    return stepAt(time).<Set<String>>map(Forwarding.Step::unknown).orElse(Set.of());
  }

  /** The records that took effect at just this moment. */
  public List<StateRecord> changesAt(long time) {
    return stepAt(time)
        .filter(step -> step.from() == time)
        .map(Forwarding.Step::changes)
        .orElse(List.of());
  }

  /** See {@link Forwarding#wouldLose}. */
  public boolean wouldLose(Branch branch, long time, Set<Site> without) {
    return forwarding.wouldLose(branch, time, without);
  }

  /** See {@link Forwarding#blocksAll}. */
  public boolean blocksAll(String device, HeaderSpace arriving, long time) {
    return forwarding.blocksAll(device, arriving, time);
  }

  /** Whether nothing can be known of the time before it. */
  public boolean isLongest() {
    return forwarding.isWhole() || forwarding.longer().isEmpty();
  }

  private Optional<Forwarding.Step> stepAt(long time) {
    int found = Arrays.binarySearch(starts, time);
    int index = found >= 0 ? found : -found - 2;
    return index >= 0 && time < steps.get(index).to()
        ? Optional.of(steps.get(index))
        : Optional.empty();
  }
}
