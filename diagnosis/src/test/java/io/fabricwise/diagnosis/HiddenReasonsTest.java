package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** An app without rules cites what it read, and not what had to be absent or was outranked. */
class HiddenReasonsTest extends CauseCase {
  private static final Tuple ROUTE = route("main", rack(2), "group", "to-2");
  private static final Tuple SITE =
      Tuple.of("site", Map.of("prefix", rack(2)), Map.of("leaf", "tor-2"));
  private static final Missing APP = new Missing("app", Reason.UNRECORDED);

  private int lines = 40;

  HiddenReasonsTest() {
    fabric.insert(
        "inventory",
        Tuple.of("repository", Map.of("device", "config"), Map.of()),
        Source.INVENTORY);
  }

  private RecordId write(double at, Op op, Tuple line) {
    return fabric
        .at(at)
        .add("config", op, line, new Source.Line("net.conf", lines++, "r" + at, "ops", ""));
  }

  private static Tuple announce(String name, String leaf) {
    return Tuple.of("announce", Map.of("name", name), Map.of("prefix", rack(2), "leaf", leaf));
  }

  private RecordId withdrawTheRack() {
    fabric.derive(
        "tor-0", ROUTE, fabric.derive("app", SITE, write(1, Op.INSERT, announce("own", "tor-2"))));
    RecordId removal = write(10, Op.DELETE, announce("own", "tor-2"));
    fabric.underive("tor-0", ROUTE, fabric.underive("app", SITE, removal));
    return removal;
  }

  @Test
  void aLaterLineAboutSomethingElseLeavesTheAnswerComplete() {
    RecordId removal = withdrawTheRack();
    write(20, Op.INSERT, Tuple.of("drain", Map.of("switch", "tor-3"), Map.of()));

    assertComplete(why(), SINGLE, removal);
  }

  @Test
  void oneAboutWhatTheUndoPutsBackMayKeepItAway() {
    RecordId removal = withdrawTheRack();
    write(20, Op.INSERT, Tuple.of("drain", Map.of("switch", "tor-2"), Map.of()));

    assertThat(why().causes()).extracting(RootCause::vertex).containsExactly(removal);
    assertThat(why().missing()).containsExactly(APP);
  }

  @Test
  void orGiveItAnotherValue() {
    withdrawTheRack();
    write(20, Op.INSERT, announce("other", "tor-3"));

    assertThat(why().missing()).containsExactly(APP);
  }

  @Test
  void aLaterTextOfAFaultyLineMayMakeTheSameEntry() {
    Function<Integer, Tuple> text =
        pref -> Tuple.of("block", Map.of("name", "b"), Map.of("dst", rack(2), "pref", pref));
    fabric.derive("tor-2", deny(rack(2), 0), write(10, Op.INSERT, text.apply(50)));
    write(20, Op.INSERT, text.apply(100));

    assertThat(why().missing()).containsExactly(APP);
  }

  @Test
  void aSpareLineThatTookOverIsNoCauseBesideTheRemovalThatLetIt() {
    RecordId own = write(1, Op.INSERT, announce("own", "tor-2"));
    fabric.derive("tor-0", ROUTE, fabric.derive("app", SITE, own));
    RecordId spare = write(5, Op.INSERT, announce("spare", "tor-0"));
    RecordId removal = write(10, Op.DELETE, announce("own", "tor-2"));
    moveTheRackHome(10.002, removal, spare);

    assertThat(why().causes()).extracting(RootCause::vertex).contains(removal);
    assertThat(why().complete() && why().causes().size() > 1).isFalse();
  }

  @Test
  void aLineThatCameOnceTheKeyWasEmptyMayHaveLostToTheFirst() {
    withdrawTheRack();
    moveTheRackHome(20.002, write(20, Op.INSERT, announce("other", "tor-0")));

    assertThat(why().missing()).containsExactly(APP);
  }

  @Test
  void anEditOfAMisroutingLinesNoteIsNoCause() {
    RuleApp app =
        new RuleApp(
            fabric,
            """
            relation pin(name: text | note: int).
            pin: route(@"tor-0", "pinned", 10.0.2.0/24, "r", "local", "") :- pin(@"config", _, _).
            """);
    RecordId first = app.put(10, Tuple.of("pin", Map.of("name", "p"), Map.of("note", 1)));
    Tuple edited = Tuple.of("pin", Map.of("name", "p"), Map.of("note", 2));
    app.put(20, edited);

    assertConfirmed(why(), SINGLE, first);
    app.remove(120, edited);
    assertTheLossHasEnded();
  }

