package io.fabricwise.diagnosis.read;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which version holds of a key that is written in several spellings, and which records decide that.
 * Questions and sweeps both go by it.
 *
 * <p>Spellings with the same value state one entry twice, and it lasts until each is removed. A
 * version with another value replaces them all. So does a removal in a spelling that is not held.
 */
public final class SpellingsInForce {
  /** A spelling's last addition, and what has become of it. */
  private static final class Addition {
    final StateRecord version;

    /** Its writer holds it until this, whether or not it is still in force. */
    @Nullable RecordId removal;

    /** The record in another spelling that put it out of force. */
    @Nullable StateRecord overruledBy;

    Addition(StateRecord version) {
      this.version = version;
    }

    boolean isInForce() {
      return removal == null && overruledBy == null;
    }
  }

  private final SequencedMap<Tuple.Key, Addition> additions = new LinkedHashMap<>();
  private final Map<Tuple.Key, RecordId> lastOfSpelling = new LinkedHashMap<>();
  private long incarnation;

  /**
   * @param current the key's version from now on
   * @param removesOthers it is a removal in a spelling that is not held, and ends those that were
   * @param restsOn the earlier records without which it would be read otherwise
   */
  public record Outcome(StateRecord current, boolean removesOthers, List<RecordId> restsOn) {}

  /** Takes the next version in stream order, in its plain spelling. */
  public Outcome add(Tuple.Key spelling, StateRecord plain) {
    if (plain.id().incarnation() != incarnation) {
      incarnation = plain.id().incarnation();
      additions.clear();
    }
    lastOfSpelling.put(spelling, plain.id());
    if (plain.op().adds()) {
      inForce().stream()
          .filter(other -> !other.version.tuple().equals(plain.tuple()))
          .forEach(other -> other.overruledBy = plain);
      additions.putLast(spelling, new Addition(plain));
      return new Outcome(plain, false, List.of());
    }
    Addition own = additions.get(spelling);
    List<RecordId> restsOn = new ArrayList<>();
    if (own != null) {
      restsOn.add(own.version.id());
      Stream.ofNullable(own.removal).forEach(restsOn::add);
    }
    overruling().filter(each -> each.op().adds()).forEach(each -> restsOn.add(each.id()));
    if (own == null || own.removal != null) {
      List<Addition> ended = inForce();
      ended.forEach(other -> other.overruledBy = plain);
      return new Outcome(plain, !ended.isEmpty(), restsOn);
    }
    own.removal = plain.id();
    List<Addition> left = inForce();
    StateRecord current = left.isEmpty() ? plain : left.getLast().version;
    restsOn.add(current.id());
    return new Outcome(current, false, restsOn);
  }

  /** With these and all that they rest on, later versions are read as with the whole history. */
  public List<RecordId> decisive() {
    List<RecordId> ids = new ArrayList<>(lastOfSpelling.values());
    overruling().forEach(each -> ids.add(each.id()));
    return ids;
  }

  /** The records without which a spelling that is still held would seem to be in force. */
  private Stream<StateRecord> overruling() {
    return additions.values().stream()
        .filter(each -> each.removal == null)
        .flatMap(each -> Stream.ofNullable(each.overruledBy));
  }

  private List<Addition> inForce() {
    return additions.values().stream().filter(Addition::isInForce).toList();
  }
}
