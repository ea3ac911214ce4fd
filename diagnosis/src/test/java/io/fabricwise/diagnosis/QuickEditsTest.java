package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.History;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** W187: a switch cites a line by key, and the line is edited again within the clocks' skew. */
class QuickEditsTest extends CauseCase {
  private static final Tuple LINE = line("filter", "x");
  private static final Cause BY_KEY = new Cause.ByKey("config", LINE.key());

  private RecordId write(double seconds, Map<String, ?> value) {
    return write(seconds, Op.INSERT, Tuple.of("filter", LINE.keyFields(), value));
  }

  private RecordId write(double seconds, Op op, Tuple line) {
    return fabric
        .at(seconds)
        .add("config", op, line, new Source.Line("net.conf", 9, "r" + seconds, "ops", ""));
  }

  private static Tuple entry(String action) {
    return Tuple.of("acl", deny(rack(2), 0).keyFields(), Map.of("action", action));
  }

  private RecordId place(double seconds, String action) {
    return fabric.at(seconds).derive("tor-2", entry(action), BY_KEY);
  }

  @Test
  void aPermitThatIsRemovedAndSoonPutBackIsTheCauseByItsRemoval() {
    write(5, Map.of("action", "permit"));
    place(5.01, "permit");
    Map<String, ?> last =
        Map.of("name", "rest", "priority", 1, "src", rack(0), "dst", rack(2), "port", 0);
    fabric.derive("tor-2", Tuple.of("acl", last, Map.of("action", "deny")), fabric.addLine(20));
    RecordId removed = write(50, Op.DELETE, LINE);
    fabric.at(50.01).underive("tor-2", entry("permit"), BY_KEY);
    write(52, Map.of("action", "permit"));
    place(52.01, "permit");

    Answer answer = whySince(20);
    assertThat(answer.causes()).extracting(RootCause::vertex).contains(removed);
    assertThat(answer.possible()).isEmpty();
    assertThat(answer.missing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"priority", "retries"})
  void aLaterEditIsNotBlamedForANumberThatTheEntryAlsoHas(String field) {
    RecordId shut = write(50, Map.of("action", "deny"));
    place(50.01, "deny");
    RecordId idle = write(51, Map.of("action", "deny", field, 500));

    Answer answer = whySince(20);
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(shut);
    assertThat(answer.possible()).extracting(RootCause::vertex).containsExactly(idle);
  }

  @Test
  void aGapThatBeginsJustAfterTheEditDoesNotHandItToTheClocks() {
    write(10, Map.of("action", "permit"));
    place(10.01, "permit");
    RecordId edit = write(50, Map.of("action", "deny"));
    RecordId entry = place(49.96, "deny");
    fabric
        .at(53)
        .add("config", Op.GAP, Gaps.gap(StreamKind.STATE, micros(51), micros(53), "x"), null);
    fabric.add("config", Op.RESTATED, Gaps.RESTATED, null);

    assertThat(explain(fabric.through(110), entry).vertices())
        .extracting(Vertex::id)
        .containsExactlyInAnyOrder(edit, entry);
  }

  @ParameterizedTest
  @CsvSource({"10.0.0.0/16, 49.99", "10.0.0.0/16, 20", "all, 49.99"})
  void aLineThatIsLaterNarrowedToTheEntrysValueIsNotTakenForItsCause(String wide, double written) {
    RecordId first = write(written, Map.of("dst", wide));
    RecordId entry = place(50, "deny");
    write(52, Map.of("dst", rack(2)));

    Explanation found = explain(fabric.through(110), entry);
    assertThat(shows(found, first)).isTrue();
    assertThat(found.complete()).isFalse();
  }

  @Test
  void butALineForAnotherRackCannotBeIt() {
    write(49.99, Map.of("dst", rack(1)));
    RecordId entry = place(50, "deny");
    RecordId edit = write(50.1, Map.of("dst", rack(2)));

    Explanation found = explain(fabric.through(110), entry);
    assertThat(shows(found, edit)).isTrue();
    assertThat(found.complete()).isTrue();
  }

  @Test
  void aWithdrawalAfterALineWentWithARestartIsNotPutDownToItsRepair() {
    write(5, Map.of("action", "permit"));
    place(5.01, "permit");
    fabric.at(30).restart("config", 20);
    fabric.add("config", Op.RESTATED, Gaps.RESTATED, null);
    RecordId withdrawal = fabric.at(45).underive("tor-2", entry("permit"), BY_KEY);
    RecordId repair = write(47, Map.of("action", "permit"));

    Explanation found = explain(fabric.through(110), withdrawal);
    assertThat(shows(found, repair)).isFalse();
    assertThat(found.complete()).isFalse();
  }

  @Test
  void orderSettlesNothingAgainstTheValues() {
    write(49.3, Map.of("action", "deny"));
    write(49.8, Map.of("action", "permit"));
    // The second edit never reaches the switch.
    RecordId entry = place(50, "deny");

    assertThat(explain(fabric.through(110), entry).complete()).isFalse();
  }

