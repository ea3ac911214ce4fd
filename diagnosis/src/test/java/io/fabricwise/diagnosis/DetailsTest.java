package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How an answer words a loss and its causes. */
class DetailsTest extends CauseCase {
  /** W6202. */
  @Test
  void thePlacesAreThoseOfTheSymptom() {
    RecordId line = fabric.at(10).addLine(11);
    Tuple discard = route("pinned", rack(2), "discard", "");
    fabric.derive("agg-0-0", discard, line);
    fabric.derive("spine-1-0", discard, line);
    fabric.derive("spine-1-1", deny(rack(2), 0), line);

    assertThat(why().loss())
        .extracting(Loss::symptom, Loss::at, Loss::share)
        .containsExactly(Outcome.DISCARD, List.of("agg-0-0", "spine-1-0"), 1.0);
  }

  /** W6605. */
  @ParameterizedTest
  @CsvSource({"10, 4000, DISCARD, tor-2", "4000, 10, ACL_DENY, tor-0"})
  void countsSayHowMostPacketsDie(int denied, int discarded, Outcome symptom, String at) {
    RecordId line = fabric.at(10).addLine(11);
    fabric.derive("tor-0", deny(rack(2), 22), line);
    fabric.derive("tor-2", route("pinned", Prefix.parse("10.0.2.128/25"), "discard", ""), line);
    for (int second = 10; second < 105; second++) {
      fabric.traffic(second, 1_000 + denied + discarded, 1_000);
      fabric.count("tor-0", second, Outcome.ACL_DENY, denied);
      fabric.count("tor-2", second, Outcome.DISCARD, discarded);
    }

    assertThat(why().loss())
        .extracting(Loss::symptom, Loss::at, Loss::evidence)
        .containsExactly(symptom, List.of(at), Loss.Evidence.OBSERVED);
  }

  /** W6209. */
  @Test
  void aLineOfTheFirstReadingWasNotAddedThen() {
    RecordId old = fabric.at(1).addLine(11);
    fabric.insert("config", Tuple.of(Relations.FIRST_LOOK, Map.of(), Map.of()), Source.CLOCK);
    fabric.derive("agg-0-0", deny(rack(2), 0), old);
    fabric.derive("agg-0-1", deny(rack(2), 0), fabric.at(10).addLine(12));

    assertThat(why().causes())
        .map(RootCause::headline)
        .containsExactly("net.conf:11 was already there", "net.conf:12 was added");
  }

  /** A switch with flow tables drops what they send out of the port that it came in by. */
  @Test
  @ExpectedToFail(value = "W7052", withExceptions = AssertionError.class)
  void packetsThatAreTurnedBackAndDroppedAreNoLoop() {
    RecordId line = fabric.at(10).addLine(11);
    Prefix any = Prefix.ANY_V4;
    Map<String, ?> key =
        Map.of(
            "table",
            0,
            "priority",
            1,
            "from",
            "*",
            "src",
            any,
            "dst",
            rack(2),
            "port",
            0,
            "name",
            "f");
    for (List<String> way : List.of(List.of("tor-0", "agg-0-0"), List.of("agg-0-0", "tor-0"))) {
      Map<String, ?> value = Map.of("action", "next", "via", way.getLast(), "to", any);
      fabric.derive(way.getFirst(), Tuple.of("flow", key, value), line);
      fabric.derive(way.getFirst(), route("pinned", rack(2), "flows", "0"), line);
    }

    assertThat(why().loss().symptom()).isNotEqualTo(Outcome.LOOP);
  }
}
