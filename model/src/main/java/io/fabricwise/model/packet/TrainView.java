package io.fabricwise.model.packet;

/**
 * A {@link Train}, or one that is replayed from its coded form.
 *
 * @hidden
 */
public interface TrainView {
  int size();

  long firstTime();

  long lastTime();
}
