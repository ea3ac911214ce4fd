package io.fabricwise.recorder.upkeep;

import static java.util.Objects.requireNonNull;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.store.Expiry;
import io.fabricwise.recorder.store.StateScan;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** One node's share of a mark. It throws rather than leave out anything that it cannot read. */
final class Marker {
  /** A question looks back a little from the start of its window, and so does a packet. */
  private static final long MARGIN_MICROS = 2 * Times.SECOND;

  private static final long REFRESH_MICROS = 10 * Times.SECOND;
  private static final int SELECTS_AT_ONCE = 512;

  private final Store store;
  private final Expiry expiry;
  private final Streams streams;
  private final History cluster;

  Marker(Store store, Streams streams, History cluster) {
    this.store = store;
    expiry = store.expiry();
    this.streams = streams;
    this.cluster = cluster;
  }

  Call.Roots.Reply roots(Call.Roots call) throws IOException {
    catchUpOn(call.cutoffs().keySet());
    Call.Roots.Reply reply =
        new Call.Roots.Reply(new RecordSet(), new RecordSet(), new TreeMap<>());
    for (Map.Entry<String, Long> device : call.cutoffs().entrySet()) {
      part(device.getKey(), device.getValue() - MARGIN_MICROS, call.destinations(), reply);
    }
    // A shard that moved away meanwhile would have looked empty.
    catchUpOn(call.cutoffs().keySet());
    return reply;
  }

  private void catchUpOn(Collection<String> devices) throws IOException {
    Set<String> unsure;
    try {
      // Not with join: a node that is stopping never replies, and interrupts instead.
      unsure = ClusterApi.await(streams.refresh(devices, Set.of(StreamKind.STATE), REFRESH_MICROS));
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
    if (!unsure.isEmpty()) {
      throw new IOException("too few replicas of " + unsure.iterator().next() + " answer");
    }
  }

  private void part(String device, long before, Destinations destinations, Call.Roots.Reply reply)
      throws IOException {
    Roots roots = new Roots(destinations);
    RecordSet old = new RecordSet();
    for (StreamLog log : store.streamsOf(device)) {
      if (log.id().kind() == StreamKind.STATE) {
        long length = log.confirmed().length();
        long firstYoung = expiry.firstSince(log.id(), before, length);
        addRange(old.seqs(log.id()), 1, firstYoung);
        addRange(reply.roots().seqs(log.id()), firstYoung, length + 1);
      }
    }
    for (Map.Entry<StreamId, Roaring64NavigableMap> stream : old.streams().entrySet()) {
      expiry.scan(stream.getKey(), stream.getValue(), roots.readerOf(stream.getKey()));
    }
    RecordSet kept = roots.finish();
    reply.forgotten().put(device, roots.forgotten());
    for (Map.Entry<StreamId, Roaring64NavigableMap> stream :
        roots.templates().streams().entrySet()) {
      expiry.scan(stream.getKey(), stream.getValue(), roots.templateReaderOf(stream.getKey()));
    }
    reply.roots().addAll(old.take(kept));
    reply.rest().addAll(old);
  }

  private static void addRange(Roaring64NavigableMap seqs, long from, long end) {
    if (from < end) {
      seqs.addRange(from, end);
    }
  }

  RecordSet causes(Call.Causes call) throws IOException {
    RecordSet cited = new RecordSet();
    List<Read.Select> byKey = new ArrayList<>();
    StateScan.Visitor reader =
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
              byKey.add(Ancestry.select(key, row.time()));
            }
          }
          if (byKey.size() >= SELECTS_AT_ONCE) {
            resolve(byKey, call.atRisk(), cited);
          }
        };
    for (Map.Entry<StreamId, Roaring64NavigableMap> stream : call.of().streams().entrySet()) {
      expiry.scan(stream.getKey(), stream.getValue(), reader);
    }
    resolve(byKey, call.atRisk(), cited);
    return cited;
  }

  /** Any other key's last old version is a root, so a young record that cites it is safe. */
  private static boolean mayBeForgotten(Cause.ByKey cause, Destinations destinations) {
    return destinations.excludes(cause.key().relation(), cause.key().fields().get(Forgotten.FIELD));
  }

  private void resolve(
      List<Read.Select> selects, Map<String, Call.Causes.Risk> atRisk, RecordSet cited)
      throws IOException {
    List<Result<StateRecord>> results = cluster.read(selects);
    for (int i = 0; i < selects.size(); i++) {
      Read.Select select = selects.get(i);
      // A young record may be ahead of the device that it cites, whose old versions are all there.
      long needed = Math.min(select.until(), requireNonNull(atRisk.get(select.device())).cutoff());
      if (results.get(i).coverage().completeThrough() < needed) {
        throw new IOException("cannot read what was cited of " + select.device());
      }
      results.get(i).items().forEach(version -> cited.add(version.id()));
    }
    selects.clear();
  }

  static StreamLog confirmedThrough(Store store, StreamId id, long seq) throws IOException {
    return store.streamsOf(id.device()).stream()
        .filter(log -> log.id().equals(id) && log.confirmed().length() >= seq)
        .findFirst()
        .orElseThrow(() -> new IOException("this node does not hold " + id + " through " + seq));
  }
}
