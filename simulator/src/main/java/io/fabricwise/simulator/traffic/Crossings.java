package io.fabricwise.simulator.traffic;

import io.fabricwise.model.codec.Wire;
import io.fabricwise.simulator.dataplane.DataPlane;
import io.fabricwise.simulator.hosts.Call;
import io.fabricwise.simulator.hosts.Codec;
import io.fabricwise.simulator.hosts.Courier;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * The trains that pass between this share and the others.
 *
 * <p>No switch may close an interval's counts while a train that was sent in it is under way
 * anywhere. So a train adds one to its interval where it first leaves a share, and takes it off
 * where it ends. Once every sender has moved on, the interval is over when the shares' sum is 0.
 */
public final class Crossings {
  private static final Call<List<byte[]>, Call.Nothing> TRAINS =
      Call.order("trains", Codec.BYTES.list());
  private static final int BUNDLE_BYTES = 16 << 10;
  private static final int BUNDLES_PER_PARCEL = 1024;

  private final DataPlane network;
  private final Courier<byte[]> courier;

  private final ArrivalQueues arrived = new ArrivalQueues();
  private final NavigableMap<Long, LongAdder> underWay = new ConcurrentSkipListMap<>();

  Crossings(DataPlane network) {
    this.network = network;
    courier = new Courier<>(network.hosts(), TRAINS, BUNDLES_PER_PARCEL);
    network.hosts().obey(TRAINS, bundles -> bundles.forEach(arrived::add));
  }

  /** One thread's trains on their way out, bundled by share and by the queue there. */
  final class Departures {
    private final Int2ObjectMap<Wire.Out> bundles = new Int2ObjectOpenHashMap<>();

    void add(Journey journey, long sentAt, long packets, int onTape) {
      int share = network.shareOf(journey.nextSwitch());
      int queue = ArrivalQueues.queueOf(journey.pair().dst());
      Wire.Out bundle = bundles.computeIfAbsent(share << Byte.SIZE | queue, _ -> new Wire.Out());
      if (bundle.size() == 0) {
        bundle.unsigned(queue);
      }
      bundle.unsigned(sentAt);
      bundle.unsigned(packets);
      bundle.signed(onTape);
      journey.writeTo(bundle);
      if (bundle.size() >= BUNDLE_BYTES) {
        send(share, bundle);
      }
    }

    void send() {
      bundles
          .int2ObjectEntrySet()
          .forEach(each -> send(each.getIntKey() >> Byte.SIZE, each.getValue()));
    }

    private void send(int share, Wire.Out bundle) {
      if (bundle.size() > 0) {
        courier.send(share, List.of(bundle.toBytes()));
        bundle.clear();
      }
    }
  }

  /** The trains that one of so many threads takes on. */
  final class Arrivals {
    private final ArrivalQueues.Taker taker;
    private Wire.In bundle = new Wire.In(new byte[0]);
    long sentAt;
    long packets;
    int onTape;

    Arrivals(int thread, int threads) {
      taker = arrived.new Taker(thread, threads);
    }

    /** Puts the next train into the journey, or returns false. */
    boolean next(Journey journey) {
      if (bundle.remaining() == 0) {
        byte[] bytes = taker.poll();
        if (bytes == null) {
          return false;
        }
        bundle = new Wire.In(bytes);
        var _ = bundle.unsigned();
      }
      sentAt = bundle.unsigned();
      packets = bundle.unsigned();
      onTape = (int) bundle.signed();
      journey.resume(bundle);
      return true;
    }
  }

  /** Waits until all that was sent has arrived. */
  void flush() {
    courier.flush();
  }

  void count(long interval, long trains) {
    underWay.computeIfAbsent(interval, _ -> new LongAdder()).add(trains);
  }

  /** This share's part of the sum, for the intervals before this time. */
  public long underWayBefore(long time) {
    return underWay.headMap(time).values().stream().mapToLong(LongAdder::sum).sum();
  }

  /** Forgets intervals that are over everywhere. */
  public void closeBefore(long time) {
    underWay.headMap(time).clear();
  }
}
