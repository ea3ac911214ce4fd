package io.fabricwise.recorder.streams.replica;

import static io.fabricwise.model.Checks.require;

import com.google.protobuf.ByteString;
import io.fabricwise.recorder.store.Stub;
import java.util.ArrayList;
import java.util.List;

/**
 * Shortens copies of swept state. The stubs of a run are alike, and each is many times the size of
 * the record that it stands for. So all but the first travel as empty entries.
 */
public final class Repeats {
  /** The receiver writes each one out, so a repeat is charged this fraction of its size. */
  private static final int DISCOUNT = 16;

  private final List<ByteString> packed = new ArrayList<>();
  private ByteString previous = ByteString.EMPTY;
  private int charge;
  private boolean any;

  public void add(ByteString entry) {
    boolean repeat = Stub.is(entry) && entry.equals(previous);
    packed.add(repeat ? ByteString.EMPTY : entry);
    charge += repeat ? Math.ceilDiv(entry.size(), DISCOUNT) : entry.size();
    any |= repeat;
    previous = entry;
  }

  /** Whether leaving repeats out has made room for more, in so many bytes. */
  public boolean leaveRoomIn(int bytes) {
    return any && charge < bytes;
  }

  public List<ByteString> packed() {
    return packed;
  }

  /** How much of a fetch's bytes they have used up. */
  public int charge() {
    return charge;
  }

  /** The entries that are not repeats. Refuses a repeat that follows no stub. */
  public static List<ByteString> originals(List<ByteString> packed) {
    List<ByteString> originals = new ArrayList<>();
    for (ByteString entry : packed) {
      if (entry.isEmpty()) {
        require(!originals.isEmpty() && Stub.is(originals.getLast()), "only a stub is repeated");
      } else {
        originals.add(entry);
      }
    }
    return originals;
  }

  public static List<ByteString> unpack(List<ByteString> packed) {
    List<ByteString> entries = new ArrayList<>(packed.size());
    packed.forEach(entry -> entries.add(entry.isEmpty() ? entries.getLast() : entry));
    return entries;
  }
}
