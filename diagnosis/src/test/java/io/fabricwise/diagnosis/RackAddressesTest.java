package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Which rack an address is in, and whether its switch routes its packets at all. */
class RackAddressesTest {
  private final TinyFabric fabric = new TinyFabric();

  private Answer ask(String src, String dst) {
    return ask(Question.of(src, dst));
  }

  private Answer ask(Question question) {
    return new Diagnoser().why(fabric.through(40), question.during(instant(0), instant(30)));
  }

  @Nested
  class WithTheOutsideAsRack99 {
    @BeforeEach
    void listIt() {
      Map<String, Object> all = Map.of("prefix", Prefix.ANY_V4);
      Map<String, Object> key = Map.of("rack", 99, "prefix", Prefix.ANY_V4);
      RecordId line = fabric.at(0).addLine(9);
      fabric.insert(
          "inventory", Tuple.of("rack", key, Map.of("switch", "agg-0-0")), Source.INVENTORY);
      fabric.insert("agg-0-0", Tuple.of("attached", all, Map.of()), Source.INVENTORY);
      fabric.derive("agg-0-0", route("main", Prefix.ANY_V4, "local", ""), line);
      fabric.derive("tor-0", route("main", Prefix.ANY_V4, "next", "agg-0-0"), line);
    }

    @Test
    void anAddressIsInTheRackWithTheLongestPrefix() {
      RecordId line = fabric.at(10).addLine(12);
      fabric.derive("tor-0", deny(Prefix.parse("203.0.113.0/24"), 0), line);

      Answer answer = ask("10.0.0.5", "203.0.113.9");

      assertThat(answer.racks().dst()).isEqualTo(99);
      assertThat(answer.causes()).map(RootCause::vertex).containsExactly(line);
      assertThat(ask("10.0.0.5", "10.0.2.9").verdict()).isEqualTo(Verdict.NO_FAULT);
    }

    @Test
    void aFaultOfARackInsideItIsNotItsOwn() {
      fabric.derive("tor-0", deny(rack(2), 0), fabric.at(10).addLine(12));

      assertThat(ask("0", "99").verdict()).isEqualTo(Verdict.NO_FAULT);
      assertThat(ask("99", "2").verdict()).isEqualTo(Verdict.NO_FAULT);
    }

    @Test
    void aRacksPacketsThatFollowTheDefaultRouteOutAreLost() {
      RecordId removal = fabric.at(10).removeLine(3);
      fabric.underive("agg-0-0", route("main", rack(2), "group", "to-2"), removal);

      Answer answer = ask("0", "2");

      assertThat(answer.loss().symptom()).isEqualTo(Outcome.WRONG_RACK);
      assertThat(answer.causes()).map(RootCause::vertex).containsExactly(removal);
    }

    @Test
    void anotherRacksAddressesAreRefusedAsItsOwn() {
      assertThatThrownBy(() -> ask(Question.of("0", "99").narrowed(null, null, rack(2).host(9))))
          .hasMessageContaining("is not in rack 99");
      assertThatThrownBy(() -> ask("0", "10.0.2.0/23")).hasMessageContaining("more than one rack");
    }
  }

  @Test
  void aSwitchThatHasARacksSubnetMayBeItsSecondThoughTheInventoryDoesNotSaySo() {
    Tuple unseen = Tuple.of("unseen", Map.of("part", "bridges"), Map.of("advice", "probe"));
    fabric.insert("agg-1-0", unseen, Source.INVENTORY);
    fabric.derive("agg-1-0", route("main", rack(2), "local", ""), fabric.at(10).addLine(12));

    assertThat(ask("0", "2").missing()).containsExactly(new Missing("agg-1-0", Reason.UNMODELLED));
  }

  @Nested
  class OnASwitchThatRecordsOnlyItsRoutes {
    private RecordId removal;

    @BeforeEach
    void takeAwayItsRouteToRack2() {
      Tuple unseen = Tuple.of("unseen", Map.of("part", "bridges"), Map.of("advice", "probe"));
      fabric.at(0).insert("tor-0", unseen, Source.INVENTORY);
      removal = fabric.at(10).removeLine(3);
      fabric.underive("tor-0", route("main", rack(2), "group", "to-2"), removal);
    }

    @Test
    void aMissingRouteLosesThePacketsOfHostsWhoseGatewayItIs() {
      assertThat(ask("0", "2").missing()).isEmpty();
    }

    @Test
    void butPerhapsNotThoseOfARackThatItOnlyBridges() {
      fabric.underive("tor-0", route("main", rack(0), "local", ""), removal);

      assertThat(ask("0", "2").missing()).containsExactly(new Missing("tor-0", Reason.UNMODELLED));
    }

    @Test
    void norThoseWithinOneSubnet() {
      fabric.underive("tor-0", route("main", rack(0), "local", ""), removal);
      fabric.derive("tor-0", route("main", Prefix.parse("10.0.0.0/16"), "local", ""), removal);

      assertThat(ask("0", "2").context().unseen().toString())
          .contains("both ends are in its subnet");
      assertThat(ask("0", "2").complete()).isFalse();
    }
  }
}
