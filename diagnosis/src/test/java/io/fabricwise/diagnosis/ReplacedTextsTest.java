package io.fabricwise.diagnosis;

import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.RootCause;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines that have had several texts. */
class ReplacedTextsTest extends CauseCase {
  private static final String RACK = "10.0.2.0/24";
  private static final String LOWER = "10.0.2.0/25";
  private static final String UPPER = "10.0.2.128/25";
  private static final List<String> TEXTS = List.of(RACK, LOWER, RACK);
  private static final String DRAINING =
      """
      relation spine(name: text | state: text, ticket: text).
      relation site(name: text).
      relation shut(name: text).
      output member(group: text, next: text).
      sink: route(@"tor-0", "main", 10.0.2.0/24, "a", "discard", "") :- site(@"config", _).
      up: route(@"tor-0", "pinned", 10.0.2.0/24, "a", "group", "g") :- site(@"config", _).
      spread: member(@"tor-0", "g", S) :- spine(@"config", S, "active", _), not shut(@"config", S).
      """;

  private final Map<Integer, Tuple> lines = new HashMap<>();
  private final Map<Integer, Tuple> entries = new HashMap<>();

  @Test
  void aDenyThatWasOverwrittenBeforeTheLossIsNoCause() {
    write(10, 7, "permit", UPPER, 0);
    write(20, 7, "deny", RACK, 0);
    write(30, 7, "permit", RACK, 22);
    RecordId guilty = write(80, 8, "deny", UPPER, 0);

    assertComplete(whySince(70), SINGLE, guilty);
    assertComplete(whySince(90), SINGLE, guilty);
  }

  @Test
  void norIsTheRemovalOfALineThatWasWrittenAgain() {
    write(10, 7, "permit", UPPER, 0);
    change(20, 7, Op.DELETE);
    write(30, 7, "permit", RACK, 22);
    RecordId guilty = write(80, 8, "deny", UPPER, 0);

    assertComplete(whySince(70), SINGLE, guilty);
  }

