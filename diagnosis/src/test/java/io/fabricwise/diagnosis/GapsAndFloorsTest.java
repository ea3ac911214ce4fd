package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.diagnosis.WideFabric.SPINES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.fabricwise.diagnosis.index.ForwardingFilter;
import io.fabricwise.diagnosis.index.ForwardingIndex;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.TableIndex;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap, a floor or the index's own beginning costs reads only of the tables that it touches. */
class GapsAndFloorsTest {
  private final TinyFabric fabric = new TinyFabric();
  private final RecordId line = fabric.at(-3).addLine(5);

  /** The switches' tables that the last question with an index read from the store. */
  private final List<Read.Select> stored = new ArrayList<>();

  /** In which it read those. */
  private int rounds;

  /** All that it read. */
  private final List<Read<?>> reads = new ArrayList<>();

  GapsAndFloorsTest() {
    WideFabric.widen(fabric, line);
  }

  /** C6802. The second window's trace begins in the gap. */
  @ParameterizedTest
  @ValueSource(ints = {10, 26})
  void aGapOnEverySpineCostsNoTable(int since) {
    spinesAreUnheardFrom20To24("");

    Answer answer = askBothWays(fabric.through(60), indexOfAll(), since);

    assertThat(answer.loss()).isNull();
    assertThat(stored).isEmpty();
  }

  /** C6802. */
  @Test
  void norAreTheSpinesAskedForCountsOrEachForALateSpool() {
    spinesAreUnheardFrom20To24("");
    IntStream.range(0, 58).forEach(second -> fabric.traffic(second, 1000, 1000));

    Answer answer = askBothWays(fabric.through(60), indexOfAll(), 10);

    assertThat(answer.missing()).hasSize(2 * SPINES);
    assertThat(answer.context().traffic().delivered()).isEqualTo(40_000);
    assertThat(reads)
        .filteredOn(it -> it.device().startsWith("spine") && it.since() < micros(25))
        .hasSizeBetween(1, 16);
  }

  @Test
  void aRouteThatOneSpineDoesNotRestateIsLostFromThen() {
    spinesAreUnheardFrom20To24("spine-1-7");

    Answer answer = askBothWays(fabric.through(60), indexOfAll(), 10);

    assertThat(answer.loss().at()).containsExactly("spine-1-7");
  }

