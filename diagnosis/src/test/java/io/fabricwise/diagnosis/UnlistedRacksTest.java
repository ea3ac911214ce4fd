package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Asked by address, a rack that is unlisted for a while gets the answer of one that is not. */
class UnlistedRacksTest {
  private enum Story {
    STAYS,
    MOVES,
    STAYS_ON_TWO,
    GAINS_A_SWITCH,
    LOSES_A_SWITCH
  }

  /** Rack 0 or 2, on its own switch and the next. Steps run in the order of their times. */
  private static final class History {
    final TinyFabric fabric = new TinyFabric();
    final TreeMap<Double, Runnable> steps = new TreeMap<>();
    final int rack;
    final String own;
    final String other;

    History(int rack) {
      this.rack = rack;
      own = "tor-" + rack;
      other = "tor-" + (rack + 1);
    }

    void at(double second, Runnable step) {
      steps.merge(
          second,
          step,
          (first, next) ->
              () -> {
                first.run();
                next.run();
              });
    }

    void write(double second, String device, Op op, Tuple tuple) {
      at(second, () -> fabric.add(device, op, tuple, Source.INVENTORY));
    }

    void list(double second, Op op, String tor) {
      Map<String, Object> key = Map.of("rack", rack, "prefix", rack(rack));
      write(second, "inventory", op, Tuple.of("rack", key, Map.of("switch", tor)));
    }

    void listOther(double second, Op op) {
      Map<String, Object> key = Map.of("rack", rack, "switch", other);
      write(second, "inventory", op, Tuple.of("attachment", key, Map.of()));
    }

    void wire(double second, Op op, String tor) {
      write(second, tor, op, Tuple.of("attached", Map.of("prefix", rack(rack)), Map.of()));
      write(second, tor, op, route("main", rack(rack), "local", ""));
      for (int plane = 0; plane < 2; plane++) {
        write(second, "agg-" + rack / 2 + "-" + plane, op, member(rack, tor));
      }
    }

    void block(String device, double from, double to) {
      at(from, () -> fabric.derive(device, deny(rack(2), 0), fabric.addLine(12)));
      at(to, () -> fabric.underive(device, deny(rack(2), 0), fabric.removeLine(12)));
    }

    /** It happens at {@code second}, within a break from 10 to 30 unless the rack stays listed. */
    void tell(Story story, double second, boolean unlisted) {
      boolean twoBefore = story == Story.STAYS_ON_TWO || story == Story.LOSES_A_SWITCH;
      boolean twoAfter = story == Story.STAYS_ON_TWO || story == Story.GAINS_A_SWITCH;
      if (twoBefore) {
        wire(0, Op.INSERT, other);
        listOther(0, Op.INSERT);
      }
      if (story == Story.MOVES) {
        wire(second, Op.INSERT, other);
        wire(second, Op.DELETE, own);
      } else if (twoBefore != twoAfter) {
        wire(second, twoAfter ? Op.INSERT : Op.DELETE, other);
      }
      if (unlisted) {
        list(10, Op.DELETE, own);
        list(30, Op.INSERT, story == Story.MOVES ? other : own);
        if (twoBefore) {
          listOther(9.9, Op.DELETE);
        }
        if (twoAfter) {
          listOther(30.1, Op.INSERT);
        }
      } else if (story == Story.MOVES) {
        list(second, Op.INSERT, other);
      } else if (twoBefore != twoAfter) {
        listOther(second, twoAfter ? Op.INSERT : Op.DELETE);
      }
    }

    Answer ask(double since, double until) {
      steps.forEach(
          (second, step) -> {
            fabric.at(second);
            step.run();
          });
      steps.clear();
      Question question =
          Question.of("10.0.0.9", "10.0.2.9").during(instant(since), instant(until));
      return new Diagnoser().why(fabric.through(110), question);
    }
  }

  private static List<RecordId> causes(Answer answer) {
    return answer.causes().stream().map(RootCause::vertex).toList();
  }

  private static List<Object> essence(Answer answer) {
    return Arrays.asList(
        answer.verdict(),
        causes(answer),
        answer.missing(),
        answer.loss() == null
            ? null
            : Arrays.asList(answer.loss().began(), answer.loss().ended(), answer.loss().share()));
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("unlisted.seeds", 120));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverItsSwitchesDoMeanwhile(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    int rack = random.nextInt(4) == 0 ? 2 : 0;
    Story story = Story.values()[random.nextInt(Story.values().length)];
    double second = random.nextInt(11, 29) + 0.25;
    String device = List.of("tor-" + rack, "tor-" + (rack + 1), "agg-0-0").get(random.nextInt(3));
    double from = random.nextInt(4, 35) + 0.5;
    double to = from + random.nextInt(4, 40);
    int since = List.of(2, 11, 22, 35).get(random.nextInt(4));
    List<Answer> answers =
        List.of(false, true).stream()
            .map(
                unlisted -> {
                  History history = new History(rack);
                  history.tell(story, second, unlisted);
                  history.block(device, from, to);
                  return history.ask(since, 45);
                })
            .toList();

    assertThat(essence(answers.getLast()))
        .as(
            "rack %s %s at %s, %s denies from %s to %s, since %s",
            rack, story, second, device, from, to, since)
        .isEqualTo(essence(answers.getFirst()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "tor-1"})
  void aSourceThatLeftForASwitchThatNoListingNamesYetIsNotKnownToBeAnywhere(String denying) {
    History history = new History(0);
    history.tell(Story.MOVES, 15, true);
    history.block(denying, 17, 27);

    assertThat(history.ask(2, 28).missing()).extracting(Missing::device).contains("inventory");
    assertThat(history.ask(2, 14).missing()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"15, 20, tor-0", "15, 20, tor-1", "20, 15, tor-0"})
  void aLossWhileItIsOnBothSwitchesOrOnNeitherIsInDoubt(int comes, int leaves, String denying) {
    History healthy = new History(0);
    History denied = new History(0);
    for (History each : List.of(healthy, denied)) {
      each.list(10, Op.DELETE, "tor-0");
      each.wire(comes, Op.INSERT, "tor-1");
      each.wire(leaves, Op.DELETE, "tor-0");
      each.list(30, Op.INSERT, "tor-1");
    }
    denied.block(denying, 16, 19);

    assertThat(healthy.ask(2, 45).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(healthy.ask(2, 45).missing()).isEmpty();
    assertThat(denied.ask(2, 45).missing()).extracting(Missing::device).contains("inventory");
  }

  @Test
  void aDestinationThatIsDismantledHasNoOutageThatIsSure() {
    History history = new History(2);
    history.list(10, Op.DELETE, "tor-2");
    history.wire(15, Op.DELETE, "tor-2");

    assertThat(history.ask(2, 45).missing()).extracting(Missing::device).contains("inventory");
  }

  @Test
  void oneThatIsMovedAndNeverListedAgainIsStillReached() {
    History history = new History(2);
    history.list(10, Op.DELETE, "tor-2");
    history.wire(15, Op.INSERT, "tor-3");
    history.wire(15, Op.DELETE, "tor-2");

    assertThat(history.ask(2, 45).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(history.ask(2, 45).missing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {8, 12})
  void aSecondSwitchThatFallsSilentIsMissing(double second) {
    History history = new History(0);
    history.tell(Story.STAYS_ON_TWO, 15, true);
    history.at(second, () -> history.fabric.silence("tor-1"));

    assertThat(history.ask(2, 28).missing()).extracting(Missing::device).contains("tor-1");
  }
}
