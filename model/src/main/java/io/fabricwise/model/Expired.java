package io.fabricwise.model;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Consecutive records that had expired when their device was exported. Recording this line keeps
 * the later ids in their places, and shows the device's state up to {@code through} as expired.
 *
 * @param through later than {@code time}, since a version lasts until it is replaced
 */
public record Expired(RecordId first, long lastSeq, long time, long through) {
  public static final String OP = "expired";

  /** Each is stored as a record, so a short line must not stand for any number of them. */
  public static final int MOST_RECORDS = 4096;

  private static final String MARKER = "stands_in";

  public Expired {
    require(
        lastSeq >= first.seq() && lastSeq - first.seq() < MOST_RECORDS,
        "an expired line stands for 1 to %s records",
        MOST_RECORDS);
    require(through >= time, "an expired line's through must not be before its time");
  }

  /** The run of one record that {@linkplain #standsIn stands in} for an expired one. */
  public static Expired of(StateRecord standIn) {
    long through =
        standIn.op() == Op.EXPIRED
            ? standIn.tuple().number("floor") - 1
            : Gaps.read(standIn.tuple()).to();
    return new Expired(
        standIn.id(), standIn.id().seq(), standIn.time(), Math.max(through, standIn.time()));
  }

  /** Whether this is a sweep's stub, or one of these {@link #records}. */
  public static boolean standsIn(StateRecord record) {
    return record.op() == Op.EXPIRED
        || (record.op() == Op.GAP && record.tuple().find(MARKER) != null);
  }

  /** They are gaps, which is all that an earlier release can make of them. */
  public List<StateRecord> records() {
    String at = Times.format(time);
    Tuple gap =
        Tuple.of(
            "gap",
            Map.of(),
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
    return LongStream.rangeClosed(first.seq(), lastSeq)
        .mapToObj(
            seq -> new StateRecord(first.withSeq(seq), time, Op.GAP, gap, "", List.of(), null))
        .toList();
  }

  public static boolean isLine(JsonNode line) {
    return line.path("op").asText().equals(OP);
  }

  public static Expired fromJson(JsonNode line) {
    require(
        line.size() == (line.path("through").isTextual() ? 7 : 6)
            && Stream.of("incarnation", "first_seq", "last_seq")
                .map(line::path)
                .allMatch(
                    number ->
                        number.isIntegralNumber()
                            && number.canConvertToLong()
                            && number.longValue() > 0)
            && line.path("device").isTextual()
            && line.path("time").isTextual(),
        "an expired line has a device, incarnation, first_seq, last_seq and time, and may have through");
    return new Expired(
        new RecordId(
            StreamId.checkDeviceName(line.get("device").asText()),
            line.get("incarnation").longValue(),
            line.get("first_seq").longValue()),
        line.get("last_seq").longValue(),
        Times.parse(line.get("time").asText()),
        Times.parse(line.get(line.has("through") ? "through" : "time").asText()));
  }

  public JsonNode toJson() {
    return JsonNodeFactory.instance
        .objectNode()
        .put("device", first.device())
        .put("incarnation", first.incarnation())
        .put("first_seq", first.seq())
        .put("last_seq", lastSeq)
        .put("through", Times.format(through))
        .put("time", Times.format(time))
        .put("op", OP);
  }
}
