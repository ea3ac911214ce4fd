package io.fabricwise.recorder.upkeep;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.diagnosis.read.Citation;
import io.fabricwise.diagnosis.read.NearbyEdits;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Expiry;
import io.fabricwise.recorder.store.StateScan;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.SweptCopies.Taken;
import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** One node's share of a mark. It throws rather than leave out anything that it cannot read. */
final class Marker {
  private static final long REFRESH_MICROS = 10 * Times.SECOND;
  private static final int SELECTS_AT_ONCE = 512;

  private final Store store;
  private final Expiry expiry;
  private final Streams streams;
  private final ClusterHistory cluster;

  Marker(Store store, Streams streams, ClusterHistory cluster) {
    this.store = store;
    expiry = store.expiry();
    this.streams = streams;
    this.cluster = cluster;
  }

  Call.Roots.Reply roots(Call.Roots call) throws IOException {
    catchUpOn(call.cutoffs().keySet());
    Call.Roots.Reply reply =
        new Call.Roots.Reply(new RecordSet(), new RecordSet(), new RecordSet(), new TreeMap<>());
    for (String device : call.cutoffs().keySet()) {
      part(device, call, reply);
    }
    // A shard that moved away meanwhile would have looked empty.
    catchUpOn(call.cutoffs().keySet());
    return reply;
  }

  void catchUpOn(Collection<String> devices) throws IOException {
    Set<String> unsure = await(streams.refresh(devices, Set.of(StreamKind.STATE), REFRESH_MICROS));
    if (!unsure.isEmpty()) {
      throw new IOException("too few replicas of " + unsure.iterator().next() + " answer");
    }
  }

