package io.fabricwise.agent;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Flows shaped like the simulator's, over the Tallgrass fabric. Template and member seqs are made
 * up: fixed for a switch and a destination, and scattered over the switch's first 16,000.
 */
final class ReferenceTraffic {
  static final int RACKS = 5376;
  private static final int RACKS_IN_POD = 48;
  private static final int AGGS = 448;
  private static final int PAIRS = 1_000_000;
  private static final int[] PORTS = {53, 443, 5432, 8080};

  private final SplittableRandom random;
  private final List<String> switches = new ArrayList<>();
  private final RackPair[] pairs;
  private final double[] popularity;

  static final class Sample {
    final Train train = new Train();
    Flow flow;
    int[] switches;
  }

  /** The traffic that ends in the first so many racks. */
  ReferenceTraffic(long seed, int endingRacks) {
    pairs = new RackPair[(int) ((long) PAIRS * endingRacks / RACKS)];
    popularity = new double[pairs.length];
    random = new SplittableRandom(seed);
    IntStream.range(0, RACKS).forEach(i -> switches.add("tor-" + i));
    IntStream.range(0, AGGS).forEach(i -> switches.add("agg-" + i / 4 + "-" + i % 4));
    IntStream.range(0, 176).forEach(i -> switches.add("spine-" + i / 44 + "-" + i % 44));
    for (int i = 0; i < pairs.length; i++) {
      pairs[i] = new RackPair(random.nextInt(RACKS), random.nextInt(endingRacks));
      popularity[i] = (i == 0 ? 0 : popularity[i - 1]) + Math.pow(i + 1, -0.9);
    }
  }

  List<String> switches() {
    return switches;
  }

  Sample next(long time, Sample sample) {
    int found = Arrays.binarySearch(popularity, random.nextDouble(popularity[pairs.length - 1]));
    RackPair pair = pairs[found < 0 ? -found - 1 : found];
    int plane = random.nextInt(4);
    int up = RACKS + pair.src() / RACKS_IN_POD * 4 + plane;
    int down = RACKS + pair.dst() / RACKS_IN_POD * 4 + plane;
    int spine = RACKS + AGGS + 44 * plane + random.nextInt(44);
    sample.switches =
        up == down
            ? new int[] {pair.src(), up, pair.dst()}
            : new int[] {pair.src(), up, spine, down, pair.dst()};
    List<Hop> path = new ArrayList<>();
    for (int i = 0; i < sample.switches.length; i++) {
      int here = sample.switches[i];
      RecordId template = new RecordId(switches.get(here), 1, scatter(here, pair.dst(), 16_000));
      if (i + 1 == sample.switches.length) {
        path.add(new Hop(template, List.of()));
      } else {
        int next = sample.switches[i + 1];
        long member = scatter(here, next + 8192 * (pair.dst() / RACKS_IN_POD + 1), 16_000);
        path.add(new Hop(template, List.of(member, scatter(here, next, here < RACKS ? 4 : 112))));
      }
    }
    Header header =
        new Header(
            host(pair.src()),
            host(pair.dst()),
            6,
            1024 + random.nextInt(64512),
            PORTS[random.nextInt(4)]);
    sample.flow = new Flow(pair, header, path, Outcome.DELIVERED);
    fill(sample.train, time);
    return sample;
  }

  private static long scatter(int device, int thing, int range) {
    return 1L + new SplittableRandom((long) device << 32 | thing).nextInt(range);
  }

  private Prefix host(int rack) {
    return Prefix.v4(10 << 24 | rack << 8 | (2 + 6 * random.nextInt(40)), 32);
  }

  private void fill(Train train, long start) {
    double logNormal = Math.exp(Math.log(20) - 1.125 + 1.5 * random.nextGaussian());
    long size = Math.max(1, Math.round(logNormal));
    double longGap = Times.SECOND / (0.2 * size + 1);
    long time = start;
    int ipId = random.nextInt(1 << 16);
    train.clear();
    for (int i = 0; i < size; i++) {
      int kind = random.nextInt(100);
      train.add(time, kind < 45 ? 1500 : kind < 80 ? 66 : 67 + random.nextInt(1433), ipId);
      time += (long) (random.nextExponential() * (random.nextInt(5) == 0 ? longGap : 12));
      ipId = (ipId + (random.nextInt(50) == 0 ? 2 + random.nextInt(7) : 1)) & 0xFFFF;
    }
  }
}
