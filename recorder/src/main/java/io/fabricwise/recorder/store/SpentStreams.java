package io.fabricwise.recorder.store;

import io.fabricwise.model.Op;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the streams of ended incarnations of which nothing is left. A device's first and last
 * stream of each kind stay, so whatever goes leaves a hole between two others, on this replica and
 * on any that is filled from it.
 *
 * <p>Gaps say what was never recorded, and why, so a stream that holds one stays while there is
 * room. Every restart records one, and each stream takes heap and lengthens its device's reads.
 */
public final class SpentStreams {
  private final Registry registry;
  private final Housekeeper housekeeper;
  private final long streamsWithRoom;

  SpentStreams(Registry registry, Housekeeper housekeeper, long streamsWithRoom) {
    this.streamsWithRoom = streamsWithRoom;
    this.registry = registry;
    this.housekeeper = housekeeper;
  }

  /**
   * Each with its length. They ended before a time, and have been here for a while. The floor that
   * covers them is on disk.
   *
   * @param uncited the streams whose gaps may go with them, since no record that stays cites one
   */
  public Map<StreamId, Long> find(
      StreamKind kind, long endedBefore, long stayMicros, Set<StreamId> uncited)
      throws IOException {
    Map<StreamId, Long> spent = findAmong(kind, endedBefore, stayMicros, uncited::contains);
    try {
      // Freeing is journaled and sweeping is not: a crash could keep the hole and lose its floor.
      return spent.isEmpty() || housekeeper.checkpoint() ? spent : Map.of();
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
  }

  /** The streams of changes that would be found if nothing cited their gaps. */
  public Map<StreamId, Long> findUnlessCited(long endedBefore, long stayMicros) throws IOException {
    return findAmong(StreamKind.STATE, endedBefore, stayMicros, _ -> true);
  }

  private Map<StreamId, Long> findAmong(
      StreamKind kind, long endedBefore, long stayMicros, Predicate<StreamId> uncited)
      throws IOException {
    long sealedBy = registry.runningTime.heldFor(stayMicros);
    boolean crowded = registry.all().size() > streamsWithRoom;
    Map<StreamId, Long> spent = new TreeMap<>();
    for (String device : registry.devices()) {
      List<StoredStream> streams =
          registry.of(device).stream()
              .filter(each -> each.id().kind() == kind && !each.confirmed().isNothing())
              .toList();
      // The one with the highest floor stays too, to say that the others have expired.
      StoredStream witness =
          streams.stream()
              .reduce((one, other) -> floorOf(one) > floorOf(other) ? one : other)
              .orElse(null);
      boolean inAGap = witness != null && endsInAGap(streams.getFirst(), false);
      for (int i = 1; witness != null && i < streams.size() - 1; i++) {
        StreamView view = streams.get(i).view();
        long ended = streams.get(i + 1).began();
        boolean isCovered =
            (floorOf(view.stream()) == 0 && view.catalog().length() == 0)
                || (!view.stream().id().equals(witness.id())
                    && (kind != StreamKind.STATE
                        || (ended <= floorOf(witness) && leavesATrace(view, witness))));
        Predicate<Op> mayGo =
            op ->
                (op == Op.RESTATED || (op == Op.GAP && crowded))
                    && uncited.test(view.stream().id());
        boolean endsInAGap = endsInAGap(view.stream(), inAGap);
        // Above the floor, the streams that stay must show the same gaps without it.
        boolean boundsAGap =
            inAGap != endsInAGap
                && (inAGap
                    || !restatesBy(streams.subList(i + 1, streams.size()), floorOf(witness)));
        if (ended < endedBefore
            && !boundsAGap
            && isCovered
            && hasStayed(view.stream(), sealedBy)
            && holdsNothing(view, mayGo)) {
          spent.put(view.stream().id(), view.catalog().length());
        } else {
          inAGap = endsInAGap;
        }
      }
    }
    return spent;
  }

  private static boolean endsInAGap(StoredStream stream, boolean beginsInOne) {
    List<StateRecord> edges = stream.gaps().edges();
    return edges.isEmpty() ? beginsInOne : edges.getLast().op() == Op.GAP;
  }

  private static boolean restatesBy(List<StoredStream> streams, long time) {
    return streams.stream()
        .flatMap(stream -> stream.gaps().edges().stream())
        .anyMatch(edge -> edge.op() == Op.RESTATED && edge.time() <= time);
  }

  /** The stubs of release 0.1.0 list no incarnations, so those wait for the next sweep. */
  private static boolean leavesATrace(StreamView view, StoredStream witness) {
    return witness.swept().level().forgotten().spent().mayInclude(view.stream().id().incarnation());
  }

  private static long floorOf(StoredStream stream) {
    long expired = stream.catalog().floor().time();
    return Math.max(
        stream.swept().level().time(),
        expired == Catalog.Floor.UNKNOWN ? stream.confirmed().mark().time() : expired);
  }

  /** A stream without entries has no time of sealing, so it goes by its incarnation's state. */
  private boolean hasStayed(StoredStream stream, long sealedBy) {
    StoredStream state = sibling(stream, StreamKind.STATE);
    Catalog catalog = (state == null ? stream : state).catalog();
    return (catalog.first() < catalog.end()
            ? catalog.get(catalog.end() - 1).sealedAt()
            : stream.openedAt)
        <= sealedBy;
  }

  private @Nullable StoredStream sibling(StoredStream stream, StreamKind kind) {
    return registry.find(new StreamId(stream.id().device(), stream.id().incarnation(), kind));
  }

  private boolean holdsNothing(StreamView view, Predicate<Op> mayGo) throws IOException {
    StoredStream stream = view.stream();
    if (!view.tail().isEmpty()) {
      return false;
    }
    if (stream.id().kind() != StreamKind.STATE) {
      return view.catalog().first() == view.catalog().end();
    }
    // The gaps in an incarnation's counts and packets are recorded here.
    return !hasGapsOfTraffic(stream)
        && !stream.swept().isMixed()
        && stream.gaps().leftOut().isEmpty()
        && StateScan.allRows(view, mayGo);
  }

  private boolean hasGapsOfTraffic(StoredStream state) {
    return state.gaps().holes().keySet().stream()
        .anyMatch(kind -> kind != StreamKind.STATE && sibling(state, kind) != null);
  }
}
