package io.fabricwise.recorder.upkeep;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Ids of state records, as a bitmap of seqs for each stream. For one thread. */
final class RecordSet {
  private final NavigableMap<String, DeviceRecords> byDevice = new TreeMap<>();

  private DeviceRecords part(String device) {
    return byDevice.computeIfAbsent(device, _ -> new DeviceRecords());
  }

  /** The stream's seqs, which the caller may change until it next passes this set another. */
  Roaring64NavigableMap seqs(StreamId stream) {
    return part(stream.device())
        .open()
        .computeIfAbsent(stream.incarnation(), _ -> new Roaring64NavigableMap());
  }

  /** It changes nothing, so any thread may ask of a set that nobody changes. */
  boolean contains(RecordId id) {
    DeviceRecords part = byDevice.get(id.device());
    return part != null && part.contains(id.incarnation(), id.seq());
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
    combine(other, (stream, more) -> seqs(stream).addLong(more.last()));
  }

  boolean containsAll(RecordSet other) {
    return other.of(other.devices()).take(this).size() == other.size();
  }

  /** The streams that have any. For a set of some devices; not to be changed. */
  NavigableMap<StreamId, Roaring64NavigableMap> streams() {
    NavigableMap<StreamId, Roaring64NavigableMap> streams = new TreeMap<>();
    forEach(streams::put);
    return streams;
  }

  /** Likewise, for a set of any size. */
  void forEach(BiConsumer<StreamId, Roaring64NavigableMap> visitor) {
    byDevice.forEach((device, part) -> visit(device, part, visitor));
  }

  private static void visit(
      String device, DeviceRecords part, BiConsumer<StreamId, Roaring64NavigableMap> visitor) {
    part.read()
        .forEach(
            (incarnation, seqs) ->
                visitor.accept(new StreamId(device, incarnation, StreamKind.STATE), seqs));
  }

  /** Visits the other's streams, and packs each of its devices here afterwards. */
  private void combine(RecordSet other, BiConsumer<StreamId, Roaring64NavigableMap> visitor) {
    other.byDevice.forEach(
        (device, part) -> {
          visit(device, part, visitor);
          part(device).pack();
        });
  }

  Collection<String> devices() {
    return List.copyOf(toJson().keySet());
  }

  long size() {
    return byDevice.values().stream().mapToLong(DeviceRecords::size).sum();
  }

  long fingerprint() throws IOException {
    return Hashing.farmHashFingerprint64().hashBytes(Nodes.JSON.writeValueAsBytes(this)).asLong();
  }

  void addAll(RecordSet other) {
    combine(other, (stream, more) -> seqs(stream).or(more));
  }

  /** Removes those of the other's records that are here, and returns them. */
  RecordSet take(RecordSet other) {
    RecordSet taken = new RecordSet();
    other.byDevice.forEach(
        (device, part) -> {
          visit(
              device,
              part,
              (stream, wanted) -> {
                Roaring64NavigableMap both = taken.seqs(stream);
                both.or(wanted);
                both.and(seqs(stream));
                seqs(stream).andNot(both);
              });
          part(device).pack();
          taken.part(device).pack();
        });
    return taken;
  }

  /** A copy of the part that belongs to these devices. Several threads may take one at a time. */
  synchronized RecordSet of(Collection<String> devices) {
    RecordSet shared = new RecordSet();
    devices.stream()
        .filter(byDevice::containsKey)
        .forEach(device -> shared.byDevice.put(device, part(device)));
    RecordSet copy = new RecordSet();
    copy.addAll(shared);
    return copy;
  }

  @JsonValue
  Map<String, DeviceRecords> toJson() {
    return Maps.filterValues(byDevice, part -> !part.isEmpty());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static RecordSet fromJson(Map<String, DeviceRecords> json) {
    RecordSet set = new RecordSet();
    json.forEach((device, part) -> set.byDevice.put(device, requireNonNull(part)));
    return set;
  }
}
