package io.fabricwise.model.codec;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.packet.Train;
import io.fabricwise.model.packet.TrainView;
import java.util.List;

/**
 * Trains that are coded once, to be replayed at many times and for many flows. A block gets the
 * same bytes as from the trains themselves. Immutable, so long as nobody changes those.
 *
 * @hidden
 */
public final class CodedTrains {
  // A train's numbers. One more row after the last says where that ends.
  private static final int FIRST_PACKET = 0;
  private static final int FIRST_BIT = 1;
  private static final int FIRST_TIME = 2;
  private static final int LAST_TIME = 3;
  private static final int SUMMARY = 4;
  private static final int FIELDS = 5;

  private final List<Train> originals;
  private final long[] rows;
  private final PacketCoder coded = new PacketCoder();

  public CodedTrains(List<Train> trains) {
    originals = List.copyOf(trains);
    rows = new long[FIELDS * (trains.size() + 1)];
    int at = 0;
    for (Train train : trains) {
      require(train.size() > 0, "a train needs a packet");
      rows[at + FIRST_TIME] = train.firstTime();
      rows[at + LAST_TIME] = train.lastTime();
      rows[at + SUMMARY] = PacketBlockWriter.summary(train);
      coded.add(train);
      at += FIELDS;
      rows[at + FIRST_PACKET] = coded.packets();
      rows[at + FIRST_BIT] = coded.openBits();
    }
  }

  public Train original(int place) {
    return originals.get(place);
  }

  public int packets(int place) {
    return (int) (rows[FIELDS * (place + 1) + FIRST_PACKET] - rows[FIELDS * place + FIRST_PACKET]);
  }

  /** Shows one of the trains after another. For one thread. */
  public final class Replay implements TrainView {
    private int place;
    private long laterMicros;

    /** Shows this train, with each packet so many microseconds later. */
    public Replay of(int place, long laterMicros) {
      this.place = place;
      this.laterMicros = laterMicros;
      return this;
    }

    @Override
    public int size() {
      return packets(place);
    }

    @Override
    public long firstTime() {
      return rows[FIELDS * place + FIRST_TIME] + laterMicros;
    }

    @Override
    public long lastTime() {
      return rows[FIELDS * place + LAST_TIME] + laterMicros;
    }

    long summary() {
      return rows[FIELDS * place + SUMMARY];
    }

    void addTo(PacketCoder block) {
      if (block.codesAs(coded)) {
        int at = FIELDS * place;
        block.copy(
            coded,
            (int) rows[at + FIRST_PACKET],
            size(),
            rows[at + FIRST_BIT],
            rows[at + FIELDS + FIRST_BIT]);
      } else {
        block.add(original(place));
      }
    }
  }
}
