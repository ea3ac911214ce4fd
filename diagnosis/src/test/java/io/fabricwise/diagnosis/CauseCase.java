package io.fabricwise.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import java.util.Map;

/** What the tests of causes share: rack 0 sends to rack 2, and is asked about at second 100. */
abstract class CauseCase {
  /** The destination denies the pair while any line says {@code block}. */
  static final String BLOCKING =
      """
      relation block(name: text).
      place: acl(@"tor-2", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :- block(@"config", _).
      """;

  final TinyFabric fabric;

  CauseCase() {
    this(new TinyFabric());
  }

  CauseCase(TinyFabric fabric) {
    this.fabric = fabric;
  }

  static Tuple line(String relation, String name) {
    return Tuple.of(relation, Map.of("name", name), Map.of());
  }

  Answer why() {
    return whySince(0);
  }

  Answer whySince(double since) {
    return new Diagnoser()
        .why(
            fabric.through(110),
            Question.of("0", "2").during(TinyFabric.instant(since), TinyFabric.instant(100)));
  }

  /** After a repair at second 120. */
  Answer whyAfterTheRepair() {
    Question later = Question.of("0", "2").during(TinyFabric.instant(125), TinyFabric.instant(130));
    return new Diagnoser().why(fabric.through(140), later);
  }

  void assertTheLossHasEnded() {
    Answer after = whyAfterTheRepair();
    assertThat(after.loss()).isNull();
    assertThat(after.missing()).isEmpty();
  }

  static void assertComplete(Answer answer, CauseRelation relation, RecordId... causes) {
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(causes);
    assertThat(answer.relation()).isEqualTo(relation);
    assertThat(answer.missing()).isEmpty();
  }

  static void assertConfirmed(Answer answer, CauseRelation relation, RecordId... causes) {
    assertComplete(answer, relation, causes);
    assertThat(answer.confirmed()).isTrue();
  }
}