  private static Tuple note(String name, int number) {
    return Tuple.of("note", Map.of("name", name), Map.of(name, number));
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "by key", "dropped"})
  void aLaterChangeThatAnotherCauseExplainsDoesNotMoveTheCitationBack(String other) {
    Cause byKey = new Cause.ByKey("monitor", note("z", 0).key());
    fabric.at(5).insert("monitor", note("z", 1), Source.INVENTORY);
    RecordId superseded = write(8, Map.of("action", "permit"));
    RecordId current = write(9, Map.of("action", "deny"));
    Cause[] both = {BY_KEY, byKey};
    Cause[] alone = {BY_KEY};
    RecordId first =
        fabric.at(10).derive("tor-2", note("y", 30), other.equals("new") ? alone : both);
    RecordId changed = fabric.at(10.3).insert("monitor", note("z", 7), Source.INVENTORY);
    Cause[] later =
        switch (other) {
          case "new" -> new Cause[] {BY_KEY, changed};
          case "by key" -> both;
          default -> alone;
        };
    fabric.at(10.4).derive("tor-2", note("y", 40), later);

    for (double now : List.of(11.0, 20.0)) {
      Explanation found = explain(fabric.through(now), first);
      assertThat(found.vertices())
          .extracting(Vertex::id)
          .contains(current)
          .doesNotContain(superseded);
      // The other key is itself edited just after it is cited, which is a doubt of its own.
      assertThat(found.complete()).isEqualTo(other.equals("new"));
    }
  }

  @Test
  void aChangeThatAnotherCauseExplainsIsNotPutDownToALaterEdit() {
    RecordId current = write(9, Map.of("action", "deny"));
    fabric.at(9.01).derive("tor-2", note("y", 30), BY_KEY);
    RecordId other = fabric.at(9.9).insert("monitor", note("z", 7), Source.INVENTORY);
    RecordId second = fabric.at(10).derive("tor-2", note("y", 40), BY_KEY, other);
    write(11, Map.of("action", "permit"));

    assertThat(shows(explain(fabric.through(20), second), current)).isTrue();
  }

  /** Effects that lag by two seconds leave the same records as a rule that also runs on a timer. */
  @Test
  void orderAloneCastsDoubtOnTheCurrentVersionButDoesNotReplaceIt() {
    write(8, Map.of("action", "permit"));
    RecordId current = write(9, Map.of("action", "deny"));
    RecordId first = fabric.at(10).derive("tor-2", note("y", 30), BY_KEY);
    fabric.at(10.4).derive("tor-2", note("y", 40), BY_KEY);

    Explanation found = explain(fabric.through(20), first);
    assertThat(shows(found, current)).isTrue();
    assertThat(found.complete()).isFalse();
  }

  /** Every order of four edits. A line says "permit" as its entry does, or in words of its own. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.05, 1.5, -0.05, -1.5})
  void everyEffectIsPutDownToItsOwnEditOrIsInDoubt(double lag) {
    List<String> faults = new ArrayList<>();
    for (String prefix : List.of("", "do-")) {
      for (double apart : List.of(0.3, 1.0, 2.0)) {
        for (int turns = 0; turns < 16; turns++) {
          QuickEditsTest story = new QuickEditsTest();
          story.fabric.slowClock("tor-2", lag);
          Map<RecordId, RecordId> edits = story.edit(turns, apart, prefix);
          History whole = story.fabric.through(110);
          String name = "%s %s %s".formatted(prefix, apart, turns);
          // Edits that go on for longer than the skew cannot be counted, so only values settle
          // them.
          boolean clear = lag == 0 && (prefix.isEmpty() || apart < 2);
          edits.forEach(
              (effect, edit) -> {
                Explanation found = explain(whole, effect);
                if (found.complete() ? !shows(found, edit) : clear) {
                  faults.add(name + " " + effect + (found.complete() ? " wrong" : " in doubt"));
                }
                Explanation swept = explain(new SweptHistory(whole, _ -> true, micros(80)), effect);
                if (swept.complete() && !shows(swept, edit)) {
                  faults.add(name + " " + effect + " wrong below the floor");
                }
              });
        }
      }
    }
    assertThat(faults).isEmpty();
  }

  /** Each bit of {@code turns} chooses one of the two other states. Returns each effect's edit. */
  private Map<RecordId, RecordId> edit(int turns, double apart, String prefix) {
    List<String> states = List.of("", "permit", "deny");
    Map<RecordId, RecordId> edits = new LinkedHashMap<>();
    int state = 0;
    for (int i = 0; i < 4; i++) {
      String old = states.get(state);
      state = (state + 1 + (turns >> i & 1)) % 3;
      String action = states.get(state);
      double time = i == 0 ? 10 : 50 + i * apart;
      if (action.isEmpty()) {
        RecordId edit = write(time, Op.DELETE, LINE);
        edits.put(fabric.at(time + 0.01).underive("tor-2", entry(old), BY_KEY), edit);
      } else {
        RecordId edit = write(time, Map.of("action", prefix + action));
        edits.put(place(time + 0.01, action), edit);
      }
    }
    return edits;
  }

  private static boolean shows(Explanation explanation, RecordId id) {
    return explanation.vertices().stream().anyMatch(vertex -> vertex.id().equals(id));
  }

  private static Explanation explain(History history, RecordId id) {
    return new Diagnoser().explain(history, id.toString());
  }

  /** W7005. */
  @Test
  void anEditThatFollowsAnEntryIsNotItsCauseJustBecauseTheyAgree() {
    write(5, Map.of("action", "permit"));
    place(5.01, "permit");
    fabric.derive("tor-2", entry("deny"), fabric.at(30).addLine(20), BY_KEY);
    RecordId later = write(32, Map.of("action", "deny"));

    Answer answer = why();

    assertThat(answer.causes()).map(RootCause::vertex).isNotEmpty().doesNotContain(later);
  }
}
