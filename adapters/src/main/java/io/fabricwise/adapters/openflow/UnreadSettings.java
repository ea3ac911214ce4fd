package io.fabricwise.adapters.openflow;

import io.fabricwise.adapters.Caveats;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Tuple;
import java.util.Map;

/**
 * Records the times in which a switch's settings were not read. Nothing announces their changes, so
 * any may have been made and undone. Flows and ports are announced, so it need not be a gap.
 */
final class UnreadSettings {
  private static final Tuple UNREAD =
      Caveats.selective(
          "unread settings",
          "its settings, such as for fragments, were not read for some seconds",
          Map.of());

  private final long longestMicros;
  private long recordedThrough;

  UnreadSettings(long longestMicros) {
    this.longestMicros = longestMicros;
  }

  /**
   * Call it before recording anything as of now, since no later record can be dated earlier.
   *
   * @param heard when the last round that is finished began
   */
  void record(Device device, long heard, long now) {
    long since = Math.max(heard, recordedThrough);
    if (now - since > longestMicros) {
      device.insertAt(since + 1, UNREAD, null);
      device.deleteAt(now, UNREAD, null);
      recordedThrough = now;
    }
  }
}
