package io.fabricwise.recorder.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.IncidentList;
import io.fabricwise.model.answer.IncidentList.Incident;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Window;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncidentMetricsTest {
  private static RootCause line(int number) {
    return new RootCause.Config(
        "acl.conf",
        number,
        RootCause.Change.ADDED,
        "ops",
        "",
        "deny",
        Instant.ofEpochSecond(number),
        new RecordId("config", 1, number));
  }

  /** W6644. */
  @Test
  void anIncidentIsNamedByTheCauseThatSetItOffAndKeepsTheOthersStanding() {
    List<RootCause> causes = List.of(line(10), line(20));
    Window window = new Window(Instant.ofEpochSecond(30), Instant.ofEpochSecond(60));
    Incident row =
        new Incident(
            Incident.idOf(causes),
            Instant.ofEpochSecond(20),
            null,
            Outcome.ACL_DENY,
            List.of("tor-2"),
            causes,
            CauseRelation.EACH_SUFFICIENT,
            true,
            List.of(),
            3,
            1,
            new RackPair(0, 2),
            window);
    String older = Incident.idOf(List.of(line(10)));
    String newer = Incident.idOf(List.of(line(20)));

    String text =
        IncidentMetrics.of("c", new IncidentList(List.of(), window, List.of(row)))
            .aggregate()
            .join()
            .contentUtf8();

    assertThat(text)
        .contains(
            "fabricwise_incident_pairs{cause=\"acl.conf:20 was added\",cluster=\"c\",id=\""
                + newer
                + "\",symptom=\"acl_deny\"} 3.0",
            "fabricwise_incident_standing{cluster=\"c\",id=\"" + older + "\"} 1.0")
        .doesNotContain("acl.conf:10");
  }
}