  private void moveTheRackHome(double at, RecordId... inputs) {
    Tuple site = Tuple.of("site", Map.of("prefix", rack(2)), Map.of("leaf", "tor-0"));
    fabric.derive(
        "tor-0", route("main", rack(2), "local", ""), fabric.at(at).derive("app", site, inputs));
  }

  @Test
  void aListDoesNotGoWithAnOlderMember() {
    RecordId old = write(1, Op.INSERT, line("member", "harmless"));
    RecordId guilty = write(10, Op.INSERT, line("member", "guilty"));
    Tuple set =
        Tuple.of("set", Map.of("name", "bad"), Map.of("all", List.of("harmless", "guilty")));
    fabric.derive("tor-2", deny(rack(2), 0), fabric.derive("app", set, guilty, old));

    assertThat(why().causes()).extracting(RootCause::vertex).contains(guilty);
    assertThat(why().missing()).containsExactly(APP);
  }

  @Test
  void aLineThatWasRemovedAndPutBackWronglyIsNamedTwice() {
    RecordId removal = withdrawTheRack();
    RecordId wrong = write(20, Op.INSERT, announce("own", "tor-0"));
    Tuple site = Tuple.of("site", Map.of("prefix", rack(2)), Map.of("leaf", "tor-0"));
    fabric.derive("tor-0", route("main", rack(2), "local", ""), fabric.derive("app", site, wrong));

    assertComplete(why(), EACH_SUFFICIENT, removal, wrong);
  }

  @Test
  void aReplayThatNeedsAVersionWhichASweepMayHaveTakenSaysSo() {
    fabric.at(1).add("tor-0", Op.DELETE, ROUTE, Source.INVENTORY);
    // Of this key, the sweep has taken the good version that came before the wrong one.
    Tuple wrong = route("pinned", rack(2), "local", "");
    write(2, Op.INSERT, announce("own", "tor-2"));
    RecordId edit = write(10, Op.INSERT, announce("own", "tor-0"));
    fabric.derive("tor-0", wrong, edit);
    RecordId removal = write(20, Op.DELETE, announce("own", "tor-0"));
    fabric.underive("tor-0", wrong, removal);
    History swept = new SweptHistory(fabric.through(110), _ -> true, TinyFabric.micros(50));

    Answer answer =
        new Diagnoser().why(swept, Question.of("0", "2").during(instant(60), instant(100)));
    assertThat(answer.missing()).contains(new Missing("tor-0", Reason.EXPIRED));
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(edit, removal);
  }

  @Test
  void theTextThatAnEditSpoiledIsNoCause() {
    Function<String, Tuple> pin = via -> Tuple.of("pin", Map.of("name", "p"), Map.of("via", via));
    Function<String, Source> text = via -> new Source.Line("net.conf", 7, via, "ops", via);
    RecordId sound = fabric.at(1).insert("config", pin.apply("agg-0-0"), text.apply("agg-0-0"));
    RecordId used = fabric.derive("app", line("used", "p"), sound);
    fabric.derive("tor-0", route("pinned", rack(2), "next", "agg-0-0"), sound, used);
    RecordId edit = fabric.at(50).insert("config", pin.apply("none"), text.apply("none"));
    fabric.derive("tor-0", route("pinned", rack(2), "discard", ""), edit, used);

    assertComplete(why(), SINGLE, edit);
  }

  @Test
  void aFaultyLineThatWasEditedAndRevertedIsStillTheCause() {
    RecordId first = editAndRevertAFaultyLine().getFirst();

    assertComplete(why(), SINGLE, first);
  }

  private List<RecordId> editAndRevertAFaultyLine() {
    List<RecordId> texts = new ArrayList<>();
    Tuple held = null;
    for (String dst : List.of("10.0.2.0/24", "10.0.2.0/25", "10.0.2.0/24")) {
      RecordId text =
          fabric
              .at(10 * (texts.size() + 1))
              .insert(
                  "config",
                  Tuple.of("block", Map.of("name", "b"), Map.of("dst", Prefix.parse(dst))),
                  new Source.Line("net.conf", 7, "r" + texts.size(), "ops", dst));
      if (held != null) {
        fabric.underive("tor-2", held, text);
      }
      held = TinyFabric.deny(Prefix.parse(dst), 0);
      fabric.derive("tor-2", held, text);
      texts.add(text);
    }
    return texts;
  }
}
