package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.List;

/**
 * A switch that is watched from outside has its changes dated as they are heard of. So the order in
 * which one change reached several such switches is not known, nor is any loss between the first
 * and the last. Nor is the order of two switches' changes that fall between the same listings.
 */
public final class HeardOrder {
  private HeardOrder() {}

  /** Whether the tables do not prove the spell. */
  public static boolean mayExplain(Marks history, Ancestry ancestry, Spell spell) {
    return spell.ended() - spell.began() <= Durations.TRANSIENT
        && (liesWithinOneChange(history, ancestry, spell)
            || spell.leaks().stream().allMatch(leak -> mayHaveEndedFirst(history, leak)));
  }

  /** Whether no listing of the switches that ended a leak was made while it lasted. */
  private static boolean mayHaveEndedFirst(Marks history, Leak leak) {
    List<String> beginners = leak.begunBy().stream().map(StateRecord::device).toList();
    return !beginners.isEmpty()
        && !leak.endedBy().isEmpty()
        && leak.endedBy().stream()
            .allMatch(
                end ->
                    !beginners.contains(end.device())
                        && isWatchedFromOutside(history, end.device(), leak.from())
                        && earliest(history, end) < leak.from());
  }

  /** The earliest time at which a change may have been made. */
  private static long earliest(Marks history, StateRecord change) {
    return history
        .read(Read.Select.at(change.device(), Relations.LISTING, KeyFilter.ALL, change.time()))
        .items()
        .stream()
        .mapToLong(listing -> listing.tuple().number("previous"))
        .max()
        .orElse(change.time());
  }

  private static boolean liesWithinOneChange(Marks history, Ancestry ancestry, Spell spell) {
    List<StateRecord> first = spell.leaks().getFirst().begunBy();
    List<StateRecord> last = spell.last().endedBy();
    if (!spell.leaks().stream().allMatch(leak -> Leak.mayBeRerouting(leak.site().outcome()))
        || first.isEmpty()
        || last.isEmpty()
        || !isWatchedFromOutside(history, spell.last().site().device(), spell.began())) {
      return false;
    }
    // Where a chain of triggers breaks off, it stays a spell, whose answer says what is missing.
    List<StateRecord> ending = Origins.of(ancestry, last).value();
    return !ending.isEmpty()
        && ending.stream().allMatch(Origins::isChange)
        && Origins.of(ancestry, first).value().containsAll(ending);
  }

  public static boolean isWatchedFromOutside(Marks history, String device, long time) {
    return !history
        .read(new Read.Select(device, Relations.UNSEEN, KeyFilter.ALL, time, time))
        .items()
        .isEmpty();
  }
}
