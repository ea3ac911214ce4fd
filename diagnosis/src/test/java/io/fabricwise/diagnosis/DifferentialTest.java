package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.diagnosis.causes.ReplayCauseFinder;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Differential;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Vertex;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DifferentialTest {
  private final TinyFabric fabric = new TinyFabric();

  private Answer why(Diagnoser diagnoser) {
    return diagnoser.why(fabric.through(30), Question.of("0", "2"));
  }

  @Test
  void anEntryThatOnlyTheFailingTreeHasLeadsToItsLine() {
    RecordId line = fabric.at(10).addLine(40);
    RecordId entry = fabric.derive("tor-2", deny(rack(2), 0), line);

    assertThat(why(new Diagnoser()).differential())
        .isEqualTo(new Differential(entry, null, List.of(line)));
  }

  @Test
  void anEntryThatOnlyTheWorkingTreeHasLeadsToItsRemoval() {
    RecordId removal = fabric.at(10).removeLine(3);
    fabric.underive("tor-0", route("main", rack(2), "group", "to-2"), removal);

    Answer answer = why(new Diagnoser());

    assertThat(answer.differential().failing()).isNull();
    assertThat(answer.differential().causes()).containsExactly(removal);
    assertThat(answer.vertices())
        .filteredOn(vertex -> vertex.id().equals(answer.differential().working()))
        .extracting(Vertex::device, Vertex::relation)
        .containsExactly(tuple("tor-0", "route"));
  }

  @Test
  void whatBothTreesRestOnIsAddedByTheWiderSearch() {
    RecordId pin = fabric.at(5).addLine(40);
    fabric.derive("tor-0", route("pinned", rack(2), "next", "agg-0-0"), pin);
    RecordId failure = fabric.at(10).link(Op.INSERT, "tor-0", "agg-0-0");
    fabric.at(10.2).underive("tor-0", TinyFabric.member(2, "agg-0-0"), failure);

    Answer answer = why(new Diagnoser());

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(pin, failure);
    assertThat(answer.differential().causes()).containsExactly(failure);
  }

  @Test
  void aComparisonThatSeesNoDifferenceLeadsToNoCause() {
    RecordId line = fabric.at(10).addLine(40);
    fabric.derive("tor-2", deny(rack(2), 0), line);

    Answer answer = why(new Diagnoser(new ReplayCauseFinder((_, _) -> List.of())));

    assertThat(answer.differential()).isEqualTo(new Differential(null, null, List.of()));
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(line);
  }

  /** Rack 2 is shut to all but a permit that covers rack 1, and was meant for rack 0 too. */
  private List<RecordId> causesBesideRackOne(Diagnoser diagnoser) {
    Question question = Question.of("0", "2").comparedWith(new Question.Reference("1", "2", null));
    return diagnoser.why(fabric.through(30), question).causes().stream()
        .map(RootCause::vertex)
        .toList();
  }

  @Test
  void onlyTheComparisonFindsAPermitThatSavesTheNamedFlowAndIsTooNarrow() {
    RecordId shut = fabric.at(-9).addLine(40);
    RecordId narrow = fabric.addLine(41);
    fabric.at(-8).derive("tor-2", deny(rack(2), 0), shut);
    fabric.derive(
        "tor-2",
        Tuple.of(
            "acl",
            Map.of("name", "clients", "priority", 600, "src", rack(1), "dst", rack(2), "port", 0),
            Map.of("action", "permit")),
        narrow);

    assertThat(causesBesideRackOne(new Diagnoser())).containsExactly(shut, narrow);
    assertThat(causesBesideRackOne(new Diagnoser(new ReplayCauseFinder((_, _) -> List.of()))))
        .containsExactly(shut);
  }
}
