package io.fabricwise.recorder.backup;

import static io.fabricwise.model.Checks.require;

import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.store.Origin;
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
 * @param restores in a state stream's first page, those that its cluster went back to, without
 *     their devices. So a command that knows nothing of them saves them all the same
 */
record Page(
    long incarnation,
    StreamKind kind,
    long firstSeq,
    long expiredFrom,
    long expiredBefore,
    List<ByteString> entries,
    long edition,
    long absent,
    List<Origin.Break> restores) {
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

  Page(
      long incarnation,
      StreamKind kind,
      long firstSeq,
      long expiredFrom,
      long expiredBefore,
      List<ByteString> entries,
      long edition,
      long absent) {
    this(
        incarnation,
        kind,
        firstSeq,
        expiredFrom,
        expiredBefore,
        entries,
        edition,
        absent,
        List.of());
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
        batch.getAbsent(),
        batch.getDevice().isEmpty()
            ? List.of()
            : List.of(Json.read(batch.getDeviceBytes().toByteArray(), Origin.Break[].class)));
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
            .setAbsent(absent)
            .setDevice(restores.isEmpty() ? "" : Json.write(restores))
            .build()
            .toByteArray());
  }

  long nextSeq() {
    return firstSeq + entries.size();
  }
}
