package io.fabricwise.diagnosis.fabric;

import io.fabricwise.diagnosis.read.SwitchChange;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.rules.forwarding.AddressSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The changes of one {@link Wave} after which their switches may lose packets, whether or not any
 * now get that far.
 */
public final class Hazard {
  public static final long OPEN = Long.MAX_VALUE;

  /** One of the changes, and the switch whose packets it endangers. */
  public static final class Spot {
    private final SwitchChange by;
    final SwitchTables at;

    Spot(SwitchChange by, SwitchTables at) {
      this.by = by;
      this.at = at;
    }

    public SwitchChange by() {
      return by;
    }
  }

  private final Racks racks;
  final Wave wave;
  final Placed entry;
  final RoaringBitmap destinations = new RoaringBitmap();
  private final List<Spot> spots = new ArrayList<>(1);

  /** By number, the switches at which it has not been taken back. */
  private final BitSet standing = new BitSet(0);

  /** Those that other pairs may pass than the ones of their own racks. */
  private final BitSet inTransit = new BitSet(0);

  private long heard;
  private long lastLifted;

  Hazard(Racks racks, Wave wave, Placed entry) {
    this.racks = racks;
    this.wave = wave;
    this.entry = entry;
  }

  /** Returns false if it stood there already. */
  boolean add(SwitchChange by, SwitchTables at, boolean isInTransit, long when) {
    boolean isNew = !standing.get(at.number);
    if (isNew) {
      spots.add(new Spot(by, at));
      standing.set(at.number);
    }
    if (isInTransit) {
      inTransit.set(at.number);
    }
    heard = Math.max(heard, when);
    return isNew;
  }

  /** Returns whether it stood there. */
  boolean lift(SwitchTables at, long when) {
    boolean stood = standing.get(at.number);
    if (stood) {
      standing.clear(at.number);
      lastLifted = Math.max(lastLifted, when);
    }
    return stood;
  }

  /** In the order in which they came. More may follow. */
  public List<Spot> spots() {
    return Collections.unmodifiableList(spots);
  }

  /** When its first change was made. */
  public long from() {
    return spots.getFirst().by.time();
  }

  /** When the last was taken, which is later than it was made if it came late. */
  public long heard() {
    return heard;
  }

  public long to() {
    return standing.isEmpty() ? lastLifted : OPEN;
  }

  /** False only if the change had not been made at that time, or had been taken back. */
  public boolean mayStand(Spot spot, long time) {
    return spot.by.time() <= time && (standing.get(spot.at.number) || lastLifted > time);
  }

  /** A look that finds the entry of one of its changes, as a trace would make it. */
  public Probe lookFor(Spot spot) {
    Tuple.Key key = entry.key();
    Prefix dst = entry.dst();
    return new Probe(
        spot.by.device(),
        key.relation(),
        dst == null
            ? KeyFilter.exactly(key)
            : KeyFilter.ALL.overlaps(Placed.destinationField(key.relation()), dst));
  }

  /** The pairs that may meet some of its changes. */
  public RoaringBitmap pairsAt(List<Spot> some) {
    if (some.isEmpty()) {
      return new RoaringBitmap();
    }
    RoaringBitmap sources = RoaringBitmap.bitmapOfRange(0, racks.size());
    if (entry.entry().tuple().find("src") instanceof Prefix src) {
      Racks.Senders senders = racks.senders(AddressSet.of(src));
      sources = senders.whole().clone();
      senders.parts().keySet().forEach(sources::add);
    }
    boolean anyMay = some.stream().anyMatch(spot -> inTransit.get(spot.at.number));
    RoaringBitmap ends = new RoaringBitmap();
    some.forEach(spot -> spot.at.ends.forEach(ends::add));
    RoaringBitmap own = RoaringBitmap.and(sources, ends);
    RoaringBitmap pairs = new RoaringBitmap();
    for (int dst : destinations) {
      racks.addPairs(anyMay || ends.contains(dst) ? sources : own, dst, pairs);
    }
    return pairs;
  }
}
