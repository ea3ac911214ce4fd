package io.fabricwise.recorder.backup;

import static io.fabricwise.model.Checks.require;

import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.block.Compression;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import java.util.List;

/**
 * Consecutive entries of one stream. They travel and are saved as a compressed {@link Batch}.
 *
 * @param expiredFrom the entries that have expired just before it are not needed before this time
 * @param expiredBefore the entries that have expired lie before this time; 0 if it is not known
 * @param edition pages of state belong together only if it is the same
 * @param absent for state, what {@link Head#absentAmong} gives on its node; 0 if that is not known
 */
record Page(
    long incarnation,
    StreamKind kind,
    long firstSeq,
    long expiredFrom,
    long expiredBefore,
    List<ByteString> entries,
    long edition,
    long absent) {
  /** One entry may take 16 MiB. */
  private static final int MAX_BYTES = 64 << 20;

  Page(
      long incarnation,
      StreamKind kind,
      long firstSeq,
      long expiredBefore,
      List<ByteString> entries) {
    this(incarnation, kind, firstSeq, 0, expiredBefore, entries, 0, 0);
  }

  static Page decode(byte[] bytes) {
    Batch batch;
    try {
      require(bytes.length > 0, "malformed page: it is empty");
      batch = Batch.parseFrom(Compression.expand(bytes, MAX_BYTES));
    } catch (ZstdException | InvalidProtocolBufferException e) {
      throw new BadInputException("malformed page: " + e.getMessage(), e);
    }
    require(batch.getKind() != Kind.UNRECOGNIZED, "malformed page: unknown kind of stream");
    return new Page(
        batch.getIncarnation(),
        StreamKind.values()[batch.getKindValue()],
        batch.getFirstSeq(),
        batch.getBegan(),
        batch.getCompleteThrough(),
        batch.getEntriesList(),
        batch.getClaimToken(),
        batch.getTrialMark());
  }

  byte[] encode() {
    return Compression.compress(
        Batch.newBuilder()
            .setIncarnation(incarnation)
            .setKindValue(kind.ordinal())
            .setFirstSeq(firstSeq)
            .setBegan(expiredFrom)
            .setCompleteThrough(expiredBefore)
            .addAllEntries(entries)
            .setClaimToken(edition)
            .setTrialMark(absent)
            .build()
            .toByteArray());
  }

  long nextSeq() {
    return firstSeq + entries.size();
  }
}
