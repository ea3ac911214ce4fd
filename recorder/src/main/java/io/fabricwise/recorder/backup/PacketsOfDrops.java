package io.fabricwise.recorder.backup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks the blocks of one device's packets that a diagnosis reads to tell whose drops are whose:
 * those of the seconds in which the device counted drops. The rest count as expired.
 */
final class PacketsOfDrops {
  /** A stream that has more than twice as many holes loses its oldest blocks. */
  private static final int MOST_SPANS = 128;

  private final RangeSet<Long> dropping = TreeRangeSet.create();

  /** Takes the device's pages of counts, before any of packets. */
  void note(Page counts) {
    for (ByteString block : counts.entries()) {
      for (Counts.PairRow row : CountsBlock.decode(block.toByteArray()).pairs()) {
        if (row.outcome() != null && row.outcome() != Outcome.DELIVERED) {
          dropping.add(Range.closedOpen(row.from(), row.to()));
        }
      }
    }
  }

  boolean isEmpty() {
    return dropping.isEmpty();
  }

  /** Thins out the pages of one stream, which it is given in order. */
  final class Sieve {
    private final Head stream;
    private @Nullable RangeSet<Long> wanted;
    private long nextSeq = 1;

    /** All the blocks that have been left out lie before this time. */
    private long leftOutBefore;

    /** And those since the last that was kept lie after this one. */
    private long leftOutFrom = Long.MAX_VALUE;

    /** The source lacked some of those, and did not say when they ended. */
    private boolean undated;

    Sieve(Head stream) {
      this.stream = stream;
    }

    List<Page> keptOf(Page page) {
      if (page.firstSeq() > nextSeq) {
        leaveOut(page.expiredFrom(), page.expiredBefore());
        undated |= page.expiredBefore() == 0;
      }
      nextSeq = page.firstSeq();
      List<Page> kept = new ArrayList<>();
      List<ByteString> run = new ArrayList<>();
      for (ByteString block : page.entries()) {
        BlockHeader header = BlockHeader.read(block.toByteArray());
        if (wanted == null) {
          wanted = inFewSpans(dropping.subRangeSet(Range.atLeast(leftOutBefore)));
        }
        if (wanted.intersects(Range.closedOpen(header.from(), header.to()))) {
          run.add(block);
        } else {
          if (!run.isEmpty()) {
            kept.add(endRun(run));
          }
          leaveOut(header.from(), header.to());
        }
        nextSeq++;
      }
      if (!run.isEmpty() || nextSeq > stream.length()) {
        kept.add(endRun(run));
      }
      return kept;
    }

    private void leaveOut(long from, long before) {
      leftOutFrom = Math.min(leftOutFrom, from);
      leftOutBefore = Math.max(leftOutBefore, before);
    }

    private Page endRun(List<ByteString> run) {
      Page page =
          new Page(
              stream.incarnation(),
              StreamKind.PACKETS,
              nextSeq - run.size(),
              Math.min(leftOutFrom, leftOutBefore),
              undated ? 0 : leftOutBefore,
              List.copyOf(run),
              0,
              0);
      run.clear();
      leftOutFrom = Long.MAX_VALUE;
      undated = false;
      return page;
    }
  }

  /** Closes all but the longest pauses. */
  private static RangeSet<Long> inFewSpans(RangeSet<Long> times) {
    RangeSet<Long> few = TreeRangeSet.create();
    if (!times.isEmpty()) {
      few.add(times.span());
      times.complement().subRangeSet(times.span()).asRanges().stream()
          .sorted(Comparator.comparingLong(pause -> pause.lowerEndpoint() - pause.upperEndpoint()))
          .limit(MOST_SPANS - 1)
          .forEach(few::remove);
    }
    return few;
  }
}
