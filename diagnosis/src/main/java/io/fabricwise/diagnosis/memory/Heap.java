package io.fabricwise.diagnosis.memory;

/** What {@link WorkingMemory} can measure. */
public interface Heap {
  long maxBytes();

  /** All that this thread has ever allocated, and so a bound on what its work holds. */
  long allocatedBytes();

  /**
   * The share of the heap that is taken. Garbage counts too, unless a quick collection frees it.
   */
  double fullness();

  /** Removes the garbage, which stops the whole process for a moment. */
  void collect();
}
