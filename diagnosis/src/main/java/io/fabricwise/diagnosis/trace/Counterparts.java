package io.fabricwise.diagnosis.trace;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.Pipeline;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * What some looks found on one switch, the model. The rules treat packets the same on any switch
 * where those looks find alike entries, so its result is the model's with its own entries put in.
 * Immutable.
 */
public final class Counterparts {
  private record Position(int look, int entry) {}

  private final List<List<Entry>> model;
  private final Map<Tuple.Key, Position> positions = new HashMap<>();

  /** The same for the model's very tuples, which spares making and hashing their keys. */
  private final IdentityHashMap<Tuple, Position> ofTuples = new IdentityHashMap<>(4);

  /** Takes the entries of each look. */
  public Counterparts(List<List<Entry>> model) {
    this.model = model;
    for (int look = 0; look < model.size(); look++) {
      for (int entry = 0; entry < model.get(look).size(); entry++) {
        positions.put(model.get(look).get(entry).tuple().key(), new Position(look, entry));
      }
    }
    model.forEach(
        look -> look.forEach(it -> ofTuples.put(it.tuple(), positions.get(it.tuple().key()))));
  }

  /** Whether the same looks have found the same on another switch, ids and remarks aside. */
  public boolean areIn(List<List<Entry>> other) {
    return areIn(other, model.size());
  }

  /** The same for only the first so many looks. */
  public boolean areIn(List<List<Entry>> other, int looks) {
    for (int look = 0; look < looks; look++) {
      List<Entry> theirs = other.get(look);
      List<Entry> own = model.get(look);
      if (theirs.size() != own.size()) {
        return false;
      }
      for (int i = 0; i < own.size(); i++) {
        if (!areAlike(theirs.get(i).tuple(), own.get(i).tuple())) {
          return false;
        }
      }
    }
    return true;
  }

  /** One remark counts, so that a model shows whether any of its class takes an unseen link. */
  static boolean areAlike(Tuple one, Tuple other) {
    return one.equals(other)
        || (one.key().equals(other.key())
            && Pipeline.standard().forwardsAlike(one, other)
            && Objects.equals(one.find(Relations.UNSEEN), other.find(Relations.UNSEEN)));
  }

  /** Another switch's entries for some of the model's. Few are ever looked at, so it is a view. */
  List<Entry> of(List<Entry> used, List<List<Entry>> other) {
    return used.isEmpty() ? used : new Own(used, other);
  }

  /** True only of what {@link #of} gives. No replay has made any of those up. */
  static boolean areRecorded(List<Entry> entries) {
    return entries instanceof Own;
  }

  /** The model's entries for what {@link #of} gives, and any others as they are. */
  static List<Entry> ofTheModel(List<Entry> entries) {
    return entries instanceof Own own ? ofTheModel(own.used) : entries;
  }

  private final class Own extends AbstractList<Entry> implements RandomAccess {
    private final List<Entry> used;
    private final List<List<Entry>> other;

    Own(List<Entry> used, List<List<Entry>> other) {
      this.used = used;
      this.other = other;
    }

    @Override
    public Entry get(int index) {
      Tuple tuple = used.get(index).tuple();
      Position at = ofTuples.get(tuple);
      at = at != null ? at : requireNonNull(positions.get(tuple.key()));
      return other.get(at.look).get(at.entry);
    }

    @Override
    public int size() {
      return used.size();
    }
  }
}
