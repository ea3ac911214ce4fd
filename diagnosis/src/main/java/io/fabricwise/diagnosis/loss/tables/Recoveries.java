package io.fabricwise.diagnosis.loss.tables;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Reason;
import io.fabricwise.rules.forwarding.Entry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Leaks that a recovery began: routing took a link or switch back into use because it was up, while
 * an entry still called it down. Whether packets were lost depends on whose clocks say so.
 */
public final class Recoveries {
  private final Ancestry ancestry;

  public Recoveries(Ancestry ancestry) {
    this.ancestry = ancestry;
  }

  /** Whether what began a leak cites the record that ended it, and so really came after that. */
  public boolean isOnlyClocks(Leak leak) {
    List<StateRecord> revived = leak.revivals();
    return revived.stream().anyMatch(Origins::isRecovery)
        && revived.equals(origins(leak.begunBy()));
  }

  /** Whether one recovery began and soon ended a leak, on two devices whose clocks may differ. */
  public boolean mayBeClocks(Leak leak) {
    if (!isBriefAndOnTwoDevices(leak)) {
      return false;
    }
    List<StateRecord> recoveries = origins(leak.revivals());
    return recoveries.stream().anyMatch(Origins::isRecovery)
        && recoveries.equals(origins(leak.begunBy()));
  }

  /** What is lacking if a leak is still open, and may yet turn out to be one of those. */
  public Optional<MissingEvidence> undecided(Leak leak) {
    if (!leak.isOpen() || !isBriefAndOnTwoDevices(leak)) {
      return Optional.empty();
    }
    Entry death = requireNonNull(Leak.death(leak.branch()));
    List<StateRecord> failures =
        origins(Ancestry.found(ancestry.records(List.of(requireNonNull(death.id())))));
    return origins(leak.begunBy()).stream()
        .filter(Origins::isRecovery)
        .filter(
            up -> failures.stream().anyMatch(down -> down.tuple().key().equals(up.tuple().key())))
        .findFirst()
        .map(
            _ ->
                MissingEvidence.of(leak.site().device(), Reason.IN_FLIGHT)
                    .avoidedBy(leak.from() - 1));
  }

  private static boolean isBriefAndOnTwoDevices(Leak leak) {
    return Leak.death(leak.branch()) != null
        && Transients.isShort(leak.from(), leak)
        && Stream.of(leak.branch(), leak.lastBranch())
            .map(Leak::death)
            .allMatch(death -> death != null && isBegunElsewhere(leak, death));
  }

  private static boolean isBegunElsewhere(Leak leak, Entry death) {
    String device = requireNonNull(death.id()).device();
    return leak.begunBy().stream().anyMatch(each -> !each.device().equals(device));
  }

  private List<StateRecord> origins(List<StateRecord> records) {
    return Origins.of(ancestry, records).value();
  }
}
