package io.fabricwise.recorder.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import io.fabricwise.recorder.store.blockstore.Key;
import java.util.Arrays;

/**
 * What sweeps have taken from one stream. It only grows, and does so before anything is taken.
 *
 * <p>A sweep takes records in an order that never leaves a false picture. But a copy that has some
 * stubs from a peer is <em>mixed</em>: it may hold an entry that the peer swept long before the
 * removal whose stub it got. It is mixed until it has taken on the rest of its peers' stubs.
 */
final class SweptFloor {
  /** The state before {@code time} is incomplete, unless that is 0. */
  record Level(long time, Forgotten forgotten) {
    static final Level NONE = new Level(0, Forgotten.NOTHING);

    Level plus(Level other) {
      return new Level(Math.max(time, other.time), forgotten.plus(other.forgotten));
    }
  }

  private final BlockStore blockStore;
  private final int stream;
  private volatile Level level = Level.NONE;

  // Guarded by this.
  private Level saved = Level.NONE;
  private long stubsCopied;
  private boolean mixedInBlockStore;
  private volatile boolean mixed;

  /** Release 0.1.0 mixed copies without noting it. */
  private volatile boolean neverCompared;

  SweptFloor(BlockStore blockStore, int stream) {
    this.blockStore = blockStore;
    this.stream = stream;
  }

  Level level() {
    return level;
  }

  synchronized void raiseTo(Stub stub) {
    level = level.plus(new Level(stub.floor(), stub.forgotten()));
  }

  synchronized void noteCopy() {
    stubsCopied++;
    mixed = true;
  }

  boolean isMixed() {
    return mixed;
  }

  boolean needsComparing() {
    return mixed || neverCompared;
  }

  /** The result is to be run once the peers' stubs, as of now or later, are here too. */
  synchronized Runnable beginComparing() {
    long seen = stubsCopied;
    return () -> endComparing(seen);
  }

  private synchronized void endComparing(long seen) {
    if (stubsCopied == seen && needsComparing()) {
      mixed = false;
      neverCompared = false;
      saveMixed();
    }
  }

  private void saveMixed() {
    blockStore.put(comparedKey(), new byte[] {(byte) (mixed ? 0 : 1)});
    mixedInBlockStore = mixed;
  }

  /** Comes before the stub's block is written. */
  void note(Stub stub) {
    notePreceded(stub.precedes(), stub.time());
    // A version ends once. A later stub may not have seen the earlier one that it was copied
    // beside.
    if (stub.replaces() != 0 && stub.time() < endOf(stub.replaces())) {
      blockStore.put(replacedKey(stub.replaces()), Longs.toByteArray(stub.time()));
    }
  }

  /** A version with this seq, unless that is 0, replaced an expired one of this time. */
  void notePreceded(long seq, long time) {
    // A later sweep passes over stubs, and so takes an earlier version for the one before.
    if (seq != 0 && time > timeBefore(seq)) {
      blockStore.put(precededKey(seq), Longs.toByteArray(time));
    }
  }

  /** The time of the expired version that this one replaced, or 0. */
  long timeBefore(long seq) {
    byte[] at = blockStore.find(precededKey(seq));
    return at == null ? 0 : Longs.fromByteArray(at);
  }

  Key precededKey(long seq) {
    return new Key(Key.Type.REPLACED_AT, stream, seq, 1);
  }

  /** Whether a record that has been swept had replaced this version by a time. */
  boolean wasReplacedBy(long seq, long time) {
    return time < level.time() && endOf(seq) <= time;
  }

  /** When a record that has been swept replaced this version, or else {@code Long.MAX_VALUE}. */
  long endOf(long seq) {
    byte[] at = blockStore.find(replacedKey(seq));
    return at == null ? Long.MAX_VALUE : Longs.fromByteArray(at);
  }

  Key replacedKey(long seq) {
    return new Key(Key.Type.REPLACED_AT, stream, seq);
  }

  private Key comparedKey() {
    return new Key(Key.Type.STUBS_COMPARED, stream, 0);
  }

  /** Comes before any block with stubs is written. */
  synchronized void save() {
    if (mixed != mixedInBlockStore || (!level.equals(saved) && !neverCompared)) {
      saveMixed();
    }
    if (!level.equals(saved)) {
      byte[] forgotten = (level.forgotten() + "\n").getBytes(UTF_8);
      blockStore.put(key(), Bytes.concat(Longs.toByteArray(level.time()), forgotten));
      saved = level;
    }
  }

  synchronized void restore() {
    byte[] found = blockStore.find(key());
    if (found != null) {
      // Release 0.1.0 saved the time alone.
      String rest = new String(found, Long.BYTES, found.length - Long.BYTES, UTF_8);
      level =
          new Level(
              Longs.fromByteArray(found),
              rest.isEmpty() ? Forgotten.UNLISTED : Forgotten.parse(rest.strip()));
      byte[] compared = blockStore.find(comparedKey());
      neverCompared = compared == null;
      mixed = Arrays.equals(compared, new byte[] {0});
      mixedInBlockStore = mixed;
    }
  }

  private Key key() {
    return new Key(Key.Type.SWEPT_BEFORE, stream, 0);
  }
}
