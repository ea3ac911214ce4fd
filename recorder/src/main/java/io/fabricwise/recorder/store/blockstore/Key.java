package io.fabricwise.recorder.store.blockstore;

import java.nio.ByteBuffer;

/**
 * Names one value on the block store.
 *
 * @param stream the stream's number in this store, or 0 for a value of the store's own
 */
public record Key(Type type, int stream, long number, int part) {
  /** The order is part of the stored format. */
  public enum Type {
    /** What a stream had sealed at the last checkpoint. */
    MANIFEST(Section.MANIFESTS),
    /** Where a lane's replay starts; the lane is the number. */
    REPLAY_START(Section.MANIFESTS),
    /** By first seq. */
    STATE_BLOCK(Section.STATE),
    /** By first seq. */
    COUNTS_BUNDLE(Section.COUNTS),
    /** By page number. Part 1 is the size of its archive of counts. */
    CATALOG_PAGE(Section.CATALOGS),
    /** By first seq and level. The header is part 0, and pages follow. */
    RUN(Section.INDEX),
    /** By the seq at which it was taken. */
    LIVE_SET(Section.INDEX),
    /** By its number among the common ones. */
    SKELETON(Section.CATALOGS),
    /** How long the store has been open. */
    RUNNING_TIME(Section.MANIFESTS),
    /** The time before which a stream's state has been swept. */
    SWEPT_BEFORE(Section.MANIFESTS),
    /** By first seq; the part is how many entries follow that one. */
    PAIR_SERIES(Section.COUNTS),
    /**
     * By the seq of a version that was kept: the time of its successor, which was swept. Part 1 is
     * that of its predecessor.
     */
    REPLACED_AT(Section.CATALOGS),
    /** Whether a stream's stubs have been compared with its peers' since it last copied one. */
    STUBS_COMPARED(Section.MANIFESTS),
    /** By the number of the catalog page whose bundles it replaces. */
    COUNTS_ARCHIVE(Section.ARCHIVES);

    final Section section;

    Type(Section section) {
      this.section = section;
    }
  }

  /** Values that are written, replaced and deleted at a like pace, and so share files. */
  public enum Section {
    MANIFESTS,
    STATE,
    COUNTS,
    CATALOGS,
    INDEX,
    /** Since version 7. */
    ARCHIVES
  }

  public Key(Type type, int stream, long number) {
    this(type, stream, number, 0);
  }

  byte[] bytes() {
    return ByteBuffer.allocate(17)
        .put((byte) type.ordinal())
        .putInt(stream)
        .putLong(number)
        .putInt(part)
        .array();
  }

  @Override
  public int hashCode() {
    long mixed = ((number * 8 + type.ordinal()) * 0x9E3779B97F4A7C15L + stream) * 1_000_003 + part;
    return Long.hashCode(mixed * 0x9E3779B97F4A7C15L);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key
        && number == key.number
        && stream == key.stream
        && part == key.part
        && type == key.type;
  }
}
