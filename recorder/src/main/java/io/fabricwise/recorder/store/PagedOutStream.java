package io.fabricwise.recorder.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Incarnations;
import io.fabricwise.wire.peer.Sealed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What stays on the heap of a stream of changes that the {@link Pager} has paged out: its head, and
 * its gaps. It is sealed and confirmed to its end.
 *
 * <p>The store's readers take it as a snapshot. To the protocol it is the stream itself, and once
 * that has been paged in again it passes every call on.
 */
final class PagedOutStream implements StreamLog {
  /** What a device's streams share, since there may be millions of them. */
  record Owner(Pager pager, String device) {}

  final Owner owner;
  final int number;
  private final long incarnation;
  private final long began;
  private final long length;
  private final long hash;
  private final long lastTime;
  private final long markSeq;
  private final long markTime;
  private final long floor;
  private final boolean tellsOfSpent;

  /** The protocol's note, and then the gaps. */
  private final byte[] details;

  private volatile @Nullable StoredStream pagedIn;

  PagedOutStream(Owner owner, PagedOutHeader header, SweptFloor.Level swept) {
    this.owner = owner;
    number = header.number();
    incarnation = header.id().incarnation();
    began = header.began();
    length = header.length();
    hash = header.hash();
    lastTime = header.lastTime();
    markSeq = header.mark().seq();
    markTime = header.mark().time();
    floor = swept.time();
    tellsOfSpent = !swept.forgotten().spent().equals(Incarnations.NONE);
    Wire.Out out = new Wire.Out(header.note().size() + header.gaps().length + 2);
    out.bytes(header.note().toByteArray());
    out.raw(header.gaps(), 0, header.gaps().length);
    details = out.toBytes();
  }

  /** Reads the stream from the disk, unless someone holds it already. */
  StoredStream open() {
    StoredStream stream = pagedIn;
    return stream != null ? stream : owner.pager().open(number);
  }

  void passCallsTo(StoredStream stream) {
    pagedIn = stream;
  }

  // The snapshot.

  Coverage.Life life() {
    return new Coverage.Life(incarnation, began, markTime, length);
  }

  boolean hasRecordsAfter(long time) {
    return lastTime > time;
  }

  GapSummary.View gaps() {
    Wire.In in = new Wire.In(details);
    in.skip(in.count());
    return GapSummary.View.read(in, owner.device(), incarnation, began);
  }

  // The stream.

  @Override
  public StreamId id() {
    return new StreamId(owner.device(), incarnation, StreamKind.STATE);
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  @Override
  public long began() {
    return began;
  }

  @Override
  public boolean isPagedOut() {
    return pagedIn == null;
  }

  @Override
  public StreamLog current() {
    StoredStream stream = pagedIn;
    return stream != null ? stream.current() : this;
  }

  @Override
  public long length() {
    StoredStream stream = pagedIn;
    return stream != null ? stream.length() : length;
  }

  @Override
  public long lastTime() {
    StoredStream stream = pagedIn;
    return stream != null ? stream.lastTime() : lastTime;
  }

  @Override
  public Mark mark() {
    StoredStream stream = pagedIn;
    return stream != null ? stream.mark() : new Mark(markSeq, markTime);
  }

  @Override
  public void mark(Mark mark) {
    open().mark(mark);
  }

  @Override
  public Confirmed confirmed() {
    StoredStream stream = pagedIn;
    return stream != null ? stream.confirmed() : new Confirmed(length, new Mark(markSeq, markTime));
  }

  @Override
  public long hashAt(long seq) {
    return seq == length && pagedIn == null ? hash : open().hashAt(seq);
  }

  @Override
  public ByteString note() {
    StoredStream stream = pagedIn;
    if (stream != null) {
      return stream.note();
    }
    return details[0] == 0
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(new Wire.In(details).bytes());
  }

  @Override
  public long floor() {
    StoredStream stream = pagedIn;
    return stream != null ? stream.floor() : floor;
  }

  @Override
  public Incarnations spent() {
    return tellsOfSpent || pagedIn != null ? open().spent() : Incarnations.NONE;
  }

  @Override
  public boolean canExpire() {
    return false;
  }

  @Override
  public Suffix read(long fromSeq, long toSeq, int maxBytes) {
    return open().read(fromSeq, toSeq, maxBytes);
  }

  @Override
  public Past pastAt(long seq) {
    return open().pastAt(seq);
  }

  @Override
  public Sealed readSealed(long fromSeq, long toSeq, int maxCharge) {
    return open().readSealed(fromSeq, toSeq, maxCharge);
  }

  @Override
  public @Nullable Prepared prepare(Sealed sealed) {
    return open().prepare(sealed);
  }

  @Override
  public void offerSealed(SealedBlocks sealed) {
    StoredStream stream = pagedIn;
    if (stream != null) {
      stream.offerSealed(sealed);
    }
  }

  @Override
  public RelationSet relations() {
    return open().relations();
  }

  @Override
  public void append(List<ByteString> entries) {
    open().append(entries);
  }

  @Override
  public void confirm(Confirmed confirmed) {
    open().confirm(confirmed);
  }

  @Override
  public void writeNote(ByteString note) {
    open().writeNote(note);
  }

  @Override
  public void truncate(long shorter) {
    open().truncate(shorter);
  }

  @Override
  public boolean skipTo(long seq, long hashThere, long expiredFrom, long expiredBefore) {
    return open().skipTo(seq, hashThere, expiredFrom, expiredBefore);
  }

  @Override
  public void discard() {
    open().discard();
  }
}
