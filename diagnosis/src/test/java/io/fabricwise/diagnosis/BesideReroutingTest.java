package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import org.junit.jupiter.api.Test;

/** The times of an outage, when a link fails and is routed around at about the same time. */
class BesideReroutingTest {
  private static final Tuple HOST = deny(Prefix.parse("10.0.2.77/32"), 0);
  private static final Tuple DISCARD = route("pinned", rack(2), "discard", "");

  private final TinyFabric fabric = new TinyFabric();

  private Answer ask() {
    return new Diagnoser()
        .why(fabric.through(600), Question.of("0", "2").during(instant(1), instant(500)));
  }

  @Test
  void anOutageThatEndsInATransientIsListedOnce() {
    fabric.derive("tor-2", HOST, fabric.at(10).addLine(11));
    fabric.derive("agg-0-1", DISCARD, fabric.at(100).addLine(12));
    RecordId cut = fabric.at(199).link(Op.INSERT, "agg-0-0", "spine-0-0");
    fabric.underive("agg-0-1", DISCARD, fabric.at(200).removeLine(12));
    fabric.at(202).underive("agg-0-0", member(2, "spine-0-0"), cut);

    assertThat(ask().context().earlier())
        .extracting(Loss::began, Loss::ended)
        .containsExactly(tuple(instant(100), instant(200)));
  }

  @Test
  void oneThatBeginsInATransientHasItsOwnBeginning() {
    fabric.derive("tor-2", HOST, fabric.at(10).addLine(11));
    RecordId cut = fabric.at(99).link(Op.INSERT, "agg-0-0", "spine-0-0");
    fabric.derive("spine-1-0", DISCARD, fabric.at(100).addLine(12));
    fabric.at(102).underive("agg-0-0", member(2, "spine-0-0"), cut);

    assertThat(ask().loss().grew()).isEqualTo(instant(100));
  }

  @Test
  void oneThatOutlastsATransientDoesNotBeginAgain() {
    fabric.derive("tor-2", deny(Prefix.parse("10.0.2.128/25"), 0), fabric.at(10).addLine(11));
    fabric.derive("tor-2", HOST, fabric.at(100).addLine(12));
    RecordId cut = fabric.at(150).link(Op.INSERT, "tor-0", "agg-0-0");
    fabric.at(152).underive("tor-0", member(2, "agg-0-0"), cut);
    fabric.underive("tor-2", HOST, fabric.at(200).removeLine(12));

    assertThat(ask().context().earlier())
        .extracting(Loss::began, Loss::ended)
        .containsExactly(tuple(instant(100), instant(200)));
  }

  @Test
  void aFailureThatJoinedASpellIsNotItsOwnRepair() {
    fabric.derive("tor-2", HOST, fabric.at(10).addLine(11));
    RecordId cut = fabric.at(100).link(Op.INSERT, "tor-0", "agg-0-0");
    fabric.underive("tor-2", HOST, fabric.at(104).removeLine(11));
    fabric.at(110).underive("tor-0", member(2, "agg-0-0"), cut);

    Answer answer = ask();

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(cut);
    assertThat(answer.context().repair()).isNull();
    assertThat(answer.loss())
        .extracting(Loss::share, Loss::grew, Loss::ended)
        .containsExactly(0.5, instant(100), instant(110));
  }
}
