package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Cause;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a citation of another device's key may mean, since two clocks may differ.
 *
 * <p>Order settles it first: each change that the key set off in the citing entry needs an edit of
 * its own. Then a field in which they differ, and one alone has the entry's value. What is left is
 * ambiguous. Where edits may be missing, order settles nothing.
 */
public final class NearbyEdits {
  private static final long SKEW = Durations.CLOCK_SKEW;

  /**
   * @param rivals other versions that the citation may mean just as well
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

  /**
   * What a sweep must keep: without a later edit, the citation would pass for a clear one. One is
   * enough for that, and a busy key has thousands.
   */
  public static List<Read.Select> toKeep(Citation citation) {
    Read.Select instant = citation.withinTheInstant();
    long last = citation.time() + SKEW - 1;
    return citation.own() ? List.of(instant) : List.of(instant, instant.during(last, last));
  }

  /**
   * Empty if no edit but the one before the citation is near.
   *
   * @param current the version at the citation's time. Only that read shows whether it was swept
   */
  public static Optional<NearbyEdits> of(
      Citation citation, Result<StateRecord> current, Result<StateRecord> around) {
    long time = citation.time();
    NearbyEdits nearby = new NearbyEdits(citation, around);
    List<StateRecord> near =
        nearby.edits.stream().filter(edit -> Math.abs(edit.time() - time) < SKEW).toList();
    boolean crowded = near.size() > 1 || (near.size() == 1 && near.getFirst().time() > time);
    return crowded && !nearby.mayLackCurrent(current) ? Optional.of(nearby) : Optional.empty();
  }

  private boolean mayLackEdits() {
    long time = citation.time();
    return coverage.holes().stream()
        .anyMatch(hole -> hole.from() <= time + SKEW && time - SKEW < hole.to());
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
    List<StateRecord> ordered = inOrder(citing, changes(entry, citing.tuple().key()));
    List<StateRecord> candidates = mayLackEdits() ? inOrder(citing, List.of()) : ordered;
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    StateRecord nearest = current(candidates).orElse(candidates.getFirst());
    List<StateRecord> open =
        new ArrayList<>(candidates.subList(candidates.indexOf(nearest), candidates.size()));
    // An entry that comes or goes just after its key did is not put down to the opposite.
    boolean adds = citing.op().adds();
    if (nearest.op().adds() == adds && nearest.time() > citing.time() - SKEW) {
      open.removeIf(each -> each.op().adds() != adds);
    }
    if (mayLackEdits() && !ordered.isEmpty() && ordered.getLast().time() < nearest.time()) {
      open.add(ordered.getLast());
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

  /** Whether even the version that was current by the clocks may be missing. */
  private boolean mayLackCurrent(Result<StateRecord> current) {
    long floor = coverage.expiredBefore();
    boolean found = !changes(current, citation.cause().key()).isEmpty();
    // A sweep takes an old removal, and the key's next edit would then pass for its first.
    return (floor > 0 && !(found && current(edits).isPresent()))
        || (mayLackEdits() && coverage.unknownToCitation(citation.time(), found).isPresent())
        || (citation.mayHaveBeenSwept(coverage)
            && versions.stream()
                .anyMatch(each -> citation.time() < each.time() && each.time() <= floor));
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
    boolean cameBack =
        IntStream.range(0, edits.size() - 1)
            .mapToObj(edits::get)
            .anyMatch(edit -> edit.op().removes() && edit.time() > time - 2 * SKEW);
    StateRecord before = null;
    for (StateRecord version : entry) {
      // An entry that is removed and written again may be following one edit, unless its key was.
      boolean again = !cameBack && before != null && before.op().removes() && isEffect(before);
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

  /** Whether a field of this version has the entry's value, and another in all the others. */
  private static boolean fits(StateRecord citing, StateRecord version, List<StateRecord> all) {
    List<Map<String, Value>> others =
        all.stream()
            .filter(other -> other.op().adds() && !other.equals(version))
            .map(other -> other.tuple().valueFields())
            .toList();
    return citing.op().adds()
        && version.op().adds()
        && version.tuple().valueFields().entrySet().stream()
            .filter(field -> has(citing.tuple(), field.getKey(), field.getValue()))
            .anyMatch(
                field ->
                    others.stream()
                        .map(other -> other.get(field.getKey()))
                        .allMatch(value -> value != null && !value.equals(field.getValue())));
  }

  /** Unrelated fields share a number or a flag too often, so those count only by their name. */
  private static boolean has(Tuple entry, String name, Value value) {
    boolean byName = value instanceof Value.Int || value instanceof Value.Bool;
    return Stream.of(entry.keyFields(), entry.valueFields())
        .flatMap(fields -> fields.entrySet().stream())
        .filter(field -> !byName || field.getKey().equals(name))
        .anyMatch(field -> field.getValue().toString().equals(value.toString()));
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
