package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.Entry;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Some tables, had they lacked some entries. */
record TablesWithout(TableSource recorded, BiPredicate<String, Tuple> leftOut)
    implements TableSource {
  @Override
  public void load(List<Probe> probes) {
    recorded.load(probes);
  }

  @Override
  public @Nullable List<Entry> atHand(Probe probe) {
    List<Entry> entries = recorded.atHand(probe);
    return entries == null
        ? null
        : entries.stream().filter(entry -> !leftOut.test(probe.device(), entry.tuple())).toList();
  }
}
