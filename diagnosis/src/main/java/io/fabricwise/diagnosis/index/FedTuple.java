package io.fabricwise.diagnosis.index;

import io.fabricwise.model.Tuple;

/**
 * A tuple that a feed gives to many switches. It keeps a shared route's numbers, so the next switch
 * takes that route without a look-up, and without touching the tuple. Safe for many threads.
 */
public class FedTuple {
  // The fields of the numbers, from the lowest. One word is never seen half written.
  private static final int NAME_BITS = 6;
  private static final int SLOT_SHIFT = NAME_BITS + Character.SIZE;
  private static final int DICTIONARY_SHIFT = SLOT_SHIFT + 20;

  private static final long MET = 1;

  private final Tuple tuple;
  private volatile long numbers;

  public FedTuple(Tuple tuple) {
    this.tuple = tuple;
  }

  public final Tuple tuple() {
    return tuple;
  }

  /** Adds it, or its removal. False if that has to be done the long way. */
  final boolean addTo(RouteTable routes, RouteDictionary dictionary, boolean adds, long time) {
    long known = numbers;
    return known >>> DICTIONARY_SHIFT == dictionary.serial
        && routes.addShared(
            (int) known,
            (int) ((known & ((1L << DICTIONARY_SHIFT) - 1)) >>> SLOT_SHIFT),
            adds ? (char) (known >>> NAME_BITS) : RouteDictionary.ABSENT,
            time);
  }

  /** For a route in its plain spelling that has just been added. Most come only once. */
  final void number(RouteDictionary dictionary) {
    if (numbers == 0) {
      numbers = MET;
    } else if (numbers >>> DICTIONARY_SHIFT != dictionary.serial) {
      RouteDictionary.Slot slot = dictionary.find(tuple);
      if (slot != null
          && slot.number >>> (DICTIONARY_SHIFT - SLOT_SHIFT) == 0
          && dictionary.serial >>> (Long.SIZE - DICTIONARY_SHIFT) == 0) {
        numbers =
            dictionary.serial << DICTIONARY_SHIFT
                | (long) slot.number << SLOT_SHIFT
                | (long) dictionary.actionOf(tuple) << NAME_BITS
                | (OwnRoutes.nameHash(tuple) & ((1 << NAME_BITS) - 1));
      }
    }
  }
}
