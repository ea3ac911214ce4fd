package io.fabricwise.recorder.store;

/**
 * All that a node keeps on its heap for long, and how much each may take: a part of the heap, up to
 * a size. From 8 GiB on, they together leave half of it to requests and the collector. From 6 GiB
 * on, they stay under the 55% at which it begins to mark. A smaller heap relies on their not all
 * being full.
 */
public enum HeapShare {
  /** Entries that are not sealed yet. */
  TAILS(4, 512),
  /** Arrays that tails have given up. */
  SPARE_ARRAYS(256, 24),
  /** The index of each stream's newest rows. Those of 3,600 switches take up to 320 MiB. */
  OPEN_RUNS(10, 384),
  /** Decoded blocks, and pages of the store's index. */
  BLOCKS(5, 512),
  FEW_KEYS(256),
  FORWARDING_INDEX(6),
  FOLLOWED_TABLES(16, 384),
  SHARED_TUPLES(64, 64),
  SELECTS(16, 128),
  DESTINATIONS(32, 192),
  RECORDS_BY_ID(32, 48),
  QUIET_DEVICES(128, 48);

  private final int parts;
  private final long mostBytes;

  HeapShare(int parts) {
    this(parts, Integer.MAX_VALUE);
  }

  HeapShare(int parts, int mostMib) {
    this.parts = parts;
    this.mostBytes = (long) mostMib << 20;
  }

  public long bytes() {
    return bytesOf(Runtime.getRuntime().maxMemory());
  }

  long bytesOf(long heapBytes) {
    return Math.min(mostBytes, heapBytes / parts);
  }
}
