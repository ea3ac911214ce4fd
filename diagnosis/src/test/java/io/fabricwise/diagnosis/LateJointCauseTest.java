package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.portDown;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One line denies the pair. An older one holds back a permit, as does a spine off the way. */
class LateJointCauseTest extends CauseCase {
  private static final String SPINE = "spine-1-1";
  private static final String LINE_FIRST =
      "not strict(@\"config\", \"agg-0-1\"), port_down(@\"spine-1-1\", _)";
  private static final String SPINE_FIRST =
      "port_down(@\"spine-1-1\", Peer), not strict(@\"config\", Peer)";

  private final List<RecordId> lines = new ArrayList<>();

  private Answer why(int priority, String body, Runnable atTheSpine) {
    RuleApp app =
        new RuleApp(
            fabric,
            BLOCKING
                + """
                relation site(name: text).
                relation strict(name: text).
                relation port_down(peer: text).
                spare: acl(@"tor-2", "spare", %s, 0.0.0.0/0, 10.0.2.0/24, 0, "permit") :- %s.
                """
                    .formatted(priority, body));
    app.describe(line("site", "a"));
    app.describe(line("site", "9"));
    lines.add(app.put(2, line("strict", "agg-0-1")));
    fabric.at(5).add("agg-0-1", Op.DELETE, member(2, SPINE), Source.INVENTORY);
    fabric.add("agg-1-1", Op.DELETE, member(0, SPINE), Source.INVENTORY);
    atTheSpine.run();
    lines.add(app.put(10, line("block", "a")));
    app.remove(20, line("block", "a"));
    return new Diagnoser()
        .why(fabric.through(40), Question.of("0", "2").during(instant(0), instant(30)));
  }

  private void portGoesDown() {
    fabric.at(6).insert(SPINE, portDown("agg-0-1"), Source.INVENTORY);
  }

  private void fallsBehind() {
    fabric.at(8).silence(SPINE);
  }

  private void assertWaitsForTheSpine(Answer answer) {
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(lines.getLast());
    assertThat(answer.missing()).containsExactly(new Missing(SPINE, Reason.LAGGING));
  }

  @ParameterizedTest
  @ValueSource(strings = {LINE_FIRST, SPINE_FIRST})
  void bothLinesAreCausesOnceThePortIsKnownToBeDown(String body) {
    Answer answer = why(600, body, this::portGoesDown);

    assertConfirmed(answer, CauseRelation.JOINT, lines.getFirst(), lines.getLast());
  }

  @Test
  void aLateSpineIsNamedIfItsPortMayHaveGoneDown() {
    assertWaitsForTheSpine(why(600, LINE_FIRST, this::fallsBehind));
  }

  @Test
  void aLateSpineIsNamedIfItsPortMayHaveComeUp() {
    assertWaitsForTheSpine(
        why(
            600,
            "site(@\"config\", _), " + LINE_FIRST.replace("port_down", "not port_down"),
            () -> {
              portGoesDown();
              fallsBehind();
            }));
  }

  @Test
  void aLateSpineIsNotNamedIfTheDenyWouldOutrankThePermit() {
    Answer answer = why(400, LINE_FIRST, this::fallsBehind);

    assertConfirmed(answer, CauseRelation.SINGLE, lines.getLast());
  }

  @Test
  void aLateSpineIsNotNamedIfAThirdPremiseFails() {
    Answer answer = why(600, LINE_FIRST + ", block(@\"config\", \"b\")", this::fallsBehind);

    assertConfirmed(answer, CauseRelation.SINGLE, lines.getLast());
  }

  /** W5101. */
  @Test
  void aLateSpineIsNamedIfThereAreTooManyLookupsToGuess() {
    String body =
        "N in range(0, 40), not strict(@\"config\", \"agg-0-1\"), port_down(@\"spine-1-1\", text(N)), site(@\"config\", text(N))";

    assertWaitsForTheSpine(why(600, body, this::fallsBehind));
  }

  @Test
  void aLateSpineIsNotNamedIfNoLineCouldLetItsRecordsHelp() {
    Answer answer = why(400, SPINE_FIRST, this::fallsBehind);

    assertConfirmed(answer, CauseRelation.SINGLE, lines.getLast());
  }

  /** W5102. */
  @Test
  void aLateSpineIsNamedIfOnlyItsRecordsLeadToTheOtherLine() {
    assertWaitsForTheSpine(why(600, SPINE_FIRST, this::fallsBehind));
  }
}
