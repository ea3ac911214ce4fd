package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNullElse;

import io.fabricwise.diagnosis.trace.Fanout;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.SwitchClass;
import io.fabricwise.diagnosis.trace.SwitchTables;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.Exit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For a guess: whatever would take a read is empty. */
record IndexedOnly(TableSource tables) implements TableSource {
  @Override
  public void load(List<Probe> probes) {}

  @Override
  public List<Entry> atHand(Probe probe) {
    return requireNonNullElse(tables.atHand(probe), List.of());
  }

  @Override
  public SwitchTables of(String device) {
    SwitchTables own = tables.of(device);
    return new SwitchTables() {
      @Override
      public List<Entry> atHand(String relation, KeyFilter filter) {
        return requireNonNullElse(own.atHand(relation, filter), List.of());
      }

      @Override
      public @Nullable Fanout fanout(Exit exit) {
        return own.fanout(exit);
      }
    };
  }

  @Override
  public @Nullable SwitchClass classOf(List<String> switches, List<Probe> looks) {
    return tables.classOf(switches, looks);
  }
}
