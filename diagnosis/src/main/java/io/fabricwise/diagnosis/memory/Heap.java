package io.fabricwise.diagnosis.memory;

/** What {@link WorkingMemory} can measure. */
public interface Heap {
  long maxBytes();

  /** All that this thread has ever allocated, and so a bound on what its work holds. */
  long allocatedBytes();

  /** The share of the room for lasting objects that is taken, by garbage too. */
  double fullness();

  /** Removes the garbage, which stops the whole process for a moment. */
  void collect();
}
