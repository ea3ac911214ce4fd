package io.fabricwise.model;

import static io.fabricwise.model.Checks.require;

import java.util.Arrays;
import java.util.Map;

/**
 * Gap records, which stand in the state stream whichever stream has the gap. After a gap in the
 * state stream, the device's state is unknown from {@code from} until its next restated record.
 */
public final class Gaps {
  /** The tuple of an {@link Op#RESTATED} record. */
  public static final Tuple RESTATED = Tuple.of("restated", Map.of(), Map.of());

  private Gaps() {}

  public record Gap(StreamKind stream, long from, long to, String reason) {
    public Gap {
      require(from <= to, "a gap cannot end before it begins");
    }
  }

  /** The tuple of an {@link Op#GAP} record. */
  public static Tuple gap(StreamKind stream, long from, long to, String reason) {
    return Tuple.of(
        "gap",
        Map.of(),
        Map.of(
            "stream",
            stream.word(),
            "from",
            Times.format(from),
            "to",
            Times.format(to),
            "reason",
            reason));
  }

  public static Gap read(Tuple tuple) {
    String word = tuple.text("stream");
    StreamKind stream =
        Arrays.stream(StreamKind.values())
            .filter(kind -> kind.name().equalsIgnoreCase(word))
            .findFirst()
            .orElseThrow(() -> new BadInputException("a gap's stream is state, counts or packets"));
    return new Gap(
        stream,
        Times.parse(tuple.text("from")),
        Times.parse(tuple.text("to")),
        tuple.text("reason"));
  }
}
