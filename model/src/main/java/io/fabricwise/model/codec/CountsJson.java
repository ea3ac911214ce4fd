package io.fabricwise.model.codec;

import static io.fabricwise.model.Checks.require;
import static io.fabricwise.model.codec.RecordJson.list;
import static io.fabricwise.model.codec.RecordJson.only;
import static io.fabricwise.model.codec.RecordJson.positive;
import static io.fabricwise.model.codec.RecordJson.text;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The JSON Lines form of a counts stream: one line for a switch's second, and progress lines. */
public final class CountsJson {
  /** Far above any link's rate, and low enough that a year's sums fit a long. */
  private static final long MOST_PACKETS = 100_000_000_000L;

  /**
   * @param blocks one entry, or none for a progress line
   * @param mark 0 unless it is a progress line
   */
  public record Line(StreamId stream, long firstSeq, List<byte[]> blocks, long mark) {}

  private CountsJson() {}

  public static Line parse(JsonNode line) {
    require(line.isObject(), "expected a JSON object");
    String device = StreamId.checkDeviceName(text(line, "device"));
    StreamId stream = new StreamId(device, positive(line, "incarnation"), StreamKind.COUNTS);
    if (RecordJson.isProgress(line)) {
      long afterSeq =
          RecordJson.afterSeq(line)
              .orElseThrow(() -> new BadInputException("'after_seq' is missing"));
      long mark = RecordJson.progress(line).time() + Counts.GRACE_MICROS;
      return new Line(stream, afterSeq + 1, List.of(), mark);
    }
    require(text(line, "op").equals("counts"), "'op' is counts or progress");
    only(line, Set.of("device", "incarnation", "seq", "op", "time", "pairs", "transit"));
    long from = Times.parse(text(line, "time"));
    require(from > 0 && from % Counts.INTERVAL_MICROS == 0, "'time' must be a whole second");
    long to = from + Counts.INTERVAL_MICROS;
    List<Counts.PairRow> pairs = new ArrayList<>();
    for (JsonNode row : list(line, "pairs")) {
      only(row, Set.of("src", "dst", "outcome", "packets"));
      long packets = number(row, "packets", MOST_PACKETS);
      Counts.PairRow counted = new Counts.PairRow(from, to, pair(row), outcome(row), packets, null);
      if (packets > 0) {
        pairs.add(counted);
      }
    }
    require(
        !pairs.isEmpty() || !list(line, "transit").isEmpty(),
        "this line counts no packet: leave it out");
    byte[] block = new CountsBlock(pairs, transit(list(line, "transit"), from, to)).encode();
    return new Line(stream, positive(line, "seq"), List.of(block), 0);
  }

  private static List<Counts.TransitRow> transit(List<JsonNode> rows, long from, long to) {
    Counts.@Nullable TransitRow[] buckets = new Counts.TransitRow[Counts.BUCKETS];
    for (JsonNode row : rows) {
      only(row, Set.of("src", "dst", "received", "handled"));
      RackPair pair = pair(row);
      int bucket = Counts.bucketOf(pair.src(), pair.dst());
      Counts.TransitRow sum = buckets[bucket];
      buckets[bucket] =
          new Counts.TransitRow(
              from,
              to,
              bucket,
              number(row, "received", MOST_PACKETS) + (sum == null ? 0 : sum.received()),
              number(row, "handled", MOST_PACKETS) + (sum == null ? 0 : sum.handled()));
    }
    List<Counts.TransitRow> sums = new ArrayList<>();
    for (Counts.TransitRow sum : buckets) {
      if (sum != null) {
        sums.add(sum);
      }
    }
    return sums;
  }

  private static RackPair pair(JsonNode row) {
    return new RackPair(
        (int) number(row, "src", BlockHeader.MAX_RACK),
        (int) number(row, "dst", BlockHeader.MAX_RACK));
  }

  private static @Nullable Outcome outcome(JsonNode row) {
    String word = text(row, "outcome");
    Set<Outcome> reported = EnumSet.complementOf(EnumSet.of(Outcome.SILENT, Outcome.UNMODELLED));
    Outcome named = reported.stream().filter(it -> it.word().equals(word)).findAny().orElse(null);
    require(
        named != null || word.equals("sent"),
        "'outcome' is sent, or one of %s",
        reported.stream().map(Outcome::word).toList());
    return named;
  }

  private static long number(JsonNode row, String name, long most) {
    JsonNode number = row.path(name);
    require(
        number.isIntegralNumber()
            && number.canConvertToLong()
            && number.longValue() >= 0
            && number.longValue() <= most,
        "'%s' must be a whole number from 0 to %s",
        name,
        most);
    return number.longValue();
  }
}
