package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An answer says what it does not list, and what it has not traced. */
class LeftOutTest {
  private final TinyFabric fabric = new TinyFabric();

  private void hold(String device, Tuple entry, double from, double to) {
    fabric.derive(device, entry, fabric.at(from).addLine(12));
    fabric.underive(device, entry, fabric.at(to).removeLine(12));
  }

  private Answer ask(String src, String dst, double since) {
    return new Diagnoser()
        .why(fabric.through(110), Question.of(src, dst).during(instant(since), instant(100)));
  }

  private static Tuple in(String vrf, Tuple entry) {
    Map<String, Object> key = new HashMap<>(entry.keyFields());
    key.put("vrf", vrf);
    return Tuple.of(entry.relation(), key, new HashMap<>(entry.valueFields()));
  }

  @Test
  void longOutagesAreListedHoweverManyBlipsFollow() {
    hold("tor-2", deny(rack(2), 0), 5, 25);
    hold("tor-2", deny(rack(2), 0), 30, 40);
    for (int blip = 0; blip < 14; blip++) {
      hold("tor-2", deny(rack(2), 0), 50 + 3 * blip, 51 + 3 * blip);
    }

    Answer answer = ask("0", "2", 2);

    assertThat(answer.loss().began()).isEqualTo(instant(89));
    assertThat(answer.context().earlier())
        .map(Loss::began)
        .hasSize(10)
        .startsWith(instant(5), instant(30))
        .endsWith(instant(86));
    assertThat(answer.earlierOmitted()).isEqualTo(5);
    assertThat(ask("0", "2", 70).earlierOmitted()).isZero();
  }

  @Test
  void aVrfThatHadEntriesForEitherWayInTheWindowIsNamed() {
    fabric.derive(
        "tor-0", in("mgmt", route("main", Prefix.ANY_V4, "next", "console")), fabric.addLine(10));
    fabric.derive("tor-2", in("other", deny(rack(3), 0)), fabric.addLine(11));
    hold("tor-2", in("red", deny(rack(2), 0)), 10, 20);
    hold("tor-0", in("blue", deny(rack(0), 0)), 30, 40);

    Answer answer = ask("0", "2", 2);

    assertThat(answer.verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(answer.context().otherVrfs())
        .containsExactly(
            new Answer.OtherVrf("blue", List.of("tor-0")),
            new Answer.OtherVrf("red", List.of("tor-2")));
    assertThat(ask("0", "2", 41).context().otherVrfs()).isEmpty();
  }

  @Test
  void twoAddressesOfTheOutsideAreNotCalledHealthy() {
    Map<String, Object> outside = Map.of("rack", 99, "prefix", Prefix.ANY_V4);
    fabric.insert(
        "inventory", Tuple.of("rack", outside, Map.of("switch", "agg-0-0")), Source.INVENTORY);
    fabric.insert(
        "agg-0-0",
        Tuple.of("attached", Map.of("prefix", Prefix.ANY_V4), Map.of()),
        Source.INVENTORY);
    fabric.insert("agg-0-0", route("main", Prefix.ANY_V4, "local", ""), Source.INVENTORY);

    Answer answer = ask("192.168.1.5", "192.168.2.7", 10);

    assertThat(answer.missing()).containsExactly(new Missing("agg-0-0", Reason.UNMODELLED));
    assertThat(answer.context().unseen().getFirst().part()).contains("overlay is not traced");
    assertThat(ask("192.168.1.5", "2", 10).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask("10.0.2.1", "10.0.2.2", 10).verdict()).isEqualTo(Verdict.NO_FAULT);
  }
}
