package io.fabricwise.recorder.upkeep;

import com.google.protobuf.ByteString;
import io.fabricwise.client.Questions;
import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.Stub;
import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** One node's share of a mark. It throws rather than leave out anything that it cannot read. */
final class Marker {
  /** A question looks back a little from the start of its window, and so does a packet. */
  private static final long MARGIN_MICROS = 2 * Times.SECOND;

  private static final long REFRESH_MICROS = 10 * Times.SECOND;
  private static final int SELECTS_AT_ONCE = 512;

  private interface Visitor {
    void visit(StateRecord record) throws IOException;
  }

  private final Store store;
  private final Streams streams;
  private final History cluster;

  Marker(Store store, Streams streams, History cluster) {
    this.store = store;
    this.streams = streams;
    this.cluster = cluster;
  }

  Call.Roots.Reply roots(Call.Roots call) throws IOException {
    catchUpOn(call.cutoffs().keySet());
    Call.Roots.Reply reply = new Call.Roots.Reply(new RecordSet(), new RecordSet());
    for (Map.Entry<String, Long> device : call.cutoffs().entrySet()) {
      part(device.getKey(), device.getValue() - MARGIN_MICROS, reply);
    }
    // A shard that moved away meanwhile would have looked empty.
    catchUpOn(call.cutoffs().keySet());
    return reply;
  }

  private void catchUpOn(Collection<String> devices) throws IOException {
    Set<String> unsure;
    try {
      // Not with join: a node that is stopping never replies, and interrupts instead.
      unsure = Questions.await(streams.refresh(devices, Set.of(StreamKind.STATE), REFRESH_MICROS));
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
    if (!unsure.isEmpty()) {
      throw new IOException("too few replicas of " + unsure.iterator().next() + " answer");
    }
  }

  private void part(String device, long before, Call.Roots.Reply reply) throws IOException {
    Roots roots = new Roots();
    for (StreamLog log : store.streamsOf(device)) {
      if (log.id().kind() == StreamKind.STATE) {
        long length = log.confirmed().length();
        long firstYoung = addOld(log, length, before, roots);
        addRange(reply.rest().seqs(log.id()), 1, firstYoung);
        addRange(reply.roots().seqs(log.id()), firstYoung, length + 1);
      }
    }
    RecordSet kept = roots.finish();
    forEach(
        roots.templates(),
        template -> {
          if (roots.mayBeInUse(template)) {
            kept.add(template.id());
          }
        });
    reply.roots().addAll(reply.rest().take(kept));
  }

  private static void addRange(Roaring64NavigableMap seqs, long from, long end) {
    if (from < end) {
      seqs.addRange(from, end);
    }
  }

  /** Returns the seq of the first record that is not old. */
  private static long addOld(StreamLog log, long length, long before, Roots roots)
      throws IOException {
    long seq = 1;
    while (seq <= length) {
      for (ByteString entry : readFrom(log, seq, length)) {
        if (!Stub.is(entry)) {
          StateRecord record = decode(log.id(), seq, entry);
          if (record.time() >= before) {
            return seq;
          }
          roots.add(record);
        }
        seq++;
      }
    }
    return seq;
  }

  RecordSet causes(Call.Causes call) throws IOException {
    RecordSet cited = new RecordSet();
    List<Read.Select> byKey = new ArrayList<>();
    forEach(
        call.of(),
        record -> {
          for (Cause cause : record.causes()) {
            Call.Causes.Risk risk = call.atRisk().get(cause.device());
            if (risk == null) {
              continue;
            }
            if (cause instanceof RecordId id
                && id.seq() <= risk.lastSeqs().getOrDefault(id.incarnation(), 0L)) {
              cited.add(id);
            } else if (cause instanceof Cause.ByKey key && record.time() < risk.cutoff()) {
              byKey.add(Ancestry.select(key, record.time()));
            }
          }
          if (byKey.size() >= SELECTS_AT_ONCE) {
            resolve(byKey, cited);
          }
        });
    resolve(byKey, cited);
    return cited;
  }

  private void resolve(List<Read.Select> selects, RecordSet cited) throws IOException {
    List<Result<StateRecord>> results = cluster.read(selects);
    for (int i = 0; i < selects.size(); i++) {
      Read.Select select = selects.get(i);
      if (results.get(i).coverage().completeThrough() < select.until()) {
        throw new IOException("cannot read what was cited of " + select.device());
      }
      results.get(i).items().forEach(version -> cited.add(version.id()));
    }
    selects.clear();
  }

  private void forEach(RecordSet records, Visitor visitor) throws IOException {
    for (Map.Entry<StreamId, Roaring64NavigableMap> stream : records.streams().entrySet()) {
      StreamLog log = confirmedThrough(store, stream.getKey(), stream.getValue().last());
      long firstAtHand = 0;
      List<ByteString> atHand = List.of();
      for (LongIterator seqs = stream.getValue().getLongIterator(); seqs.hasNext(); ) {
        long seq = seqs.next();
        if (seq >= firstAtHand + atHand.size()) {
          firstAtHand = seq;
          atHand = readFrom(log, seq, log.confirmed().length());
        }
        visitor.visit(decode(log.id(), seq, atHand.get((int) (seq - firstAtHand))));
      }
    }
  }

  static StreamLog confirmedThrough(Store store, StreamId id, long seq) throws IOException {
    return store.streamsOf(id.device()).stream()
        .filter(log -> log.id().equals(id) && log.confirmed().length() >= seq)
        .findFirst()
        .orElseThrow(() -> new IOException("this node does not hold " + id + " through " + seq));
  }

  /** The rest of one block. */
  private static List<ByteString> readFrom(StreamLog log, long seq, long lastSeq)
      throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("the node is stopping");
    }
    List<ByteString> entries =
        seq > log.confirmed().length() ? List.of() : log.read(seq, lastSeq, 1).entries();
    if (entries.isEmpty()) {
      throw new IOException(log.id() + " has left this node");
    }
    return entries;
  }

  private static StateRecord decode(StreamId stream, long seq, ByteString entry) {
    return RecordCodec.decode(
        new RecordId(stream.device(), stream.incarnation(), seq), entry.toByteArray());
  }
}
