package io.fabricwise.recorder.api.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.access.Grant;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Expired;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Forgotten;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses a body of JSON Lines. That is most of a load's work, so a few threads share it. */
final class BodyLines {
  private static final int SLICE_BYTES = 128 << 10;
  private static final int SLICES_AT_ONCE = 4;

  // No record takes more, however it is spelt. A tree takes tens of bytes for each token.
  private static final int MOST_LINE_BYTES = 8 * RecordCodec.MAX_RECORD_BYTES;
  private static final int MOST_TOKENS = RecordCodec.MAX_RECORD_BYTES;

  private static final Line TOO_LONG =
      new Line.Bad(
          "a record may take %d bytes, and this line holds more"
              .formatted(RecordCodec.MAX_RECORD_BYTES));

  sealed interface Line {
    record Blank() implements Line {}

    record Entry(StateRecord record, byte[] bytes) implements Line {}

    record Mark(RecordJson.Progress progress, boolean withoutCounts, OptionalLong afterSeq)
        implements Line {}

    record Absent(Expired run) implements Line {}

    record Bad(String reason) implements Line {}
  }

  private BodyLines() {}

  /** In order, and only a few slices ahead of the reader, who must stop at the first bad line. */
  static Stream<List<Line>> slicesOf(byte[] body, Grant grant) {
    return IntStream.iterate(0, start -> start < body.length, start -> sliceEnd(body, start) + 1)
        .boxed()
        .gather(Gatherers.mapConcurrent(SLICES_AT_ONCE, start -> slice(body, start, grant)));
  }

  private static int sliceEnd(byte[] body, int start) {
    return lineEnd(body, Math.min(start + SLICE_BYTES, body.length - 1));
  }

  private static int lineEnd(byte[] body, int from) {
    int end = from;
    while (end < body.length && body[end] != '\n') {
      end++;
    }
    return end;
  }

  private static List<Line> slice(byte[] body, int from, Grant grant) {
    List<Line> lines = new ArrayList<>();
    for (int start = from, last = sliceEnd(body, from), end; start <= last; start = end + 1) {
      end = lineEnd(body, start);
      lines.add(
          end - start > MOST_LINE_BYTES
              ? TOO_LONG
              : parse(Arrays.copyOfRange(body, start, end), grant));
      if (lines.getLast() instanceof Line.Bad) {
        break;
      }
    }
    return lines;
  }

  private static Line parse(byte[] line, Grant grant) {
    try {
      if (Json.hasMoreTokensThan(line, MOST_TOKENS)) {
        return TOO_LONG;
      }
      JsonNode json = Json.tree(line);
      if (json.isMissingNode()) {
        return new Line.Blank();
      } else if (json.hasNonNull("device") && !grant.mayWrite(json.get("device").asText())) {
        return new Line.Bad("the credential '" + grant.name() + "' may not write this device");
      } else if (Expired.isLine(json)) {
        Expired run = Expired.fromJson(json);
        var _ = Forgotten.parse(run.forgot());
        return new Line.Absent(run);
      } else if (RecordJson.isProgress(json)) {
        return new Line.Mark(
            RecordJson.progress(json),
            UnexportedCounts.areNamedIn(json),
            RecordJson.afterSeq(json));
      }
      StateRecord record = RecordJson.record(json);
      return new Line.Entry(record, RecordCodec.encode(record));
    } catch (BadInputException e) {
      return new Line.Bad(String.valueOf(e.getMessage()));
    }
  }
}
