package io.fabricwise.recorder.upkeep;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fabricwise.diagnosis.read.SpellingsInForce;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.Tuple;
import io.fabricwise.recorder.store.block.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one device's keys that have several spellings as questions do. It is given them in order.
 */
final class RespelledKeys {
  private static final class Key {
    final SpellingsInForce spellings = new SpellingsInForce();
    @Nullable StateRecord current;
    @Nullable StateRecord firstAlike;
    @Nullable StateRecord replaced;
  }

  private final Map<Tuple.Key, Key> keys = new HashMap<>();

  /** Returns the earlier records without which this one would be read otherwise. */
  @CanIgnoreReturnValue
  List<RecordId> add(StreamId stream, long seq, Row row) {
    RecordId id = new RecordId(stream.device(), stream.incarnation(), seq);
    StateRecord plain = row.plain().decode(id);
    Key key = keys.computeIfAbsent(plain.tuple().key(), _ -> new Key());
    SpellingsInForce.Outcome outcome = key.spellings.add(row.decode(id).tuple().key(), plain);
    if (key.current == null || !saySame(key.current, outcome.current())) {
      key.replaced = key.current;
      key.firstAlike = outcome.current();
    }
    key.current = outcome.current();
    return outcome.restsOn();
  }

  private static boolean saySame(StateRecord one, StateRecord other) {
    return one.op().adds() == other.op().adds()
        && (one.op().removes() || one.tuple().equals(other.tuple()));
  }

  /** The {@link Roots} that any key has, and whatever else decides which spellings are in force. */
  void addRootsTo(RecordSet roots) {
    for (Key key : keys.values()) {
      key.spellings.decisive().forEach(roots::add);
      Stream.concat(Stream.ofNullable(key.firstAlike), Stream.ofNullable(key.replaced))
          .forEach(version -> roots.add(version.id()));
    }
  }
}
