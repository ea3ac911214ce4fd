package io.fabricwise.simulator.traffic;

import io.fabricwise.model.packet.RackPair;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Heavy background traffic, which replays trains from a tape. Ten times a second it goes round the
 * destinations, and each gets the flows of a tenth of a second at once. They then find their
 * classes and their last switch's buffers in the cache.
 *
 * <p>Each pair's flows are a Poisson process. A few racks make a turn, and any thread may take the
 * next one. So no thread has work that only it can do, and one that loses its core holds up nothing
 * but the turn that it has.
 */
final class Sweep {
  static final double ROUND_SECONDS = 0.1;

  /** Up to this many packets a second, a {@link Lineup} takes a fifth of a core. */
  static final double WORTHWHILE_PER_SECOND = 1e6;

  private static final int RACKS_IN_A_TURN = 8;

  /** Each further thread joins this much later. A few busy ones keep their caches warm. */
  private static final double HELP_AFTER_SECONDS = 0.015;

  private final PairsByDestination pairs;
  private final TrainTape tape;
  private final int racks;
  private final int turnsInARound;
  private final AtomicLong turnsTaken = new AtomicLong();
  private final AtomicLong leadInTurnsTaken = new AtomicLong();

  /** The weights of the {@code pairs} are their packets a second. */
  Sweep(PairsByDestination pairs, int racks, TrainTape tape) {
    this.pairs = pairs;
    this.tape = tape;
    this.racks = racks;
    this.turnsInARound = Math.ceilDiv(racks, RACKS_IN_A_TURN);
  }

  private double dueAt(long turn) {
    return (turn + 0.5) * ROUND_SECONDS / turnsInARound;
  }

  private int firstRack(long turn) {
    return (int) (turn % turnsInARound) * RACKS_IN_A_TURN;
  }

  private int endRack(long turn) {
    return Math.min(racks, firstRack(turn) + RACKS_IN_A_TURN);
  }

  final class Sweeper implements BackgroundFlows {
    private final double helpsAfterSeconds;
    private final Carrier carrier;
    private final SplittableRandom random;

    Sweeper(int thread, Carrier carrier, SplittableRandom random) {
      this.helpsAfterSeconds = thread * HELP_AFTER_SECONDS;
      this.carrier = carrier;
      this.random = random;
    }

    @Override
    public double send(double seconds, long time) {
      long turn = turnsTaken.get();
      if (dueAt(turn) > seconds - helpsAfterSeconds) {
        return 0;
      }
      if (turnsTaken.compareAndSet(turn, turn + 1)) {
        pairs.replaceThrough(dueAt(turn));
        take(turn, seconds, time);
      }
      return Math.max(0, seconds - dueAt(turnsTaken.get()));
    }

    @Override
    public boolean leadIn(long time) {
      long turn = leadInTurnsTaken.getAndIncrement();
      if (turn < turnsInARound) {
        walk(turn);
      } else if (dueAt(turn - turnsInARound) < LEAD_IN_SECONDS) {
        take(turn, 0, time);
      } else {
        return false;
      }
      return true;
    }

    private void walk(long turn) {
      for (int dst = firstRack(turn); dst < endRack(turn); dst++) {
        for (long source : pairs.sourcesOf(dst)) {
          carrier.walk(new RackPair(PairsByDestination.rack(source), dst));
        }
      }
      carrier.finishWalks();
    }

    private void take(long turn, double seconds, long time) {
      // The pairs' rates lie end to end, and a flow falls on them after each random stretch.
      double meanStretch = tape.meanPackets() / ROUND_SECONDS;
      double left = random.nextExponential() * meanStretch;
      // Played straight through, the tape could fall in step with the racks, and favour some.
      int place = random.nextInt(TrainTape.TRAINS);
      for (int dst = firstRack(turn); dst < endRack(turn); dst++) {
        for (long source : pairs.sourcesOf(dst)) {
          left -= PairsByDestination.weight(source);
          for (; left < 0; left += random.nextExponential() * meanStretch) {
            if (carrier.isFull()) {
              carrier.dispatch(seconds, time);
              place = random.nextInt(TrainTape.TRAINS);
            }
            place = (place + 1) % TrainTape.TRAINS;
            var pair = new RackPair(PairsByDestination.rack(source), dst);
            carrier.add(pair, tape.trains().packets(place), place, seconds);
          }
        }
      }
      carrier.dispatch(seconds, time);
    }
  }
}
