package io.fabricwise.model.packet;

import org.jspecify.annotations.Nullable;

/**
 * A checksum of the packets that one switch sent, less those that ended there. Each pair's weigh
 * its own random number. So the balances of all switches add up to 0 if every pair's packets all
 * ended somewhere, and otherwise only by a chance of about one in 2<sup>63</sup>.
 *
 * @hidden
 */
public final class Balance {
  private final long since;
  private final long until;
  private long from;
  private long to;
  private long sum;

  /** Of the rows that overlap {@code [since, until]}. */
  public Balance(long since, long until) {
    this.since = since;
    this.until = until;
    from = since;
    to = until + 1;
  }

  public void add(Counts.PairRow row) {
    add(row.from(), row.to(), row.pair().src(), row.pair().dst(), row.outcome(), row.packets());
  }

  public void add(long rowFrom, long rowTo, int src, int dst, @Nullable Outcome end, long packets) {
    if (rowFrom <= until && rowTo > since) {
      from = Math.min(from, rowFrom);
      to = Math.max(to, rowTo);
      sum += weight(src, dst) * (end == null ? packets : -packets);
    }
  }

  /** Every node must give a pair the same, in every release. */
  private static long weight(int src, int dst) {
    long bits = (((long) src << 32 | dst) + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return (bits ^ (bits >>> 31)) | 1;
  }

  /** It is wider than the span if a rolled-up row is. */
  public Counts.PairRow row() {
    return new Counts.PairRow(from, to, RackPair.BALANCE, null, sum, null);
  }
}
