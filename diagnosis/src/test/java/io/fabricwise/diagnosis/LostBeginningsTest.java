package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.lists.ChangeFilter;
import io.fabricwise.diagnosis.lists.ChangeSearch;
import io.fabricwise.diagnosis.lists.PacketSearch;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.PacketList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.api.ChangeList;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A device's first record at hand is of second 50, and follows a gap, as after a restore. */
class LostBeginningsTest {
  private final TinyFabric fabric = new TinyFabric();

  private void comeBack(String device, int lostSince, Runnable restating) {
    Tuple gap = Gaps.gap(StreamKind.STATE, micros(lostSince), micros(50), "restart");
    fabric.at(50).add(device, Op.GAP, gap, null);
    restating.run();
    fabric.add(device, Op.RESTATED, Gaps.RESTATED, null);
  }

  private void put(String device, Tuple tuple) {
    fabric.insert(device, tuple, Source.INVENTORY);
  }

  private void listRack7(boolean lostToo) {
    fabric.at(20);
    put("agg-0-0", Tuple.of("link", Map.of("peer", "tor-7"), Map.of()));
    put("agg-0-0", route("main", rack(7), "next", "tor-7"));
    put("tor-0", route("main", rack(7), "next", "agg-0-0"));
    if (lostToo) {
      var held = fabric.through(20).export("inventory");
      fabric.at(50).restart("inventory", 20);
      held.forEach(record -> put("inventory", record.tuple()));
    }
    put(
        "inventory",
        Tuple.of("rack", Map.of("rack", 7, "prefix", rack(7)), Map.of("switch", "tor-7")));
    fabric.add("inventory", Op.RESTATED, Gaps.RESTATED, null);
  }

  private void tablesOfRack7() {
    put("tor-7", Tuple.of("attached", Map.of("prefix", rack(7)), Map.of()));
    put("tor-7", Tuple.of("link", Map.of("peer", "agg-0-0"), Map.of()));
    put("tor-7", route("main", rack(7), "local", ""));
    put("tor-7", route("main", rack(0), "next", "agg-0-0"));
  }

  private Answer why(String src, String dst, int since) {
    return new Diagnoser().why(fabric.through(110), question(src, dst, since));
  }

  private PacketList packets(String src, String dst, int since) {
    fabric.traffic(1, 1, 1);
    return PacketSearch.list(
        fabric.through(110), fabric.history.devices(), question(src, dst, since), 10);
  }

  private static Question question(String src, String dst, int since) {
    return Question.of(src, dst).during(instant(since), instant(100));
  }

  private ChangeList changes(int since, int until) {
    return new ChangeSearch(fabric.through(110), fabric.history.devices())
        .list(ChangeFilter.ALL, instant(since), instant(until), null, 100);
  }

  @ParameterizedTest
  @CsvSource({"7, 0, false", "7, 0, true", "0, 7, false", "0, 7, true"})
  void onlyAWindowThatReachesIntoTheGapLacksIt(String src, String dst, boolean listingLost) {
    listRack7(listingLost);
    comeBack("tor-7", 20, this::tablesOfRack7);

    assertThat(why(src, dst, 30).missing()).contains(new Missing("tor-7", Reason.GAP));
    assertThat(why(src, dst, -20).missing()).contains(new Missing("tor-7", Reason.GAP));
    assertThat(packets(src, dst, 30).missing()).contains(new Missing("tor-7", Reason.GAP));
    assertThat(why(src, dst, 51).missing()).isEmpty();
    assertThat(why(src, dst, 51).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(packets(src, dst, 51).missing()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"7, 0, false", "7, 0, true", "0, 7, false", "0, 7, true"})
  void anOutageIsNotDatedFromTheReturn(String src, String dst, boolean listingLost) {
    listRack7(listingLost);
    var line = fabric.at(25).addLine(12);
    comeBack(
        "tor-7",
        20,
        () -> {
          tablesOfRack7();
          fabric.derive("tor-7", deny(Prefix.ANY_V4, 0), line);
        });

    Answer answer = why(src, dst, 70);

    assertThat(answer.verdict()).isEqualTo(Verdict.CAUSE);
    assertThat(answer.loss().began()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "0, 7"})
  void aNewSwitchThatARestartedInventoryListsHasNoPast(String src, String dst) {
    listRack7(true);
    tablesOfRack7();

    assertThat(why(src, dst, 30).missing()).noneMatch(each -> each.device().equals("tor-7"));
  }

  @Test
  void aLineThatComesBackMayBeNoChange() {
    Source source = new Source.Line("other.conf", 77, "r1", "ops", "line 77");
    comeBack("git", 20, () -> fabric.insert("git", Tuple.of("line", Map.of(), Map.of()), source));
    fabric.at(60).insert("git", Tuple.of("other", Map.of(), Map.of()), source);

    assertThat(changes(50, 100).missing()).containsExactly(new Missing("git", Reason.GAP));
    assertThat(changes(51, 100).missing()).isEmpty();
    assertThat(changes(51, 100).records()).hasSize(1);
  }
}
