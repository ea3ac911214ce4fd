package io.fabricwise.diagnosis.trace;

import static java.util.Objects.requireNonNull;

import io.fabricwise.rules.forwarding.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole fabric's tables at one moment. Besides the switches' own relations, a trace reads
 * {@code switch_down} on the monitors. It reads ahead, so some probes turn out not to matter.
 */
public interface TableSource {
  /**
   * Puts the probes' entries at hand, in one batch. The probes may repeat, or be at hand already.
   */
  void load(List<Probe> probes);

  /**
   * The entries that pass the probe's filter, and perhaps more of the relation; null if they have
   * to be loaded first. The same list, for as long as they stay the same, spares a trace much work.
   */
  @Nullable List<Entry> atHand(Probe probe);

  default List<List<Entry>> read(List<Probe> probes) {
    load(probes);
    return probes.stream().map(probe -> requireNonNull(atHand(probe))).toList();
  }
}