  @Test
  void anEditThatThePresentTextKeepsIsACause() {
    write(10, 7, "permit", UPPER, 0);
    RecordId narrowed = write(20, 7, "permit", UPPER, 22);
    write(30, 7, "permit", RACK, 22);
    RecordId deny = write(80, 8, "deny", UPPER, 0);

    assertThat(whySince(70).causes()).extracting(RootCause::vertex).containsExactly(narrowed, deny);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void soIsADrainWhoseTicketHasBeenEdited(int edits) {
    RuleApp app = new RuleApp(fabric, DRAINING);
    app.put(0, spine("agg-0-0", "active", ""));
    app.put(0, spine("agg-0-1", "active", ""));
    app.describe(line("site", "s"));
    RecordId drain = app.put(10, spine("agg-0-1", "drained", "T-0"));
    for (int edit = 1; edit <= edits; edit++) {
      app.put(10 + edit, spine("agg-0-1", "drained", "T-" + edit));
    }
    RecordId last = app.put(50, line("shut", "agg-0-0"));

    assertConfirmed(why(), JOINT, drain, last);
  }

  @Test
  void thatHoldsWithoutRulesToo() {
    writeSpine(0, "active", "");
    RecordId drain = writeSpine(10, "drained", "T-0");
    fabric.underive("tor-0", TinyFabric.member(2, "agg-0-1"), drain);
    writeSpine(20, "drained", "T-1");
    RecordId last = fabric.at(50).addLine(51);
    fabric.underive("tor-0", TinyFabric.member(2, "agg-0-0"), last);

    assertComplete(why(), JOINT, drain, last);
  }

  private RecordId writeSpine(double at, String state, String ticket) {
    Tuple text = spine("agg-0-1", state, ticket);
    Source source = new Source.Line("net.conf", 50, "r" + at, "ops", text.toString());
    return fabric.at(at).add("config", Op.INSERT, text, source);
  }

  private static Tuple spine(String name, String state, String ticket) {
    return Tuple.of("spine", Map.of("name", name), Map.of("state", state, "ticket", ticket));
  }

  @Test
  void soIsOneThatBeganALossWhichThePresentTextContinues() {
    write(10, 7, "permit", UPPER, 0);
    RecordId deny = write(15, 8, "deny", UPPER, 0);
    RecordId moved = write(20, 7, "permit", LOWER, 0);
    write(30, 7, "permit", "10.0.3.0/24", 0);

    assertThat(why().causes()).extracting(RootCause::vertex).containsExactly(deny, moved);
  }

  @Test
  void aLineThatHasAlwaysDeniedIsNamedByItsFirstText() {
    RecordId first = write(10, 7, "deny", LOWER, 0);
    write(20, 7, "deny", UPPER, 0);
    write(30, 7, "deny", RACK, 0);

    assertThat(why().causes()).extracting(RootCause::vertex).contains(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void puttingBackWhatWasThereBeforeTheNamedTextEndsTheLoss(int undone) {
    RuleApp app =
        new RuleApp(
            fabric,
            """
            relation block(name: text | dst: prefix).
            place: acl(@"tor-2", N, 500, 0.0.0.0/0, D, 0, "deny") :- block(@"config", N, D).
            """);
    Editor editor = (at, dst) -> app.put(at, block(dst));
    RecordId first = narrowAndWiden(editor);
    assertConfirmed(why(), SINGLE, first);

    assertOnlyUndoingTheFirstEndsTheLoss(undone, editor, () -> app.remove(120, block(RACK)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void puttingBackDoesSoWithoutRulesToo(int undone) {
    Editor editor = (at, dst) -> write(at, 7, "deny", dst, 0);
    RecordId first = narrowAndWiden(editor);
    assertComplete(why(), SINGLE, first);

    assertOnlyUndoingTheFirstEndsTheLoss(undone, editor, () -> change(120, 7, Op.DELETE));
  }

  private interface Editor {
    RecordId deny(double at, String dst);
  }

  private static RecordId narrowAndWiden(Editor editor) {
    RecordId first = editor.deny(10, TEXTS.get(0));
    editor.deny(20, TEXTS.get(1));
    editor.deny(30, TEXTS.get(2));
    return first;
  }

  private void assertOnlyUndoingTheFirstEndsTheLoss(int undone, Editor editor, Runnable delete) {
    if (undone == 0) {
      delete.run();
      assertTheLossHasEnded();
    } else {
      editor.deny(120, TEXTS.get(undone - 1));
      assertThat(whyAfterTheRepair().loss()).isNotNull();
    }
  }

  private static Tuple block(String dst) {
    return Tuple.of("block", Map.of("name", "b"), Map.of("dst", Prefix.parse(dst)));
  }

  /** A line with a lower number comes first. */
  private RecordId write(double at, int number, String action, String dst, int port) {
    Prefix to = Prefix.parse(dst);
    lines.put(
        number,
        Tuple.of("cfg", Map.of("line", number), Map.of("action", action, "dst", to, "port", port)));
    RecordId line = change(at, number, Op.INSERT);
    Map<String, Object> key =
        Map.of(
            "name", "l", "priority", 200 - number, "src", Prefix.ANY_V4, "dst", to, "port", port);
    entries.put(number, Tuple.of("acl", key, Map.of("action", action)));
    fabric.derive("tor-2", entries.get(number), line);
    return line;
  }

  private RecordId change(double at, int number, Op op) {
    Tuple text = lines.get(number);
    Source source = new Source.Line("net.conf", number, "r" + at, "ops", text.toString());
    RecordId line = fabric.at(at).add("config", op, text, source);
    if (entries.containsKey(number)) {
      fabric.underive("tor-2", entries.remove(number), line);
    }
    return line;
  }
}
