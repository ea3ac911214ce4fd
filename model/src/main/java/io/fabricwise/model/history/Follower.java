package io.fabricwise.model.history;

import io.fabricwise.model.StateRecord;
import java.util.List;

/** Derived state that follows the confirmed state records of every device. One thread calls it. */
public interface Follower {
  /**
   * The device's next records that pass the filter, in order, and what is known of its stream once
   * they are taken.
   */
  void follow(String device, List<StateRecord> records, Coverage coverage);

  /** Only the mark moved. Every device does this many times a second, so it allocates nothing. */
  void marked(String device, long completeThrough);

  /** Forget the device. It held these at that time, and nothing is known here of earlier times. */
  void restart(String device, long time, List<StateRecord> held);
}
