package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the reads of one question that asked for removals which a sweep has forgotten. */
final class ForgottenReads {
  private final History history;
  private final Set<String> devices = new TreeSet<>();
  private @Nullable List<StateRecord> racks;

  ForgottenReads(History history) {
    this.history = history;
  }

  void note(Read.Select select, Coverage coverage) {
    if (coverage.forgotten().mayHide(select) || unlistedMayHide(select, coverage)) {
      devices.add(select.device());
    }
  }

  /** A sweep that listed nothing still spared the blocks of the racks that it knew. */
  private boolean unlistedMayHide(Read.Select select, Coverage coverage) {
    Prefix wanted =
        coverage.forgotten().unlisted() && select.withRemoved()
            ? Forgotten.destinationOf(select)
            : null;
    if (wanted == null) {
      return false;
    } else if (racks == null) {
      racks =
          history
              .read(
                  new Read.Select(
                      Relations.INVENTORY_DEVICE, Relations.RACK, KeyFilter.ALL, 0, history.now()))
              .items();
    }
    // It forgot nothing before there was a rack, nor before the device had begun to record.
    long knownBy = racks.isEmpty() ? 0 : Math.max(racks.getFirst().time(), coverage.began());
    return racks.stream()
        .filter(rack -> rack.time() <= knownBy)
        .map(rack -> rack.tuple().find("prefix"))
        .map(value -> value == null ? null : KeyFilter.prefixOf(value))
        .noneMatch(rack -> rack != null && Forgotten.blockOf(rack).contains(wanted));
  }

  Stream<Missing> missing() {
    return devices.stream().map(device -> new Missing(device, Reason.EXPIRED));
  }
}
