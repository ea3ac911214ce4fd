package io.fabricwise.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.primitives.Longs;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A state record's id. The device assigns it; both numbers start at 1. */
public record RecordId(String device, long incarnation, long seq)
    implements Cause, Comparable<RecordId> {
  private static final Pattern FORM = Pattern.compile("([^/]+)/(\\d{1,19})/(\\d{1,19})");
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
    Long incarnation = parts.matches() ? Longs.tryParse(parts.group(2)) : null;
    Long seq = incarnation == null ? null : Longs.tryParse(parts.group(3));
    if (incarnation == null || seq == null) {
      throw new BadInputException("'" + text + "' is not a record id, such as config/1/12");
    }
    return new RecordId(parts.group(1), incarnation, seq);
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

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordId id
        && seq == id.seq
        && incarnation == id.incarnation
        && device.equals(id.device);
  }

  @Override
  public int hashCode() {
    return (device.hashCode() * 31 + Long.hashCode(incarnation)) * 31 + Long.hashCode(seq);
  }

  @JsonValue
  @Override
  public String toString() {
    return device + "/" + incarnation + "/" + seq;
  }
}
