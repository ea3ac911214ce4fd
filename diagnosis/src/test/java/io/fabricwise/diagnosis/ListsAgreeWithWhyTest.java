package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.fabricwise.diagnosis.index.ForwardingIndex;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.IncidentList;
import io.fabricwise.model.answer.IncidentList.Incident;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.packet.RackPair;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Polls the lists of a {@link RandomFabric} as a pager would, and holds them to what {@code why}
 * says of every pair after every step. {@code -Dlists.seeds=200} tries more.
 */
class ListsAgreeWithWhyTest {
  private static final int SINCE = 20;
  private static final int FIRST_STEP = 30;
  private static final int STEPS = 8;
  private static final int STEP_SECONDS = 10;

  /** What {@code why} says of a loss that goes on at a moment. */
  private record Said(RackPair pair, Instant moment, Answer answer) {}

  private final SoftAssertions all = new SoftAssertions();
  private final List<Said> said = new ArrayList<>();
  private boolean allAreComplete = true;
  private MemoryHistory history;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("lists.seeds", 6))
        .map(it -> it + Long.getLong("lists.first", 0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void forEveryPairAndSpell(long seed) {
    RandomFabric world = new RandomFabric(seed);
    history = world.fabric.through(FIRST_STEP - 2);
    Diagnoser node = new Diagnoser(ForwardingIndex.of(history, history.devices(), 0));
    List<IncidentList> polled = new ArrayList<>();
    for (int step = 0; step <= STEPS; step++) {
      int second = FIRST_STEP + step * STEP_SECONDS;
      if (step < STEPS) {
        world.step(second);
      } else {
        world.catchUp();
      }
      world.fabric.through(second + STEP_SECONDS - 2);
      polled.add(
          node.incidents(history, history.devices(), instant(SINCE), null, Budget.UNLIMITED));
    }

    // With every record there, why says what each list should have shown, or else have lacked.
    for (IncidentList list : polled) {
      askAboutEveryPair(list.window().until());
      if (list.complete()) {
        holdRows(list);
      }
    }
    IncidentList last = polled.getLast();
    all.assertThat(last.complete() || !allAreComplete).as("lacks %s", last.missing()).isTrue();
    if (allAreComplete) {
      world.fabric.through(FIRST_STEP + (STEPS + 2) * STEP_SECONDS);
      holdPairs(last.window().until());
    }
    if (!all.wasSuccess() || !all.errorsCollected().isEmpty()) {
      all.fail("-Dlists.first=%d -Dlists.seeds=1:%n%s", seed, String.join("\n", world.story));
    }
    all.assertAll();
  }

  private void askAboutEveryPair(Instant moment) {
    Diagnoser fresh = new Diagnoser();
    for (RackPair pair : RandomFabric.pairs()) {
      Answer answer = fresh.why(history, about(pair).during(instant(SINCE), moment));
      allAreComplete &= answer.complete();
      if (answer.complete() && answer.loss() != null && answer.loss().ended() == null) {
        said.add(new Said(pair, moment, answer));
      }
    }
  }

  private void holdRows(IncidentList list) {
    Instant end = list.window().until();
    SetMultimap<Set<RecordId>, RackPair> open = HashMultimap.create();
    for (Said each : said) {
      Set<RecordId> causes = ids(each.answer.causes());
      all.assertThat(list.incidents())
          .as("at %s, a row for %s at %s, of %s", end, each.pair, each.moment, causes)
          .anyMatch(
              row ->
                  covers(row, each.moment)
                      && (causes.isEmpty()
                          ? row.causes().isEmpty()
                          : !Collections.disjoint(ids(row.causes()), causes)));
      if (each.moment.equals(end)) {
        open.put(causes, each.pair);
      }
    }
    open.asMap()
        .forEach(
            (causes, pairs) ->
                all.assertThat(list.incidents())
                    .as("at %s, an open row for %s, of %s", end, pairs, causes)
                    .anyMatch(
                        row ->
                            row.ended() == null
                                && ids(row.causes()).equals(causes)
                                && row.pairs() >= pairs.size()));
    for (Incident row : list.incidents()) {
      Answer example =
          new Diagnoser().why(history, about(row.example()).during(row.exampleWindow()));
      all.assertThat(ids(example.causes()))
          .as("at %s, the example of %s", end, row)
          .isEqualTo(ids(row.causes()));
      if (row.ended() == null && allAreComplete) {
        all.assertThat(open.keySet().stream().flatMap(Set::stream))
            .as("at %s, the causes of an open row", end)
            .containsAll(ids(row.causes()));
      }
    }
  }

  private void holdPairs(Instant end) {
    LossList losses =
        new Diagnoser().lossSearch(history, history.devices()).losses(instant(SINCE), end, 100);
    all.assertThat(losses.missing()).isEmpty();
    all.assertThat(pairs(losses))
        .as("losses")
        .isEqualTo(said.stream().map(Said::pair).collect(toSet()));

    SetMultimap<RecordId, RackPair> named = HashMultimap.create();
    said.stream()
        .filter(it -> it.answer.relation() != CauseRelation.EACH_SUFFICIENT)
        .forEach(it -> ids(it.answer.causes()).forEach(cause -> named.put(cause, it.pair)));
    for (RecordId cause : named.keySet()) {
      LossList impact =
          new Diagnoser()
              .lossSearch(history, history.devices())
              .impact(cause.toString(), instant(SINCE), end, 100);
      all.assertThat(impact.missing()).as("impact of %s", cause).isEmpty();
      all.assertThat(pairs(impact)).as("impact of %s", cause).containsAll(named.get(cause));
    }
  }

  private static boolean covers(Incident row, Instant moment) {
    return (row.began() == null || !row.began().isAfter(moment))
        && (row.ended() == null || row.ended().isAfter(moment));
  }

  private static Question about(RackPair pair) {
    return Question.of(String.valueOf(pair.src()), String.valueOf(pair.dst()));
  }

  private static Set<RecordId> ids(List<RootCause> causes) {
    return causes.stream().map(RootCause::vertex).collect(toSet());
  }

  private static Set<RackPair> pairs(LossList list) {
    return list.pairs().stream().map(LossList.Pair::racks).collect(toSet());
  }
}
