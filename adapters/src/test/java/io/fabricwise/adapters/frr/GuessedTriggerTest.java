package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.RootCause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W9021: rack 1's route goes for a reason that the rules do not know, soon after some edit. */
class GuessedTriggerTest {
  private static final Prefix RACK = Prefix.parse("10.0.1.0/24");

  private final PaperFabric fabric = new PaperFabric(3, 2);

  private void editASpine(String line) throws IOException {
    fabric.start().pass(Duration.ofMinutes(1)).add("spine-0", line);
    fabric.pass(Duration.ofSeconds(2));
  }

  /** One spine loses it first, so the first loss leaves the rack's leaf on the way. */
  private Answer whyOnceTheRouteGoes() throws IOException {
    for (String router : List.of("spine-0", "spine-1", "leaf-0", "leaf-2")) {
      fabric.drop(router, RACK);
      fabric.tick();
    }
    return fabric.why();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bgp community-list standard SPARE seq 5 permit 64999:1",
        "bgp as-path access-list SPARE seq 5 deny .*",
        "route-map SPARE permit 10\n set community no-export",
        " neighbor PEERS description leaves",
        "log syslog"
      })
  void aLineThatCanMoveNoPacketIsOnlyListed(String line) throws IOException {
    editASpine(line);

    Answer answer = whyOnceTheRouteGoes();

    assertThat(answer.trigger()).isInstanceOf(RootCause.Entry.class);
    assertThat(answer.possible()).isEmpty();
    assertThat(answer.context().unmodelled()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bgp community-list standard RACKS seq 5 deny 64999:1",
        "bgp as-path access-list PATHS seq 5 deny .*",
        "route-map IN permit 5\n set community no-export"
      })
  void oneOfAListOrMapThatIsInUseIsStillTheGuess(String line) throws IOException {
    fabric.add(
        "spine-0",
        " neighbor PEERS route-map IN in\nroute-map IN permit 10\n match community RACKS\n match as-path PATHS");
    editASpine(line);

    assertThat(whyOnceTheRouteGoes().trigger()).isInstanceOf(RootCause.Config.class);
  }

  @Test
  void aLaterLineOnTheLeafWhoseRoutesWentComesBeforeASpines() throws IOException {
    editASpine(" bgp bestpath compare-routerid");
    fabric.add("leaf-1", "router ospf\n passive-interface default");
    fabric.readEdits();

    assertThat(whyOnceTheRouteGoes().trigger()).asString().contains("leaf-1.conf");
  }
}
