package io.fabricwise.diagnosis.memory;

import java.util.function.Supplier;

/**
 * Tells a costly question from a cheap one by the work that it has done, whatever made that
 * necessary. Reads and bytes are counted, and not time, so cold code or a full machine makes no
 * question costly. Confined to the question's thread.
 */
public final class Cost {
  /** That memory could not answer. A storm's question makes about 60, and one in a hundred 500. */
  public static final int CHEAP_READS = 512;

  /** Allocated. A storm's question takes 5 to 10 MB, and each is about 3 ms of CPU. */
  static final long CHEAP_BYTES = 48 << 20;

  private static final ScopedValue<Cost> CURRENT = ScopedValue.newInstance();

  private final Heap heap = JvmHeap.OF_THIS_PROCESS;
  private final Runnable onCostly;
  private final long allocatedBefore;
  private long reads;
  private boolean crowdedOut;
  private boolean told;

  /**
   * @param onCostly is run once at most, in {@link #beforeReads} or {@link WorkingMemory#check},
   *     and may wait or throw
   */
  public Cost(Runnable onCostly) {
    this.onCostly = onCostly;
    allocatedBefore = heap.allocatedBytes();
  }

  public <T> T of(Supplier<T> question) {
    return ScopedValue.where(CURRENT, this).call(question::get);
  }

  /** It may wait here, so the caller holds nothing for which other questions wait long. */
  public static void beforeReads(int count) {
    if (CURRENT.isBound()) {
      CURRENT.get().reads += count;
      check();
    }
  }

  /** False too for whatever is no question, such as an export or the loading of an index. */
  public static boolean isCheapSoFar() {
    return CURRENT.isBound() && CURRENT.get().isCheap();
  }

  static void check() {
    if (CURRENT.isBound()) {
      CURRENT.get().tellIfCostly();
    }
  }

  /** For one that is to wait until the heap has room for it. */
  static void onCrowdedOut() {
    if (CURRENT.isBound()) {
      CURRENT.get().crowdedOut = true;
      check();
    }
  }

  private boolean isCheap() {
    return !crowdedOut
        && reads <= CHEAP_READS
        && heap.allocatedBytes() - allocatedBefore <= CHEAP_BYTES;
  }

  private void tellIfCostly() {
    if (!told && !isCheap()) {
      told = true;
      onCostly.run();
    }
  }
}
