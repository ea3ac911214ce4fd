package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.diagnosis.lists.Browser;
import io.fabricwise.diagnosis.lists.TrafficSearch;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.TrafficChart;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BrowserTest {
  private final TinyFabric fabric = new TinyFabric();

  private Browser browser() {
    return new Browser(fabric.through(1000));
  }

  @Test
  void aDeviceThatNeverWroteHasAnUnknownTableAndNotAnEmptyOne() {
    assertThat(browser().tuples("tor-99", "route", KeyFilter.ALL, null, null, 10).missing())
        .containsExactly(new Missing("tor-99", Reason.UNRECORDED));
  }

  @Test
  void theCountsThatADeadDestinationTookWithItAreAGapAndNotZero() {
    for (int second = 1; second < 10; second++) {
      fabric.count("tor-0", second, null, 10);
      if (second < 4) {
        fabric.count("tor-2", second, Outcome.DELIVERED, 10);
      }
    }
    fabric.at(4).silence("tor-2");
    fabric
        .at(6)
        .insert(
            "monitor",
            Tuple.of("switch_down", Map.of("device", "tor-2"), Map.of()),
            new Source.Event("switch_down", List.of("tor-2"), ""));

    TrafficChart chart =
        TrafficSearch.chart(
            fabric.through(20), Question.of("0", "2").during(instant(1), instant(9)));

    assertThat(chart.spans().getFirst().delivered()).isEqualTo(10);
    assertThat(chart.gaps())
        .anyMatch(gap -> !gap.from().isAfter(instant(4.1)) && !gap.to().isBefore(instant(6)));
  }

  @Test
  void aMistypedTableIsAnErrorAndTimeBeforeRecordingIsUnknown() {
    assertThatThrownBy(() -> browser().tuples("tor-0", "rutes", KeyFilter.ALL, null, null, 10))
        .hasMessageContaining("no table 'rutes'");
    assertThat(browser().tuples("tor-0", "acl", KeyFilter.ALL, null, null, 10).complete()).isTrue();
    assertThat(browser().tuples("tor-0", "route", KeyFilter.ALL, null, instant(-60), 10).missing())
        .containsExactly(new Missing("tor-0", Reason.UNRECORDED));
  }

  private TrafficChart chart(double since, double until) {
    return TrafficSearch.chart(
        fabric.through(100), Question.of("0", "2").during(instant(since), instant(until)));
  }

  @Test
  void theChartHasTheIntervalsThatTheWindowCuts() {
    fabric.traffic(4, 10, 10);
    fabric.traffic(5, 10, 0);

    assertThat(chart(4.5, 5.5).spans())
        .extracting(TrafficChart.Span::delivered)
        .containsExactly(10L, 0L);
  }

  @Test
  void theChartHasTrafficUntilASwitchDiesAndMarksWhatDiedWithIt() {
    for (int second = 0; second < 9; second++) {
      fabric.traffic(second, 10, 10);
    }
    fabric.count("tor-0", 9, null, 10);
    fabric.at(9.9).silence("tor-2");
    fabric
        .at(10)
        .insert(
            "monitor",
            Tuple.of("switch_down", Map.of("device", "tor-2"), Map.of()),
            new Source.Event("switch_down", List.of("tor-2"), ""));

    assertThat(chart(0, 20).spans().getLast().to()).isEqualTo(instant(9));
    assertThat(chart(0, 20).gaps())
        .containsExactly(new TrafficChart.Gap("tor-2", instant(9), instant(10)));
  }

  @Test
  void aLongWindowsTrafficIsJoinedAndLosesNoPackets() {
    for (int second = 1; second <= 3000; second++) {
      fabric.traffic(second, 10, 7);
    }
    TrafficChart chart =
        TrafficSearch.chart(
            fabric.through(3010), Question.of("0", "2").during(instant(0), instant(3005)));

    assertThat(chart.spans()).hasSizeBetween(300, 600);
    assertThat(chart.spans().stream().mapToLong(TrafficChart.Span::sent).sum()).isEqualTo(30_000);
    assertThat(chart.spans().stream().mapToLong(TrafficChart.Span::delivered).sum())
        .isEqualTo(21_000);
  }

  /** W6263. */
  @Test
  void aTableThatTheModelHasOrAnAppDeclaresIsEmptyUntilItsFirstTuple() {
    fabric.declare(Map.of("drain", "relation drain(switch: text)."));

    for (Listing listed :
        List.of(
            browser().tuples("monitor", "link_down", KeyFilter.ALL, null, null, 10),
            browser().tuples("config", "drain", KeyFilter.ALL, null, null, 10))) {
      assertThat(listed.complete()).isTrue();
      assertThat(listed.records()).isEmpty();
    }
  }

  /** W6608. */
  @Test
  void aKeyIsFoundInAnySpelling() {
    Tuple route = TinyFabric.route("main", Prefix.parse("2001:db8:0:2::/64"), "local", "");
    fabric.insert("tor-2", route, Source.INVENTORY);
    KeyFilter typed = KeyFilter.ALL.where("dst", Value.of("2001:0DB8:0:2::/64"));

    assertThat(browser().tuples("tor-2", "route", typed, null, null, 10).records()).hasSize(1);
  }

  /** K6882. */
  @Test
  void aCompleteChartOfTheLastMomentsStaysAsItWas() {
    for (int second = 0; second < 10; second++) {
      fabric.traffic(second, 10, 10);
    }
    MemoryHistory history = fabric.through(10.9);
    Question question = Question.of("0", "2").during(instant(10.5), null);
    TrafficChart first = TrafficSearch.chart(history, question);

    fabric.traffic(10, 10, 0);
    TrafficChart again = TrafficSearch.chart(fabric.through(20), question.during(first.window()));

    assertThat(first.missing()).isEmpty();
    assertThat(first.spans()).isNotEmpty().isEqualTo(again.spans());
  }
}
