package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Filters whose headers are taken to be in use when they are not, or the reverse. */
class HeadersInUseTest extends FilterCase {
  private static final int LATER = 7_300;

  private final RuleApp app = new RuleApp(fabric, FilterHistory.PROGRAM);

  HeadersInUseTest() {
    super(new TinyFabric(0));
  }

  private static Tuple entry(String on, int priority, Prefix dst, int port, String action) {
    return Tuple.of(
        "filter",
        Map.of("name", on + " " + dst + " " + port),
        Map.of("on", on, "priority", priority, "dst", dst, "port", port, "action", action));
  }

  private static Tuple denyHttps(String on) {
    return entry(on, 900, rack(2), 443, "deny");
  }

  @Test
  void aPortWhoseClientsGaveUpInAGapIsNotCalledUnused() {
    app.put(10, denyHttps("tor-2"));
    List<StateRecord> held = fabric.history.export("tor-2");
    fabric.at(31).restart("tor-2", 11);
    for (StateRecord each : held.stream().filter(it -> it.op().adds()).toList()) {
      Cause[] causes = each.causes().toArray(Cause[]::new);
      fabric.by(each.rule()).add("tor-2", each.op(), each.tuple(), each.source(), causes);
    }
    fabric.add("tor-2", Op.RESTATED, Gaps.RESTATED, null);
    drop("tor-2", 0, 11, 0);
    for (int second = 11; second < 31; second++) {
      fabric.count("tor-0", second, null, 1_000);
    }
    drop("tor-2", 31, 105, 0);

    assertThat(whySince(70).missing()).contains(new Missing("tor-2", Reason.GAP));
  }

  private Answer hoursAfterItsClientsGaveUp() {
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 30, 500);
    drop("tor-2", LATER - 100, LATER, 0);
    return new Diagnoser()
        .why(
            fabric.through(LATER + 10),
            Question.of("0", "2").during(instant(LATER - 50), instant(LATER)));
  }

  @Test
  void aDenyIsNamedHoursAfterItsClientsGaveUp() {
    app.put(10, denyHttps("tor-2"));

    assertThat(hoursAfterItsClientsGaveUp().verdict()).isEqualTo(Verdict.CAUSE);
  }

  @Test
  void alsoIfItHasSinceMovedToAnotherSwitch() {
    app.put(10, denyHttps("tor-2"));
    app.put(1_500, denyHttps("tor-0"));
    app.remove(1_510, denyHttps("tor-2"));

    assertThat(hoursAfterItsClientsGaveUp().verdict()).isEqualTo(Verdict.CAUSE);
  }

  @Test
  void anIdleDenyIsNoCauseBesideOneOfTheSameInstant() {
    var guilty = app.put(10, denyHttps("tor-2"));
    app.put(10, entry("tor-2", 950, rack(2), 23, "deny"));
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 105, 1);
    recordDenied(443, 10, 105);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(guilty);
  }

  @Test
  void anIdleQuarantineIsNoCauseBesideAnOlderDenyOfAPort() {
    var guilty = app.put(10, denyHttps("tor-2"));
    app.put(30, entry("tor-2", 950, rack(2).host(200), 0, "deny"));
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 105, 1);
    recordDenied(443, 10, 105);

    assertThat(whySince(5).causes()).extracting(RootCause::vertex).containsExactly(guilty);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 3, 0, NO_FAULT",
    "0, 3, 1, NEVER_WORKED",
    "0, 0, 0, NEVER_WORKED",
    "10, 3, 0, CAUSE"
  })
  void aQuietPairClearsOnlyAPortThatWasAlwaysShutAndTookNothing(
      int shut, long each, long denied, Verdict verdict) {
    app.put(shut, entry("tor-2", 900, rack(2), 23, "deny"));
    for (int second = 0; second < 105 && each > 0; second++) {
      long lost = second == 20 ? denied : 0;
      fabric.traffic(second, each, each - lost);
      if (lost > 0) {
        fabric.count("tor-2", second, Outcome.ACL_DENY, lost);
      }
    }

    assertThat(whySince(50).verdict()).isEqualTo(verdict);
    assertThat(whySince(50).context().unused()).hasSize(verdict == Verdict.NO_FAULT ? 1 : 0);
  }

  /** W370. */
  @ParameterizedTest
  @CsvSource({
    "17, 0, 17, CAUSE",
    "1, 0, 1, CAUSE",
    "17, 0, 6, NO_FAULT",
    "17, 53, 17, NO_FAULT",
    "0, 23, 6, NO_FAULT"
  })
  void aProtocolThatIsAskedAboutIsNeverUnusedAsAWhole(
      int protocol, int port, int asked, Verdict verdict) {
    Map<String, Object> key =
        Map.of(
            "name",
            "shut",
            "priority",
            5,
            "src",
            Prefix.ANY_V4,
            "dst",
            rack(2),
            "port",
            port,
            "protocol",
            protocol);
    var line = fabric.at(10).addLine(12);
    fabric.derive("tor-2", Tuple.of("acl", key, Map.of("action", "deny")), line);
    drop("tor-2", 0, 105, 0);
    Question question = Question.of("0", "2").during(instant(50), instant(100)).forProtocol(asked);

    Answer answer = new Diagnoser().why(fabric.through(110), question);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict()).isEqualTo(verdict);
  }

  @Test
  void aQuarantineAboveADenyOfPartOfARackMakesNoAllowList() {
    app.put(2, entry("tor-2", 600, rack(2).host(9), 0, "deny"));
    app.put(2, entry("tor-2", 1, Prefix.parse("10.0.2.0/25"), 0, "deny"));
    drop("tor-2", 0, 105, 0);

    assertThat(whySince(5).context().unused()).isEmpty();
  }

  @Test
  void anAllowListOfHostsMayCoverPartOfARack() {
    app.put(0, entry("tor-2", 600, rack(2).host(9), 0, "permit"));
    app.put(0, entry("tor-2", 1, Prefix.parse("10.0.2.0/25"), 0, "deny"));
    drop("tor-2", 0, 105, 0);

    assertThat(whySince(5).verdict()).isEqualTo(Verdict.NO_FAULT);
  }
}
