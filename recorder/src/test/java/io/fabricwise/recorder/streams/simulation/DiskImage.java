package io.fabricwise.recorder.streams.simulation;

import com.google.protobuf.ByteString;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamHash;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import io.fabricwise.wire.peer.DiskNote;
import io.fabricwise.wire.peer.Ranks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The contents of a disk, or of a store's memory. */
final class DiskImage {
  static final class Log {
    final long began;

    /** An expired entry is null. */
    final List<ByteString> entries = new ArrayList<>();

    /** The hash at each length, from 0. */
    final List<Long> hashes = new ArrayList<>();

    long floor;

    /** As the last skip was told. */
    long expiredBefore;

    Mark mark = Mark.NONE;
    ByteString note = ByteString.EMPTY;
    Confirmed confirmed = Confirmed.NOTHING;

    Log(long began) {
      this.began = began;
      hashes.add(StreamHash.first(began));
    }

    void append(List<ByteString> more) {
      for (ByteString entry : more) {
        entries.add(entry);
        hashes.add(StreamHash.next(hashes.getLast(), entry));
      }
    }

    void truncate(long length) {
      entries.subList((int) length, entries.size()).clear();
      hashes.subList((int) length + 1, hashes.size()).clear();
    }

    void expire(Confirmed through) {
      confirmed = through;
      Collections.fill(entries.subList(0, (int) through.length()), null);
    }

    void skipTo(long length, long hash, long before) {
      expiredBefore = before;
      while (entries.size() < length) {
        entries.add(null);
        hashes.add(hash);
      }
      confirmed = new Confirmed(length, confirmed.mark());
    }

    @Override
    public String toString() {
      int next = (int) Math.min(confirmed.length() + 1, entries.size());
      return "began %d, %d entries, %s, %s, then hash %x, %s"
          .formatted(
              began,
              entries.size(),
              mark,
              confirmed,
              hashes.get(next),
              note.isEmpty() ? "all firm" : ranks().toString().replaceAll("\\s+", " "));
    }

    Ranks ranks() {
      try {
        return Ranks.parseFrom(note);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Log copy() {
      Log copy = new Log(began);
      copy.entries.addAll(entries);
      copy.hashes.addAll(hashes.subList(1, hashes.size()));
      copy.floor = floor;
      copy.expiredBefore = expiredBefore;
      copy.mark = mark;
      copy.note = note;
      copy.confirmed = confirmed;
      return copy;
    }
  }

  final Map<StreamId, Log> logs = new TreeMap<>();
  final List<ByteString> givenUp = new ArrayList<>();
  Set<String> splitDevices = Set.of();
  byte[] note = {};

  /** Null until the node has saved one. */
  ClusterMap map;

  long generation() {
    try {
      return DiskNote.parseFrom(note).getGeneration();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  DiskImage copy() {
    DiskImage copy = new DiskImage();
    logs.forEach((id, log) -> copy.logs.put(id, log.copy()));
    copy.note = note;
    copy.givenUp.addAll(givenUp);
    copy.splitDevices = splitDevices;
    copy.map = map;
    return copy;
  }
}
