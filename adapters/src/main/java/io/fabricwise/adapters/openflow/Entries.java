package io.fabricwise.adapters.openflow;

import io.fabricwise.agent.Device;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Tuple;
import java.util.List;

/**
 * Records changes to a switch's entries as of one time. The switch may have made them as one
 * bundle, and no state between them is to be recorded that never was.
 */
record Entries(Device device, long time) {
  /** Each record gets the time at which it is written. */
  static Entries now(Device device) {
    return new Entries(device, Long.MAX_VALUE);
  }

  /** Adds before it removes, so that no loss is recorded that never happened. */
  void replace(List<Tuple> before, List<Tuple> now, String rule, List<Cause> causes) {
    for (Tuple tuple : now.stream().filter(each -> !before.contains(each)).toList()) {
      if (causes.isEmpty()) {
        device.insertAt(time, tuple, null);
      } else {
        device.deriveAt(time, tuple, rule, causes);
      }
    }
    List<Tuple.Key> kept = before.isEmpty() ? List.of() : now.stream().map(Tuple::key).toList();
    for (Tuple tuple : before.stream().filter(each -> !kept.contains(each.key())).toList()) {
      if (causes.isEmpty()) {
        device.deleteAt(time, tuple, null);
      } else {
        device.underiveAt(time, tuple, rule, causes);
      }
    }
  }
}
