package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Cause;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a citation of another device's key may mean, since two clocks may differ.
 *
 * <p>Order settles it first: each change that the key set off in the citing entry needs an edit of
 * its own. Then a value that the entry shares with one version alone. What is left is ambiguous.
 */
public final class NearbyEdits {
  private static final long SKEW = Durations.CLOCK_SKEW;

  /**
   * @param rivals later versions that the citation may mean just as well
   */
  public record Choice(StateRecord version, List<StateRecord> rivals) {}

  private final Citation citation;
  private final Coverage coverage;
  private final List<StateRecord> versions;
  private final List<StateRecord> edits;

  /**
   * @param found by {@link #around}
   */
  private NearbyEdits(Citation citation, Result<StateRecord> found) {
    this.citation = citation;
    coverage = found.coverage();
    versions =
        found.items().stream()
            .filter(each -> each.tuple().key().equals(citation.cause().key()))
            .toList();
    edits = changes(found, citation.cause().key());
  }

  /** Reaches far enough on to hold the edit behind any effect that is counted. */
  public static Read.Select around(Citation citation) {
    long time = citation.time();
    return citation.through(time + 2 * SKEW).during(time - SKEW, time + 2 * SKEW);
  }

  /** Empty if no edit but the one before the citation is near, or if some may be missing. */
  public static Optional<NearbyEdits> of(Citation citation, Result<StateRecord> around) {
    long time = citation.time();
    NearbyEdits nearby = new NearbyEdits(citation, around);
    List<StateRecord> near =
        nearby.edits.stream().filter(edit -> Math.abs(edit.time() - time) < SKEW).toList();
    boolean crowded = near.size() > 1 || (near.size() == 1 && near.getFirst().time() > time);
    boolean whole =
        around.coverage().holes().stream()
            .noneMatch(hole -> hole.from() <= time + SKEW && time - SKEW < hole.to());
    // A sweep takes an old removal, and the key's next edit would then pass for its first.
    boolean beginsRightly =
        around.coverage().expiredBefore() == 0 || nearby.current(nearby.edits).isPresent();
    return crowded && whole && beginsRightly ? Optional.of(nearby) : Optional.empty();
  }

  /** Reads what became of the citing entry at about that time. */
  public static Read.Select effects(StateRecord citing) {
    long time = citing.time();
    return new Citation(new Cause.ByKey(citing.device(), citing.tuple().key()), time - SKEW, true)
        .through(time + SKEW);
  }

  /**
   * Empty if the version that was current by the clocks is the one.
   *
   * @param entry what {@link #effects} found
   */
  public Optional<Choice> choose(StateRecord citing, Result<StateRecord> entry) {
    List<StateRecord> candidates = inOrder(citing, changes(entry, citing.tuple().key()));
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    StateRecord nearest = current(candidates).orElse(candidates.getFirst());
    List<StateRecord> open =
        new ArrayList<>(candidates.subList(candidates.indexOf(nearest), candidates.size()));
    // An entry that comes just after its key did is not put down to that key's going again.
    if (citing.op().adds() && nearest.op().adds() && nearest.time() > citing.time() - SKEW) {
      open.removeIf(each -> each.op().removes());
    }
    List<StateRecord> fitting = open.stream().filter(each -> fits(citing, each, open)).toList();
    Choice choice =
        fitting.size() == 1
            ? new Choice(fitting.getFirst(), List.of())
            : new Choice(nearest, open.subList(1, open.size()));
    if (!current(edits).equals(Optional.of(choice.version()))) {
      return Optional.of(choice);
    }
    // The edit may have been recorded again since, and a sweep keeps only that latest record.
    return current(versions.stream().filter(each -> !Citation.comesAfter(each, citing)).toList())
        .filter(_ -> !choice.rivals().isEmpty())
        .map(latest -> new Choice(latest, choice.rivals()));
  }

  private Optional<StateRecord> current(List<StateRecord> among) {
    return among.stream()
        .filter(each -> each.time() <= citation.time())
        .reduce((_, later) -> later);
  }

  /** The edits that leave one for each of the entry's earlier changes, and each of its later. */
  private List<StateRecord> inOrder(StateRecord citing, List<StateRecord> entry) {
    long time = citation.time();
    int upToIt = hasHadItsEffect(entry) ? 1 : 0;
    int after = 0;
    StateRecord before = null;
    for (StateRecord version : entry) {
      // An entry that is removed and written again may be following one edit.
      boolean again = before != null && before.op().removes() && isEffect(before);
      if (isEffect(version) && !again) {
        if (version.id().compareTo(citing.id()) <= 0) {
          upToIt++;
        } else if (version.time() + SKEW <= coverage.completeThrough()) {
          after++;
        }
      }
      before = version;
    }
    return IntStream.range(Math.max(0, upToIt - 1), edits.size() - after)
        .mapToObj(edits::get)
        .takeWhile(edit -> edit.time() < time + SKEW && !Citation.follows(edit, citing))
        .toList();
  }

  /** Whether a version of the entry is near the citing one, and was set off by the key. */
  private boolean isEffect(StateRecord version) {
    return version.time() > citation.time() - SKEW
        && version.causes().indexOf(citation.cause()) == 0;
  }

  /** Whether the key's version from before all these is the one that the entry then rested on. */
  private boolean hasHadItsEffect(List<StateRecord> entry) {
    long from = citation.time() - SKEW;
    long made = edits.getFirst().time();
    if (entry.size() < 2 || made > from) {
      return false;
    }
    StateRecord old = entry.getFirst();
    return old.time() <= from
        && old.causes().contains(citation.cause())
        && made - old.time() < Math.min(SKEW, entry.get(1).time() - made);
  }

  /** Whether the entry has a value that this version has, and none of the others. */
  private static boolean fits(StateRecord citing, StateRecord version, List<StateRecord> all) {
    Set<String> shared = values(version);
    all.stream()
        .filter(other -> !other.equals(version))
        .forEach(other -> shared.removeAll(values(other)));
    Set<String> own = values(citing);
    citing.tuple().keyFields().values().forEach(value -> own.add(value.toString()));
    shared.retainAll(own);
    return citing.op().adds() && !shared.isEmpty();
  }

  private static Set<String> values(StateRecord record) {
    Set<String> values = new HashSet<>();
    if (record.op().adds()) {
      record.tuple().valueFields().values().forEach(value -> values.add(value.toString()));
    }
    return values;
  }

  /** A key's versions, without those that only say the same again. */
  private static List<StateRecord> changes(Result<StateRecord> found, Tuple.Key key) {
    List<StateRecord> changes = new ArrayList<>();
    for (StateRecord version : found.items()) {
      if (version.tuple().key().equals(key)
          && (changes.isEmpty() || !Objects.equals(held(changes.getLast()), held(version)))) {
        changes.add(version);
      }
    }
    return changes;
  }

  private static @Nullable Tuple held(StateRecord version) {
    return version.op().adds() ? version.tuple() : null;
  }
}
