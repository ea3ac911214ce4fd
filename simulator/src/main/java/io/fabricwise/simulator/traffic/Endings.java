package io.fabricwise.simulator.traffic;

import static java.util.Objects.requireNonNull;

import io.fabricwise.agent.Device;
import io.fabricwise.model.codec.CodedTrains;
import io.fabricwise.model.packet.FlowView;
import io.fabricwise.model.packet.Train;
import io.fabricwise.model.packet.TrainView;
import io.fabricwise.model.packet.Trains;
import io.fabricwise.simulator.dataplane.DataPlane;
import org.jspecify.annotations.Nullable;

/**
 * Gives one thread's trains to the agents of the switches where they end. Replayed ones that end
 * together go in one call.
 */
final class Endings implements Trains {
  private static final int CALLS_FOR_A_SAMPLE = 31;

  private final DataPlane network;
  private final Journey[] journeys;
  private final @Nullable CodedTrains tape;
  private final CodedTrains.@Nullable Replay replay;

  // The trains that wait: which journeys they are, and where they are on the tape.
  private final int[] flows;
  private final int[] places;
  private int size;
  private int lastSwitch;
  private long sentAt;
  private long start;

  private long calls;
  private long ended;
  private volatile long offered;
  private volatile Sender.@Nullable Sample sample;

  Endings(DataPlane network, Journey[] journeys, @Nullable TrainTape tape) {
    this.network = network;
    this.journeys = journeys;
    this.tape = tape == null ? null : tape.trains();
    this.replay = tape == null ? null : tape.trains().new Replay();
    this.flows = new int[journeys.length];
    this.places = new int[journeys.length];
  }

  void add(Journey journey, Train train, long sentAt) {
    device(journey.lastSwitch()).ended(sentAt, journey, train);
    if (ended == offered) {
      takeSample(journey, train, 0);
    }
    ended += train.size();
  }

  /** The journey must stay as it is until {@link #flush}. */
  void add(int flow, int onTape, long sentAt, long start) {
    int at = journeys[flow].lastSwitch();
    if (at != lastSwitch || sentAt != this.sentAt || start != this.start) {
      flush();
      this.lastSwitch = at;
      this.sentAt = sentAt;
      this.start = start;
    }
    flows[size] = flow;
    places[size++] = onTape;
  }

  void flush() {
    if (size > 0) {
      device(lastSwitch).ended(sentAt, this);
      CodedTrains trains = requireNonNull(tape);
      if (calls++ % CALLS_FOR_A_SAMPLE == 0) {
        int any = places[0] % size;
        takeSample(journeys[flows[any]], trains.original(places[any]), start);
      }
      for (int i = 0; i < size; i++) {
        ended += trains.packets(places[i]);
      }
      size = 0;
    }
  }

  private Device device(int number) {
    return network.at(number).reporter().device();
  }

  private void takeSample(Journey journey, Train train, long laterMicros) {
    int ipId = train.ipId(train.size() - 1);
    sample = new Sender.Sample(journey.pair(), train.lastTime() + laterMicros, ipId);
  }

  void publish() {
    offered = ended;
  }

  long offered() {
    return offered;
  }

  Sender.@Nullable Sample sample() {
    return sample;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public FlowView flow(int index) {
    return journeys[flows[index]];
  }

  @Override
  public TrainView train(int index) {
    return requireNonNull(replay).of(places[index], start);
  }
}
