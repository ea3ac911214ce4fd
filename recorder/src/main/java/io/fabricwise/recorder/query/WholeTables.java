package io.fabricwise.recorder.query;

import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Decides when to read all that a small relation has ever held, in place of one key after another.
 * It waits until the single reads have cost as much as that will, so a wrong choice at most doubles
 * the cost. Threads may race here, since the counts are only hints.
 */
final class WholeTables {
  static final int MOST_RECORDS = 256;
  private static final int RECORDS_PER_SELECT = 8;

  private final byte[] misses = new byte[1 << 16];

  /** Every version in the select's relation, up to a time. */
  static Read.Select of(Read.Select select, long until) {
    return new Read.Select(select.device(), select.relation(), KeyFilter.ALL, 0, until, true);
  }

  /** Counts a select that a replica has to answer. */
  boolean isDueAfter(Read.Select missed, int records) {
    if (records > MOST_RECORDS) {
      return false;
    }
    int hash = missed.device().hashCode() * 31 + missed.relation().hashCode();
    int slot = HashCommon.mix(hash) & (misses.length - 1);
    boolean due = misses[slot] > records / RECORDS_PER_SELECT;
    misses[slot] = (byte) (due ? 0 : misses[slot] + 1);
    return due;
  }
}
