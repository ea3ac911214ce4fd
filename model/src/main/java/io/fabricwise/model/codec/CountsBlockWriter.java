package io.fabricwise.model.codec;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@link CountsBlock counts blocks}, one after another, with no object for a row. For one
 * thread at a time. It is of no more use once it has refused a row.
 *
 * @hidden
 */
public final class CountsBlockWriter {
  static final int FULL_PAIR_ROWS = CountsBlock.MAX_ROWS / 4;
  static final int FULL_HOPS = 1 << 15;

  private final Spans transitSpans = new Spans();
  private final Column bucketSteps = new Column();
  private final Column received = new Column();
  private final Column unhandled = new Column();
  private final LongArrayList directory = new LongArrayList();
  private final Spans pairSpans = new Spans();
  private final Column pairSteps = new Column();
  private final Column outcomes = new Column();
  private final Column packets = new Column();
  private final Column hasWitness = new Column();
  private final Column witnessTimes = new Column();
  private final FlowWriter flows = new FlowWriter();
  private final Bits.Out block = new Bits.Out(256);
  private int transitRows;
  private int pairRows;
  private int lastBucket = -1;
  private long lastPair = -1;
  private long from = Long.MAX_VALUE;
  private long to;

  /** The rows' starts and lengths, in seconds and what is left over, which is usually nothing. */
  private final class Spans {
    private final Column seconds = new Column();
    private final Column micros = new Column();
    private final Column lengths = new Column();

    void add(long rowFrom, long rowTo) {
      if (rowFrom < 0 || rowTo <= rowFrom) {
        throw new BadInputException("a row of counts must end after it begins");
      }
      from = Math.min(from, rowFrom);
      to = Math.max(to, rowTo);
      seconds.add(rowFrom / Times.SECOND);
      micros.add(rowFrom % Times.SECOND);
      lengths.add(rowTo - rowFrom);
    }

    void drainTo(Bits.Out out) {
      seconds.drainTo(out);
      micros.drainTo(out);
      lengths.drainTo(out);
    }
  }

  public void addTransit(long rowFrom, long rowTo, int bucket, long came, long handled) {
    if (bucket < 0 || bucket >= Counts.BUCKETS) {
      throw new BadInputException("no such bucket: " + bucket);
    }
    transitSpans.add(rowFrom, rowTo);
    bucketSteps.add(bucket - lastBucket);
    lastBucket = bucket;
    received.add(came);
    unhandled.add(came - handled);
    transitRows++;
  }

  /** Pairs are {@link BlockHeader#key keys}, and come in order. */
  public void addPair(
      long rowFrom,
      long rowTo,
      long pair,
      @Nullable Outcome outcome,
      long count,
      Counts.@Nullable Witness witness) {
    if (pair < lastPair) {
      throw new BadInputException("rows of counts must come in the order of their pairs");
    }
    pairSpans.add(rowFrom, rowTo);
    pairSteps.add(pair != lastPair ? 1 : 0);
    if (pair != lastPair) {
      directory.add(pair);
      lastPair = pair;
    }
    outcomes.add(CountsBlock.stored(outcome));
    packets.add(count);
    hasWitness.add(witness == null ? 0 : 1);
    if (witness != null) {
      require(
          witness.flow().pair().equals(BlockHeader.pairOf(pair)),
          "a witness must be of its row's pair");
      witnessTimes.add(witness.time());
      flows.add(witness.flow());
    }
    pairRows++;
  }

  public boolean isEmpty() {
    return pairRows + transitRows == 0;
  }

  /** Whether the next pair row should begin another block. */
  public boolean isFull() {
    return pairRows >= FULL_PAIR_ROWS || flows.hops() >= FULL_HOPS || flows.isFullOfNames();
  }

  /** Returns the block, and begins the next. */
  public byte[] seal() {
    require(!isEmpty(), "a counts block needs a row");
    require(
        pairRows <= CountsBlock.MAX_ROWS && transitRows <= CountsBlock.MAX_ROWS,
        "a counts block may have %s rows of each kind",
        CountsBlock.MAX_ROWS);
    require(flows.hops() <= FlowColumns.MAX_BLOCK_HOPS, "a counts block has too many witnesses");
    Bits.Out out =
        new BlockHeader(
                StreamKind.COUNTS, from, to, pairRows + transitRows, directory.toLongArray())
            .begin(block);
    out.number(transitRows);
    transitSpans.drainTo(out);
    bucketSteps.drainTo(out);
    received.drainTo(out);
    unhandled.drainTo(out);
    pairSpans.drainTo(out);
    pairSteps.drainTo(out);
    outcomes.drainTo(out);
    packets.drainTo(out);
    hasWitness.drainTo(out);
    witnessTimes.drainTo(out);
    flows.writeTo(out);
    flows.clear();
    directory.clear();
    transitRows = 0;
    pairRows = 0;
    lastBucket = -1;
    lastPair = -1;
    from = Long.MAX_VALUE;
    to = 0;
    return BlockHeader.seal(out);
  }
}
