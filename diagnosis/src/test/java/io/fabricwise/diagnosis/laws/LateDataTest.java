package io.fabricwise.diagnosis.laws;

import static io.fabricwise.diagnosis.laws.Recording.instant;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** W7401: the cases in which {@link LawsTest} found that late data mattered. */
class LateDataTest {
  private static Recording record(Step... steps) {
    List<Story.Flow> flows =
        List.of(new Story.Flow(1, 2, 5, 443, 114), new Story.Flow(2, 1, 5, 443, 72));
    return new Recording(
        new Story(2, Map.of("leaf-1", 0.3, "spine-2", 0.3), flows, List.of(steps)), 50);
  }

  private static Answer why(History history, double since) {
    return new Diagnoser().why(history, Question.of("1", "2").during(instant(since), instant(40)));
  }

  private static History withALate(Recording all, String device, double mark) {
    return all.at(50, (each, _) -> each.equals(device) ? mark : 50);
  }

  private static Step block(double at, int rack) {
    return new Step.Put(
        at, Tuple.of("block", Map.of("name", "b"), Map.of("dst", Story.rack(rack))));
  }

  private static Step discard(double at, Prefix dst) {
    Map<String, Object> fields =
        Map.of("on", "spine-2", "dst", dst, "action", "discard", "via", "");
    return new Step.Put(at, Tuple.of("pin", Map.of("name", "p"), fields));
  }

  @Test
  void anEarlierTransientWaitsForTheRecordsThatShowItToBeOne() {
    Recording all =
        record(new Step.Link(10, "leaf-2", "spine-1", true), new Step.Vanish(20, "leaf-2", 2, 0.5));

    assertThat(why(withALate(all, "app", 9), 1).missing()).map(Missing::device).contains("app");
  }

  @Test
  void theWayBackWaitsForTheChangeThatReachedItsSwitchesOneByOne() {
    Answer answer = why(withALate(record(block(10, 1)), "config", 9), 1);

    assertThat(answer.missing()).map(Missing::device).containsExactly("config");
  }

  @Test
  void orEndsTheWindowBeforeThatChangeIfItIsOnlyJustLate() {
    History late =
        record(block(39.6, 1)).at(41.6, (device, _) -> device.equals("config") ? 39.5 : 41.6);

    Answer answer = why(late, 1);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.window().until()).isBefore(instant(39.6));
  }

  @Test
  void twoFaultsWaitForTheCountsThatMayShowOneToBeIdle() {
    Recording all = record(discard(10, Story.rack(2).upperHalf()), block(15, 2));
    History late =
        all.at(
            50, (device, kind) -> device.equals("spine-1") && kind == StreamKind.COUNTS ? 12 : 50);

    assertThat(why(late, 38.8).missing()).map(Missing::device).containsExactly("spine-1");
  }

  @Test
  void aLossWaitsForASwitchThatItsPacketsPassedForAWhile() {
    Recording all =
        record(
            new Step.Link(6, "leaf-2", "spine-1", true),
            discard(15, Story.rack(2)),
            new Step.Link(20, "leaf-2", "spine-1", false),
            new Step.Put(22, Tuple.of("drain", Map.of("switch", "spine-1"), Map.of())));

    assertThat(why(withALate(all, "spine-1", 18), 1).missing())
        .map(Missing::device)
        .containsExactly("spine-1");
  }

  @Test
  void aSilentLossWaitsForTheCountsOfASwitchThatOnceDroppedSome() {
    Recording all =
        record(new Step.Vanish(8, "leaf-2", 2, 1), new Step.Link(18, "leaf-2", "spine-2", true));
    History late =
        all.at(
            50, (device, kind) -> device.equals("spine-2") && kind == StreamKind.COUNTS ? 15 : 50);

    assertThat(why(late, 1).missing()).map(Missing::device).containsExactly("spine-2");
  }

  @Test
  void theTrafficHasWhatWasDeliveredInTheFirstSecondBeforeTheWindowBegan() {
    Recording all = record(block(10.5, 2));

    assertThat(why(all.at(50), 10.9).context().traffic().delivered()).isPositive();
  }

  @Test
  void aShortWindowsShareDoesNotDependOnWhenItIsAskedAbout() {
    Tuple host = Tuple.of("block", Map.of("name", "b"), Map.of("dst", Story.rack(2).host(5)));
    Recording all = record(new Step.Put(10, host));
    Question question = Question.of("1", "2").during(instant(31.2), instant(31.9));

    assertThat(new Diagnoser().why(all.at(32.5), question).loss())
        .isEqualTo(new Diagnoser().why(all.at(50), question).loss());
  }

  @Test
  void aLossWithTwoSymptomsWaitsForTheCountsThatSayWhichIsCommoner() {
    Step.Put deny =
        new Step.Put(
            12,
            Tuple.of(
                "filter",
                Map.of("name", "f"),
                Map.of(
                    "on",
                    "spine-1",
                    "dst",
                    Story.rack(2),
                    "port",
                    443,
                    "priority",
                    9,
                    "action",
                    "deny")));
    History late =
        record(discard(10, Story.rack(2)), deny)
            .at(
                50,
                (device, kind) -> device.equals("leaf-1") && kind == StreamKind.COUNTS ? 30 : 50);

    assertThat(why(late, 1).missing()).map(Missing::device).containsExactly("leaf-1");
  }

  @Test
  void theWayBackIsNotSaidToBeMendedByALossThatBeginsInTheLastSecond() {
    Recording all =
        record(new Step.Vanish(13.3, "leaf-1", 1, 0.5), new Step.Vanish(16.5, "leaf-2", 1, 0.5));
    Question question = Question.of("1", "2").during(instant(1), instant(16.9));

    assertThat(new Diagnoser().why(all.at(50), question).context().wayBack()).isNotNull();
  }
}
