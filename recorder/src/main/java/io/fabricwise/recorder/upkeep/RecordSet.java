package io.fabricwise.recorder.upkeep;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Ids of state records, as a bitmap of seqs for each stream. For one thread. */
final class RecordSet {
  private final SortedMap<String, SortedMap<Long, Roaring64NavigableMap>> byDevice =
      new TreeMap<>();

  /** The stream's seqs, which the caller may change. */
  Roaring64NavigableMap seqs(StreamId stream) {
    return byDevice
        .computeIfAbsent(stream.device(), _ -> new TreeMap<>())
        .computeIfAbsent(stream.incarnation(), _ -> new Roaring64NavigableMap());
  }

  void add(RecordId id) {
    seqs(id.stream()).addLong(id.seq());
  }

  /** Adds the seqs in {@code [from, end)}, which may be none. */
  void addRange(StreamId stream, long from, long end) {
    if (from < end) {
      seqs(stream).addRange(from, end);
    }
  }

  /** The highest seq of a stream, or 0. */
  long last(StreamId stream) {
    Roaring64NavigableMap seqs = seqs(stream);
    return seqs.isEmpty() ? 0 : seqs.last();
  }

  /** Adds the last record of each of the other's streams. */
  void addLastOf(RecordSet other) {
    other.streams().forEach((stream, more) -> seqs(stream).addLong(more.last()));
  }

  boolean containsAll(RecordSet other) {
    return other.of(other.devices()).take(this).size() == other.size();
  }

  /** The streams that have any. */
  SortedMap<StreamId, Roaring64NavigableMap> streams() {
    SortedMap<StreamId, Roaring64NavigableMap> streams = new TreeMap<>();
    byDevice.forEach(
        (device, lives) ->
            lives.forEach(
                (incarnation, seqs) -> {
                  if (!seqs.isEmpty()) {
                    streams.put(new StreamId(device, incarnation, StreamKind.STATE), seqs);
                  }
                }));
    return streams;
  }

  Collection<String> devices() {
    return streams().keySet().stream().map(StreamId::device).distinct().toList();
  }

  long size() {
    return streams().values().stream().mapToLong(Roaring64NavigableMap::getLongCardinality).sum();
  }

  long fingerprint() throws IOException {
    return Hashing.farmHashFingerprint64().hashBytes(Nodes.JSON.writeValueAsBytes(this)).asLong();
  }

  void addAll(RecordSet other) {
    other.streams().forEach((stream, more) -> seqs(stream).or(more));
  }

  /** Removes those of the other's records that are here, and returns them. */
  RecordSet take(RecordSet other) {
    RecordSet taken = new RecordSet();
    other
        .streams()
        .forEach(
            (stream, wanted) -> {
              Roaring64NavigableMap both = taken.seqs(stream);
              both.or(wanted);
              both.and(seqs(stream));
              seqs(stream).andNot(both);
            });
    return taken;
  }

  /** A copy of the part that belongs to these devices. Several threads may take one at a time. */
  synchronized RecordSet of(Collection<String> devices) {
    RecordSet part = new RecordSet();
    for (String device : devices) {
      byDevice
          .getOrDefault(device, Collections.emptySortedMap())
          .forEach(
              (incarnation, seqs) ->
                  part.seqs(new StreamId(device, incarnation, StreamKind.STATE)).or(seqs));
    }
    return part;
  }

  @JsonValue
  Map<String, Map<Long, byte[]>> toJson() throws IOException {
    Map<String, Map<Long, byte[]>> json = new TreeMap<>();
    for (Map.Entry<StreamId, Roaring64NavigableMap> stream : streams().entrySet()) {
      ByteArrayDataOutput out = ByteStreams.newDataOutput();
      stream.getValue().runOptimize();
      stream.getValue().serializePortable(out);
      json.computeIfAbsent(stream.getKey().device(), _ -> new TreeMap<>())
          .put(stream.getKey().incarnation(), out.toByteArray());
    }
    return json;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static RecordSet fromJson(Map<String, Map<Long, byte[]>> json) throws IOException {
    RecordSet set = new RecordSet();
    for (Map.Entry<String, Map<Long, byte[]>> device : json.entrySet()) {
      for (Map.Entry<Long, byte[]> life : device.getValue().entrySet()) {
        set.seqs(new StreamId(device.getKey(), life.getKey(), StreamKind.STATE))
            .deserializePortable(ByteStreams.newDataInput(life.getValue()));
      }
    }
    return set;
  }
}
