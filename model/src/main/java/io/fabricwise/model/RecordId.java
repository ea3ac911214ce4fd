package io.fabricwise.model;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A state record's id. The device assigns it; both numbers start at 1. */
public record RecordId(String device, long incarnation, long seq)
    implements Cause, Comparable<RecordId> {
  private static final Pattern FORM = Pattern.compile("([^/]+)/(\\d{1,18})/(\\d{1,18})");
  private static final Comparator<RecordId> ORDER =
      Comparator.comparing(RecordId::device)
          .thenComparingLong(RecordId::incarnation)
          .thenComparingLong(RecordId::seq);

  public RecordId {
    if (incarnation < 1 || seq < 1) {
      throw new BadInputException(
          "incarnation and seq start at 1, unlike " + device + "/" + incarnation + "/" + seq);
    }
  }

  @JsonCreator
  public static RecordId parse(String text) {
    Matcher parts = FORM.matcher(text);
    require(parts.matches(), "'%s' is not a record id, such as config/1/12", text);
    return new RecordId(
        parts.group(1), Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3)));
  }

  public RecordId withSeq(long otherSeq) {
    return new RecordId(device, incarnation, otherSeq);
  }

  /**
   * The stream that holds the record.
   *
   * @hidden
   */
  public StreamId stream() {
    return new StreamId(device, incarnation, StreamKind.STATE);
  }

  @Override
  public int compareTo(RecordId other) {
    return ORDER.compare(this, other);
  }

  @JsonValue
  @Override
  public String toString() {
    return device + "/" + incarnation + "/" + seq;
  }
}