  @Test
  void aFaultAfterAGapReadsNothingFromBeforeItsEnd() {
    spinesAreUnheardFrom20To24("");
    RecordId fault = fabric.at(40).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), fault);

    Answer answer = askBothWays(fabric.through(60), indexOfAll(), 10);

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(fault);
    assertThat(stored)
        .filteredOn(it -> it.device().startsWith("spine"))
        .isNotEmpty()
        .allMatch(it -> it.since() >= micros(24));
  }

  /** C6501. */
  @Test
  void belowAFloorOnlyRoutesAndWhatWasReplacedThereAreRead() {
    for (int second = 12; second <= 18; second += 2) {
      fabric.at(second).underive("spine-0-5", member(2, "agg-1-0"), line);
      fabric.derive("spine-0-5", member(2, "agg-1-0"), line);
    }
    fabric.through(60);

    askBothWays(sweptBefore(30), indexOfAll(), 10);

    assertThat(storedButForRoutes()).containsOnly("spine-0-5 member");
  }

  /** C6501. */
  @Test
  void aHealthyPairReadsNoTableThoughSweepsHaveTakenItsRoutesFirstVersions() {
    retagEverySpineFrom12To18();
    fabric.through(60);
    History swept = sweptBefore(30);
    ForwardingIndex index = indexOfAll();
    for (String device : fabric.history.devices()) {
      index.follow(device, List.of(), swept.read(Marks.of(device, 0)).coverage());
    }
    index.trim(micros(40));

    Answer answer = askBothWays(swept, index, 10);

    assertThat(answer.missing()).contains(new Missing("spine-1-9", Reason.EXPIRED));
    assertThat(stored).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 20, 29, 31, 34, 40})
  void norDoSuchRoutesMakeAFaultsAnswerDependOnTheIndex(int second) {
    RecordId fault = fabric.at(second).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), fault);
    retagEverySpineFrom12To18();
    fabric.through(60);

    Answer answer = askBothWays(sweptBefore(30), indexOfAll(), 10);

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(fault);
    // Until the last wording but one, the spines' routes are not known.
    assertThat(answer.loss().began()).isEqualTo(second < 16 ? null : instant(second));
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 50})
  void aFaultThatASweepHasTakenIsNotShownFromTheIndex(int until) {
    Tuple discard = route("pinned", rack(2), "discard", "");
    for (int second : List.of(14, 27)) {
      fabric.at(second).derive("tor-2", deny(rack(2), 0), line);
      fabric.derive("spine-0-3", discard, line);
      fabric.at(second + 2).underive("tor-2", deny(rack(2), 0), line);
      fabric.underive("spine-0-3", discard, line);
    }
    fabric.through(60);
    Question why = Question.of("0", "2").during(instant(10), instant(until));
    Answer whole = askBothWays(fabric.history, indexOfAll(), why);

    Answer swept = askBothWays(sweptBefore(35), indexOfAll(), why);

    assertThat(swept.loss()).isNotEqualTo(whole.loss());
  }

  @Test
  void aQuestionThatMeetsASweepStartsAgainWithTheIndex() {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(20).addLine(12));
    fabric.through(60);
    History swept = sweptBefore(30);
    History meanwhile =
        new ForwardingHistory<History>(fabric.history) {
          private boolean hasCome;

          @Override
          public <T> List<Result<T>> read(List<? extends Read<? extends T>> some) {
            hasCome |= Iterables.any(some, Read.Traffic.class::isInstance);
            return (hasCome ? swept : history).read(some);
          }
        };

    askBothWays(meanwhile, indexOfAll(), 10);

    assertThat(storedButForRoutes()).isEmpty();
  }

  /** W8100. */
  @Test
  void theCountsOfAFaultFromBelowTheFloorAreNoEarlierOutage() {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(20).addLine(12));
    for (int second = 0; second < 58; second++) {
      fabric.traffic(second, 1000, second < 20 ? 1000 : 0);
      if (second >= 20) {
        fabric.count("tor-2", second, Outcome.ACL_DENY, 1000);
      }
    }
    fabric.through(60);

    Answer answer = askBothWays(sweptBefore(30), indexOfAll(), 10);

    assertThat(answer.loss().began()).isEqualTo(instant(20));
    assertThat(answer.context().earlier()).isEmpty();
  }

  enum Youth {
    TRIMMED,
    LOADED,
    FROM_A_SNAPSHOT
  }

  /** C6504. */
  @ParameterizedTest
  @EnumSource
  void beforeTheIndexBeginsOnlyRoutesAndWhatHasChangedSinceAreRead(Youth youth) {
    RecordId fault = fabric.at(20).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), fault);
    fabric.at(52).underive("tor-2", deny(rack(2), 0), fabric.removeLine(12));
    fabric.at(56).underive("spine-0-5", member(2, "agg-1-0"), line);
    History history = fabric.through(90);

    Answer answer = askBothWays(history, indexFrom80(youth), 10);

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(fault);
    assertThat(storedButForRoutes()).containsOnly("tor-2 acl", "spine-0-5 member");
  }

  @Test
  void thoseRoutesAreReadInOneRoundEachWay() {
    History history = fabric.through(90);
    ForwardingIndex index = indexFrom80(Youth.TRIMMED);
    TableIndex heard =
        new TableIndex() {
          @Override
          public Device device(String name) {
            return index.device(name);
          }

          @Override
          public Coverage justHeard(String device, long now) {
            return fabric.history.coverage(device, StreamKind.STATE);
          }
        };

    askBothWays(history, heard, 10);

    assertThat(rounds).isBetween(1, 2);
  }

  @ParameterizedTest
  @EnumSource
  void norIsAnEarlierIncarnationTakenToHaveBeenLikeTheLast(Youth youth) {
    RecordId fault = fabric.at(20).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), fault);
    fabric.at(70).silence("tor-2");
    WideFabric.restate(fabric, "tor-2", 70, it -> !it.relation().equals(Relations.ACL));

    Answer answer = askBothWays(fabric.through(90), indexFrom80(youth), 10);

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(fault);
  }

  @Test
  void aGroupThatWentAmongTooManyToRememberIsStillSeen() {
    fabric.at(60).underive("spine-0-5", member(2, "agg-1-0"), line);
    for (int i = 0; i < 300; i++) {
      Tuple passing = Tuple.of("member", Map.of("group", "g" + i, "next", "agg-1-0"), Map.of());
      fabric.derive("spine-0-5", passing, line);
      fabric.underive("spine-0-5", passing, line);
    }

    assertThat(askBothWays(fabric.through(90), indexFrom80(Youth.TRIMMED), 10).loss()).isNull();
  }

  private void spinesAreUnheardFrom20To24(String losesItsRoutes) {
    List<String> spines = new ArrayList<>();
    for (int i = 0; i < 2 * SPINES; i++) {
      spines.add("spine-" + i % 2 + "-" + i / 2);
    }
    spines.forEach(fabric.at(20)::silence);
    for (String spine : spines) {
      WideFabric.restate(
          fabric.at(24 + spines.indexOf(spine) / 100.0),
          spine,
          20,
          it -> !spine.equals(losesItsRoutes) || !it.relation().equals(Relations.ROUTE));
    }
  }

  private void retagEverySpineFrom12To18() {
    Tuple plain = route("main", rack(2), "group", "to-2");
    for (int second = 12; second <= 18; second += 2) {
      Map<String, Value> values = plain.valueFields();
      values.put("tag", Value.of(second));
      for (int i = 0; i < 2 * SPINES; i++) {
        Tuple retagged = Tuple.of(Relations.ROUTE, plain.keyFields(), values);
        fabric.at(second).derive("spine-" + i % 2 + "-" + i / 2, retagged, line);
      }
    }
  }

  private ForwardingIndex indexOfAll() {
    return ForwardingIndex.of(fabric.history, fabric.history.devices(), 0);
  }

  private ForwardingIndex indexFrom80(Youth youth) {
    if (youth == Youth.LOADED) {
      return ForwardingIndex.of(fabric.history, fabric.history.devices(), micros(80));
    }
    ForwardingIndex trimmed = indexOfAll();
    trimmed.dropBefore(micros(80));
    if (youth == Youth.TRIMMED) {
      return trimmed;
    }
    ForwardingIndex copy = ForwardingIndex.of(fabric.history, List.of(), 0);
    Deque<Coverage> coverages = new ArrayDeque<>();
    copy.install(
        trimmed.snapshot(
            fabric.history.devices(), Integer.MAX_VALUE, (_, each) -> coverages.add(each)),
        _ -> coverages.remove());
    return copy;
  }

  /** Of each key of a switch, only the last two versions before the floor are left. */
  private History sweptBefore(int second) {
    long floor = micros(second);
    return new ForwardingHistory<History>(fabric.history) {
      @Override
      @SuppressWarnings("unchecked") // A select yields state records.
      public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
        List<Result<T>> results = new ArrayList<>(history.<T>read(reads));
        for (int i = 0; i < reads.size(); i++) {
          if (reads.get(i) instanceof Read.Select select
              && select.device().matches("(tor|agg|spine)-.*")) {
            results.set(i, (Result<T>) swept(select, results.get(i).coverage()));
          }
        }
        return results;
      }

      private Result<StateRecord> swept(Read.Select select, Coverage coverage) {
        List<StateRecord> left =
            new ArrayList<>(history.read(select.during(0, micros(60))).items());
        left.stream()
            .filter(it -> it.time() < floor)
            .collect(Collectors.groupingBy(it -> it.tuple().key()))
            .values()
            .forEach(old -> left.removeAll(old.subList(0, Math.max(0, old.size() - 2))));
        return new Result<>(select.among(left, coverage), coverage.withFloor(floor));
      }
    };
  }

  /** Only a trace reads up to the end of its span, or to just after the floor. */
  private static boolean isOfATrace(Read.Select select) {
    return ForwardingFilter.holds(select.relation())
        && (select.until() == micros(55) || select.until() == micros(35) + 1);
  }

  private List<String> storedButForRoutes() {
    return stored.stream()
        .filter(it -> !it.relation().equals(Relations.ROUTE))
        .map(it -> it.device() + " " + it.relation())
        .toList();
  }

  private Answer askBothWays(History all, TableIndex index, int since) {
    return askBothWays(all, index, Question.of("0", "2").during(instant(since), instant(50)));
  }

  private Answer askBothWays(History all, TableIndex index, Question why) {
    stored.clear();
    reads.clear();
    rounds = 0;
    History noting =
        new ForwardingHistory<>(all) {
          @Override
          public <T> List<Result<T>> read(List<? extends Read<? extends T>> some) {
            reads.addAll(some);
            rounds +=
                Iterables.any(some, it -> it instanceof Read.Select select && isOfATrace(select))
                    ? 1
                    : 0;
            for (Read<?> read : some) {
              if (read instanceof Read.Select select && isOfATrace(select)) {
                stored.add(select);
              }
            }
            return history.read(some);
          }
        };
    Answer answer = new Diagnoser(index).why(noting, why);
    assertThat(Json.write(answer)).isEqualTo(Json.write(new Diagnoser().why(all, why)));
    return answer;
  }
}
