package io.fabricwise.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Expired;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of an input, and its place in its stream. Judging it is left to the node.
 *
 * @param incarnation null for a blank or unreadable line
 * @param seq its last record's, or 0 for a progress line
 * @param afterSeq that of the record before it, or null for a progress line that does not say
 * @param fromAnExport true only if it says something that no other writer does
 * @param time as it is written; null for a run of expired records, whose first has none
 */
record Line(
    byte[] bytes,
    @Nullable Incarnation incarnation,
    long seq,
    @Nullable Long afterSeq,
    boolean fromAnExport,
    @Nullable String time) {
  record Incarnation(String device, long number) {}

  private record Head(
      @Nullable String device,
      long incarnation,
      long seq,
      long firstSeq,
      long lastSeq,
      @Nullable Long afterSeq,
      @Nullable JsonNode without,
      @Nullable String time,
      @Nullable String op) {}

  static List<Line> allOf(byte[] part) {
    List<Line> lines = new ArrayList<>();
    for (int start = 0, end = 0; start < part.length; start = ++end) {
      while (end < part.length && part[end] != '\n') {
        end++;
      }
      lines.add(of(Arrays.copyOfRange(part, start, end)));
    }
    return lines;
  }

  private static Line of(byte[] bytes) {
    try {
      Head head = Json.readReply(bytes, Head.class);
      long first = Math.max(head.seq(), head.firstSeq());
      return new Line(
          bytes,
          new Incarnation(String.valueOf(head.device()), head.incarnation()),
          Math.max(head.seq(), head.lastSeq()),
          first > 0 ? Long.valueOf(first - 1) : head.afterSeq(),
          head.without() != null && !head.without().isNull(),
          Expired.OP.equals(head.op()) ? null : head.time());
    } catch (BadInputException leftToTheNode) {
      return new Line(bytes, null, 0, null, false, null);
    }
  }

  boolean isProgress() {
    return incarnation != null && seq == 0;
  }

  boolean lacksAfterSeq() {
    return isProgress() && afterSeq == null;
  }

  /** Whether this mark would pass that record, and so say that it was never written. */
  boolean passes(Line record) {
    try {
      return time != null && record.time != null && Times.parse(time) >= Times.parse(record.time);
    } catch (BadInputException leftToTheNode) {
      return false;
    }
  }

  /** Any other line than a progress line stays as it is. */
  Line after(long lastSeq) {
    try {
      if (Json.tree(bytes) instanceof ObjectNode json && RecordJson.isProgress(json)) {
        byte[] named = json.put(RecordJson.AFTER_SEQ, lastSeq).toString().getBytes(UTF_8);
        return new Line(named, incarnation, seq, lastSeq, fromAnExport, time);
      }
      return this;
    } catch (BadInputException leftToTheNode) {
      return this;
    }
  }
}
