package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.RootCause;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two discard routes, on a switch that the packets cross only because of an old pinned route. */
class GrowingLossTest extends CauseCase {
  private static final Prefix HALF = Prefix.parse("10.0.2.128/25");

  private RecordId pin(int second, String device, Prefix dst, String via) {
    RecordId line = fabric.at(second).addLine(100 + second);
    fabric.derive(
        device,
        Tuple.of(
            "route",
            Map.of("table", "pinned", "dst", dst, "name", "static"),
            Map.of("action", via.isEmpty() ? "discard" : "next", "via", via)),
        line);
    return line;
  }

  private RecordId detour() {
    RecordId cable = fabric.at(-10).addLine(50);
    fabric.derive("tor-0", Tuple.of("link", Map.of("peer", "tor-1"), Map.of()), cable);
    fabric.derive("tor-1", Tuple.of("link", Map.of("peer", "tor-0"), Map.of()), cable);
    return pin(0, "tor-0", rack(2), "tor-1");
  }

  /** W371. */
  @Test
  void aFaultThatAWiderOneCoversLaterStillBeganItsPart() {
    assertBothAreNamed(HALF);
  }

  @Test
  void alsoIfItTakesTheRacksFirstAddresses() {
    assertBothAreNamed(Prefix.parse("10.0.2.0/25"));
  }

  private void assertBothAreNamed(Prefix part) {
    detour();
    RecordId narrow = pin(20, "tor-1", part, "");
    RecordId wide = pin(40, "tor-1", rack(2), "");

    assertThat(whySince(5).causes())
        .extracting(RootCause::vertex)
        .containsExactlyInAnyOrder(narrow, wide);
  }

  @Test
  void oneThatComesUnderAWiderOneBeganNothing() {
    RecordId detour = detour();
    pin(20, "tor-1", rack(2), "");
    pin(40, "tor-1", HALF, "");

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(detour);
  }
}