  /** Not with {@code join}: a node that is stopping never replies, and interrupts instead. */
  static <T> T await(CompletableFuture<T> reply) throws IOException {
    try {
      return ClusterApi.await(reply);
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
  }

  RecordSet newer(Call.Newer call) throws IOException {
    catchUpOn(call.devices());
    RecordSet newer = new RecordSet();
    for (String device : call.devices()) {
      for (StreamLog log : store.streamsOf(device)) {
        if (log.id().kind() == StreamKind.STATE) {
          newer.addRange(log.id(), call.read().last(log.id()) + 1, log.confirmed().length() + 1);
        }
      }
      if (!streams.holds(device)) {
        throw new IOException(device + " has moved to another node");
      }
    }
    return newer;
  }

  private void part(String device, Call.Roots call, Call.Roots.Reply reply) throws IOException {
    long cutoff = requireNonNull(call.cutoffs().get(device));
    RecordSet old = new RecordSet();
    RecordSet all = new RecordSet();
    for (StreamLog log : store.streamsOf(device)) {
      if (log.id().kind() == StreamKind.STATE) {
        long length = log.confirmed().length();
        old.addRange(
            log.id(), 1, expiry.firstSince(log.id(), cutoff - Expiry.MARGIN_MICROS, length));
        all.addRange(log.id(), 1, length + 1);
      }
    }
    // History may have been loaded since the cutoff was fixed. Such a device waits for the next
    // sweep.
    if (!call.stayed().containsAll(old) || store.sweptCopies().isMixed(device)) {
      reply.roots().addAll(all);
      return;
    }
    var _ = all.take(old);
    reply.roots().addAll(all);

    Roots roots = new Roots(call.destinations());
    RecordSet held = new RecordSet();
    for (Map.Entry<StreamId, Roaring64NavigableMap> stream : old.streams().entrySet()) {
      StateScan.Visitor reader = roots.readerOf(stream.getKey());
      Roaring64NavigableMap heldHere = held.seqs(stream.getKey());
      expiry.scan(
          stream.getKey(),
          stream.getValue(),
          (seq, row) -> {
            heldHere.addLong(seq);
            reader.row(seq, row);
          });
    }
    RecordSet kept = roots.finish();
    for (Map.Entry<StreamId, Roaring64NavigableMap> stream :
        roots.templates().streams().entrySet()) {
      expiry.scan(stream.getKey(), stream.getValue(), roots.templateReaderOf(stream.getKey()));
    }
    var _ = old.take(held);
    reply.stubs().addAll(old);
    reply.roots().addAll(held.take(kept));
    reply.rest().addAll(held);
    // A replica that missed earlier sweeps now loses what they took, whatever the age is set to
    // today.
    Forgotten forgotten = roots.forgotten().plus(Forgotten.spent(endedBy(device, cutoff)));
    reply.taken().put(device, store.sweptCopies().taken(device).plus(new Taken(cutoff, forgotten)));
  }

  /** The incarnations that may be freed after this sweep, which a device's first never is. */
  private Map<Long, Long> endedBy(String device, long cutoff) {
    List<StreamLog> begun =
        store.streamsOf(device).stream()
            .filter(log -> log.id().kind() == StreamKind.STATE && !log.confirmed().isNothing())
            .filter(log -> log.began() <= cutoff)
            .toList();
    return begun.stream()
        .limit(Math.max(0, begun.size() - 1))
        .skip(1)
        .collect(Collectors.toMap(log -> log.id().incarnation(), log -> log.confirmed().length()));
  }

  RecordSet causes(Call.Causes call) throws IOException {
    RecordSet cited = new RecordSet();
    List<Read.Select> byKey = new ArrayList<>();
    Function<String, StateScan.Visitor> readerOf =
        device ->
            (_, row) -> {
              for (Cause cause : row.causes()) {
                Call.Causes.Risk risk = call.atRisk().get(cause.device());
                if (risk == null) {
                  continue;
                }
                if (cause instanceof RecordId id
                    && id.seq() <= risk.lastSeqs().getOrDefault(id.incarnation(), 0L)) {
                  cited.add(id);
                } else if (cause instanceof Cause.ByKey key
                    && (row.time() < risk.cutoff() || mayBeForgotten(key, call.destinations()))) {
                  byKey.addAll(
                      NearbyEdits.toKeep(
                          new Citation(key, row.time(), key.device().equals(device))));
                }
              }
              if (byKey.size() >= SELECTS_AT_ONCE) {
                resolve(byKey, cited);
              }
            };
    for (Map.Entry<StreamId, Roaring64NavigableMap> stream : call.of().streams().entrySet()) {
      expiry.scan(stream.getKey(), stream.getValue(), readerOf.apply(stream.getKey().device()));
    }
    resolve(byKey, cited);
    return cited;
  }

  /** Any other key's last old version is a root, so a young record that cites it is safe. */
  private static boolean mayBeForgotten(Cause.ByKey cause, Destinations destinations) {
    return destinations.excludes(cause.key().relation(), cause.key().fields().get(Forgotten.FIELD));
  }

  /** Empties the list. What does not fit into memory together is read in halves. */
  private void resolve(List<Read.Select> selects, RecordSet cited) throws IOException {
    List<Read.Select> left = resolveThoseThatFit(selects, cited);
    for (List<Read.Select> half :
        Lists.partition(left, Math.max(1, Math.ceilDiv(left.size(), 2)))) {
      resolve(new ArrayList<>(half), cited);
    }
  }

  /** Returns the others. */
  private List<Read.Select> resolveThoseThatFit(List<Read.Select> selects, RecordSet cited)
      throws IOException {
    List<Result<StateRecord>> results = cluster.readCertain(selects);
    List<Read.Select> tooLarge = new ArrayList<>();
    for (int i = 0; i < selects.size(); i++) {
      // The mark does not matter: a version that is still to come is not at risk.
      if (results.get(i).hasOverflowed() && selects.size() > 1) {
        tooLarge.add(selects.get(i));
      } else if (!results.get(i).coverage().reachable()) {
        throw new IOException("cannot read what was cited of " + selects.get(i).device());
      }
      results.get(i).items().forEach(version -> cited.add(version.id()));
    }
    selects.clear();
    return tooLarge;
  }

  static StreamLog confirmedThrough(Store store, StreamId id, long seq) throws IOException {
    return store.streamsOf(id.device()).stream()
        .filter(log -> log.id().equals(id) && log.confirmed().length() >= seq)
        .findFirst()
        .orElseThrow(() -> new IOException("this node does not hold " + id + " through " + seq));
  }
}
