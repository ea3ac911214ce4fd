package io.fabricwise.model;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Consecutive records that had expired when their device was exported. Recording this line keeps
 * the later ids in their places, and shows the device's state up to {@code through} as expired.
 *
 * @param through later than {@code time}, since a version lasts until it is replaced
 * @param forgot which of the device's entries may have gone along with their removals, as stubs say
 *     it; mostly empty
 * @param lasted of the versions between the previous expired record and the first of these
 * @param precedes the seq of the kept version that replaced the last of these, or 0
 */
public record Expired(
    RecordId first,
    long lastSeq,
    long time,
    long through,
    String forgot,
    List<Lifetime> lasted,
    long precedes) {
  public static final String OP = "expired";
  public static final String PRECEDES = "precedes";

  /** Each is stored as a record, so a short line must not stand for any number of them. */
  public static final int MOST_RECORDS = 4096;

  public static final int MOST_FORGOT_CHARS = 512;

  private static final String FORGOT = "forgot";
  private static final String LASTED = "lasted";
  private static final String AFTER = "after";
  private static final String MARKER = "stands_in";

  public Expired {
    require(
        lastSeq >= first.seq() && lastSeq - first.seq() < MOST_RECORDS,
        "an expired line stands for 1 to %s records",
        MOST_RECORDS);
    require(through >= time, "an expired line's through must not be before its time");
    require(forgot.length() <= MOST_FORGOT_CHARS, "an expired line's forgot is too long");
    lasted = List.copyOf(lasted);
    require(
        lasted.stream().allMatch(each -> each.lastSeq() < first.seq()),
        "an expired line's lasted speaks only of earlier records");
    require(precedes == 0 || precedes > lastSeq, "an expired line precedes only a later record");
  }

  public Expired(RecordId first, long lastSeq, long time, long through, String forgot) {
    this(first, lastSeq, time, through, forgot, List.of(), 0);
  }

  public Expired with(List<Lifetime> lifetimes) {
    return new Expired(first, lastSeq, time, through, forgot, lifetimes, precedes);
  }

  public Expired preceding(long seq) {
    return new Expired(first, lastSeq, time, through, forgot, lasted, seq);
  }

  /** What a stub or a line said, or 0 for any other record. */
  public static long precedes(StateRecord record) {
    return standsIn(record)
            && record.tuple().find(PRECEDES) instanceof Value.Int seq
            && seq.number() > record.id().seq()
        ? seq.number()
        : 0;
  }

  /** What a line said, if this is the first of its {@link #records}. */
  public static List<Lifetime> lasted(StateRecord standIn) {
    try {
      return standIn.tuple().find(LASTED) instanceof Value.Text
          ? Lifetime.parse(standIn.tuple().text(LASTED))
          : List.of();
    } catch (BadInputException writtenAsAPlainGap) {
      return List.of();
    }
  }

  /** The run of one record that {@linkplain #standsIn stands in} for an expired one. */
  public static Expired of(StateRecord standIn) {
    long through =
        standIn.op() == Op.EXPIRED
            ? standIn.tuple().number("floor") - 1
            : Gaps.read(standIn.tuple()).to();
    boolean says = standIn.op() == Op.GAP && standIn.tuple().find(FORGOT) instanceof Value.Text;
    String forgot = says ? standIn.tuple().text(FORGOT) : "";
    return new Expired(
        standIn.id(),
        standIn.id().seq(),
        standIn.time(),
        Math.max(through, standIn.time()),
        forgot.length() > MOST_FORGOT_CHARS ? "" : forgot);
  }

  /** Whether this is a sweep's stub, or one of these {@link #records}. */
  public static boolean standsIn(StateRecord record) {
    return record.op() == Op.EXPIRED
        || (record.op() == Op.GAP && record.tuple().find(MARKER) != null);
  }

  /** They are gaps, which is all that an earlier release can make of them. */
  public List<StateRecord> records() {
    return recordsAfter(0);
  }

  /** A time that the record which this one stands in for is known to follow, or 0. */
  public static long after(StateRecord standIn) {
    return standIn.tuple().find(AFTER) instanceof Value.Int after
        ? Math.max(0, Math.min(after.number(), standIn.time() - 1))
        : 0;
  }

  /** The same, for records that are known to follow a time, unless that is 0. */
  public List<StateRecord> recordsAfter(long after) {
    String at = Times.format(time);
    Map<String, Object> values =
        new HashMap<>(
            Map.of(
                "stream",
                StreamKind.STATE.word(),
                "from",
                at,
                "to",
                Times.format(through),
                "reason",
                OP,
                MARKER,
                true));
    if (!forgot.isEmpty()) {
      values.put(FORGOT, forgot);
    }
    if (after > 0) {
      values.put(AFTER, after);
    }
    if (precedes > 0) {
      values.put(PRECEDES, precedes);
    }
    Tuple gap = Tuple.of("gap", Map.of(), values);
    if (!lasted.isEmpty()) {
      values.put(LASTED, Lifetime.format(lasted));
    }
    Tuple opening = Tuple.of("gap", Map.of(), values);
    return LongStream.rangeClosed(first.seq(), lastSeq)
        .mapToObj(
            seq ->
                new StateRecord(
                    first.withSeq(seq),
                    time,
                    Op.GAP,
                    seq == first.seq() ? opening : gap,
                    "",
                    List.of(),
                    null))
        .toList();
  }

  public static boolean isLine(JsonNode line) {
    return line.path("op").asText().equals(OP);
  }

  public static Expired fromJson(JsonNode line) {
    require(
        line.size()
                == (line.has(PRECEDES) ? 7 : 6)
                    + Stream.of("through", FORGOT, LASTED)
                        .filter(name -> line.path(name).isTextual())
                        .count()
            && Stream.of("incarnation", "first_seq", "last_seq", PRECEDES)
                .filter(name -> line.has(name) || !name.equals(PRECEDES))
                .map(line::path)
                .allMatch(
                    number ->
                        number.isIntegralNumber()
                            && number.canConvertToLong()
                            && number.longValue() > 0)
            && line.path("device").isTextual()
            && line.path("time").isTextual(),
        "an expired line has a device, incarnation, first_seq, last_seq and time, and may have through, forgot, lasted and precedes");
    return new Expired(
        new RecordId(
            StreamId.checkDeviceName(line.get("device").asText()),
            line.get("incarnation").longValue(),
            line.get("first_seq").longValue()),
        line.get("last_seq").longValue(),
        Times.parse(line.get("time").asText()),
        Times.parse(line.get(line.has("through") ? "through" : "time").asText()),
        line.path(FORGOT).asText(),
        Lifetime.parse(line.path(LASTED).asText()),
        line.path(PRECEDES).longValue());
  }

  public JsonNode toJson() {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("device", first.device())
            .put("incarnation", first.incarnation())
            .put("first_seq", first.seq())
            .put("last_seq", lastSeq)
            .put("through", Times.format(through))
            .put("time", Times.format(time))
            .put("op", OP);
    if (!lasted.isEmpty()) {
      line.put(LASTED, Lifetime.format(lasted));
    }
    if (precedes > 0) {
      line.put(PRECEDES, precedes);
    }
    return forgot.isEmpty() ? line : line.put(FORGOT, forgot);
  }
}
