package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Value;
import io.fabricwise.rules.forwarding.Entry;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tables without the entries for other protocols than one.
 *
 * @param met is told the protocol of each such entry that a trace reads
 */
public record ProtocolTables(String protocol, TableSource all, Consumer<String> met)
    implements TableSource {
  /** Stands for every protocol that no deny names. */
  public static final String REST = "";

  @Override
  public void load(List<Probe> probes) {
    all.load(probes);
  }

  @Override
  public @Nullable List<Entry> atHand(Probe probe) {
    List<Entry> entries = all.atHand(probe);
    return entries == null ? null : entries.stream().filter(this::applies).toList();
  }

  private boolean applies(Entry entry) {
    Value only = entry.tuple().find(Relations.ONLY_PROTOCOL);
    if (only == null || only.toString().equals(protocol)) {
      return true;
    }
    met.accept(only.toString());
    return false;
  }
}
