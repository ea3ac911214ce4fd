package io.fabricwise.recorder.store;

/**
 * The first {@code seq} entries of a stream are all there are through {@code time}.
 *
 * @param time microseconds since the epoch; 0 claims nothing
 */
public record Mark(long seq, long time) {
  /** The only mark of a stream of counts that an export left out. No writer's is that early. */
  public static final Mark LEFT_OUT = new Mark(0, 1);

  public static final Mark NONE = new Mark(0, 0);
}
