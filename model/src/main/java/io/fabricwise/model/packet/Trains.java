package io.fabricwise.model.packet;

/**
 * Trains that ended at one device, each of at least one packet. A flow or a train that it shows is
 * good until the next one is asked for.
 *
 * @hidden
 */
public interface Trains {
  int size();

  FlowView flow(int index);

  TrainView train(int index);

  static Trains of(FlowView flow, Train train) {
    return new Trains() {
      @Override
      public int size() {
        return 1;
      }

      @Override
      public FlowView flow(int index) {
        return flow;
      }

      @Override
      public TrainView train(int index) {
        return train;
      }
    };
  }
}
