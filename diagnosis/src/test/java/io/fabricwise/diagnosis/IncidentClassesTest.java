package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fabricwise.diagnosis.index.ForwardingIndex;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.IncidentList;
import io.fabricwise.model.answer.IncidentList.Incident;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An incident of over 256 pairs is explained once, but for the pairs that have another cause. */
class IncidentClassesTest {
  private static final int RACKS = 52;

  /** Racks 8 to 15. */
  private static final Prefix WALLED = Prefix.parse("10.0.8.0/21");

  private static final long PAIRS = 8 * (RACKS - 1);
  private static final Tuple WALL = Tuple.of("wall", Map.of("name", "w"), Map.of());
  private static final String RULES =
      """
      relation wall(name: text).
      relation site(at: text, dst: prefix).
      relation again(at: text, dst: prefix).
      relation block(at: text, src: prefix, dst: prefix).
      relation sink(at: text, dst: prefix).
      walls: acl(@S, "wall", 500, 0.0.0.0/0, D, 0, "deny") :- wall(@"config", _), site(@"config", S, D).
      twins: acl(@S, "wall", 500, 0.0.0.0/0, D, 0, "deny") :- again(@"config", S, D).
      blocks: acl(@S, "block", 400, From, D, 0, "deny") :- block(@"config", S, From, D).
      sinks: route(@S, "pinned", D, "sink", "discard", "") :- sink(@"config", S, D).
      """;

  private final TinyFabric fabric = new TinyFabric();
  private final RuleApp app;
  private final List<Tuple> sites = new ArrayList<>();
  private int answers;

  IncidentClassesTest() {
    fabric.growTo(RACKS);
    app = new RuleApp(fabric, RULES);
  }

  private void wallEachDestination() {
    IntStream.range(8, 16).forEach(dst -> site("tor-" + dst, rack(dst)));
  }

  private void wallEachSource() {
    IntStream.range(0, RACKS).forEach(src -> site("tor-" + src, WALLED));
  }

  private void site(String device, Prefix dst) {
    sites.add(at("site", device, dst));
    app.describe(sites.getLast());
  }

  private static Tuple at(String relation, String device, Prefix dst) {
    return Tuple.of(relation, Map.of("at", device, "dst", dst), Map.of());
  }

  private static Tuple block(String device, int src, int dst) {
    return Tuple.of("block", Map.of("at", device, "src", rack(src), "dst", rack(dst)), Map.of());
  }

  private MemoryHistory through(int second) {
    fabric.at(second - 1);
    fabric.settle(
        fabric.history.devices().stream().filter(it -> it.contains("-")).toArray(String[]::new));
    return fabric.through(second);
  }

  private IncidentList listAt(Diagnoser diagnoser, int second) {
    MemoryHistory history = through(second);
    Budget counting =
        new Budget() {
          @Override
          public boolean isSpent() {
            return false;
          }

          @Override
          public <T> T step(Supplier<T> work) {
            T result = work.get();
            answers += result instanceof Answer ? 1 : 0;
            return result;
          }
        };
    return diagnoser.incidents(history, history.devices(), instant(20), null, counting);
  }

  private Diagnoser indexed() {
    return new Diagnoser(ForwardingIndex.of(fabric.history, fabric.history.devices(), 0));
  }

  private static Set<RecordId> ids(List<RootCause> causes) {
    return causes.stream().map(RootCause::vertex).collect(Collectors.toSet());
  }

  private void assertCompleteWith(IncidentList list, org.assertj.core.groups.Tuple... rows) {
    assertThat(list.missing()).isEmpty();
    assertThat(list.incidents())
        .extracting(row -> ids(row.causes()), Incident::pairs)
        .containsExactlyInAnyOrder(rows);
  }

  /** W414. */
  @Test
  void oneLineIsOneSearch() {
    wallEachDestination();
    RecordId wall = app.put(30, WALL);
    through(59);
    assertCompleteWith(listAt(indexed(), 60), tuple(Set.of(wall), PAIRS));
    assertThat(answers).isEqualTo(1);
  }

  @Test
  void andSoItIsOnceItHasBeenTakenBack() {
    wallEachSource();
    RecordId wall = app.put(30, WALL);
    app.remove(40, WALL);
    IncidentList list = listAt(new Diagnoser(), 60);
    assertCompleteWith(list, tuple(Set.of(wall), PAIRS));
    assertThat(list.incidents().getFirst().ended()).isEqualTo(instant(40));
    assertThat(answers).isEqualTo(1);
  }

  @Test
  void anotherLineThatMakesTheSameEntryInTheSameInstantHasItsOwnRow() {
    IntStream.range(0, RACKS).filter(it -> it != 30).forEach(it -> site("tor-" + it, WALLED));
    RecordId wall = app.put(30, WALL);
    RecordId twin = app.put(30, at("again", "tor-30", WALLED));
    assertCompleteWith(
        listAt(new Diagnoser(), 60), tuple(Set.of(wall), PAIRS - 8), tuple(Set.of(wall, twin), 8L));
  }

  @Test
  void aDropBehindItIsACauseOfItsOwnPair() {
    wallEachSource();
    RecordId wall = app.put(30, WALL);
    through(35);
    Diagnoser kept = indexed();
    assertCompleteWith(listAt(kept, 40), tuple(Set.of(wall), PAIRS));
    RecordId behind = app.put(45, block("agg-0-0", 30, 11));
    assertCompleteWith(
        listAt(kept, 60), tuple(Set.of(wall), PAIRS - 1), tuple(Set.of(wall, behind), 1L));
  }

  /** W8500. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsALinkThatGoesOnTheSwitchThatDrops(boolean fails) {
    List.of("0-0", "0-1", "1-0", "1-1").forEach(it -> site("agg-" + it, WALLED));
    RecordId wall = app.put(30, WALL);
    RecordId cut = fabric.at(45).addLine(77);
    for (String agg : List.of("agg-0-0", "agg-0-1")) {
      var _ =
          fails
              ? fabric.derive(agg, TinyFabric.portDown("tor-10"), cut)
              : fabric.underive(agg, Tuple.of("link", Map.of("peer", "tor-10"), Map.of()), cut);
    }
    IncidentList list = listAt(new Diagnoser(), 60);
    Answer answer =
        new Diagnoser().why(fabric.history, Question.of("30", "10").during(list.window()));
    assertThat(ids(answer.causes())).containsExactlyInAnyOrder(wall, cut);
    assertThat(list.incidents())
        .filteredOn(row -> ids(row.causes()).equals(Set.of(wall, cut)))
        .extracting(Incident::pairs)
        // A port that is down also stops rack 10's packets to the seven other walled racks.
        .containsExactly(RACKS - 1L + (fails ? 7 : 0));
  }

  /** W8501. */
  @Test
  void soIsAMainRouteThatLoopsFromTheSwitchThatDropped() {
    RecordId cut = fabric.at(30).addLine(77);
    for (int rack = 8; rack < 16; rack++) {
      for (int plane = 0; plane < 2; plane++) {
        fabric.derive("agg-" + rack % 2 + "-" + plane, TinyFabric.portDown("tor-" + rack), cut);
      }
    }
    RecordId loop = fabric.at(45).addLine(78);
    for (String agg : List.of("agg-0-0", "agg-0-1")) {
      fabric.derive(agg, TinyFabric.route("main", rack(10), "next", "tor-20"), loop);
    }
    IncidentList list = listAt(new Diagnoser(), 60);
    // Its own packets end at its own switch, and never come to the loop.
    Answer answer =
        new Diagnoser().why(fabric.history, Question.of("12", "10").during(list.window()));
    assertThat(ids(answer.causes())).containsExactlyInAnyOrder(cut, loop);
    assertThat(list.missing()).isEmpty();
    assertThat(list.incidents())
        .filteredOn(row -> ids(row.causes()).equals(Set.of(cut, loop)))
        .extracting(Incident::pairs)
        .containsExactly(RACKS - 1L);
  }

  @Test
  void butOnlyOnceItHasOutlastedATransient() {
    wallEachSource();
    RecordId wall = app.put(30, WALL);
    through(35);
    Diagnoser kept = indexed();
    RecordId cut = fabric.at(45).addLine(77);
    fabric.derive("tor-30", TinyFabric.portDown("agg-0-0"), cut);
    assertThat(listAt(kept, 47).incidents())
        .extracting(row -> ids(row.causes()))
        .doesNotContain(Set.of(wall, cut));
    assertThat(listAt(kept, 51).incidents())
        .extracting(row -> ids(row.causes()))
        .contains(Set.of(wall, cut));
  }

  @Test
  void soIsALineThatAltersNoTableSinceItsEntryIsThereAlready() {
    wallEachSource();
    RecordId wall = app.put(30, WALL);
    RecordId twin = app.put(45, at("again", "tor-30", WALLED));
    assertCompleteWith(
        listAt(new Diagnoser(), 60), tuple(Set.of(wall), PAIRS - 8), tuple(Set.of(wall, twin), 8L));
  }

  @Test
  void evenAfterBothHaveGone() {
    wallEachSource();
    RecordId wall = app.put(30, WALL);
    RecordId twin = app.put(35, at("again", "tor-30", WALLED));
    through(38);
    app.remove(40, WALL);
    through(45);
    app.remove(50, at("again", "tor-30", WALLED));
    IncidentList list = listAt(new Diagnoser(), 60);
    assertThat(list.missing()).isEmpty();
    assertThat(list.incidents())
        .extracting(row -> ids(row.causes()), Incident::ended)
        .contains(tuple(Set.of(wall), instant(40)), tuple(Set.of(twin), instant(50)));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("lists.seeds", 3))
        .map(it -> it + Long.getLong("lists.first", 0));
  }

  /** Further lines come and go in front of the wall, on it and behind it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCompleteListsOpenRowsAreWhatWhySaysOfEveryPair(long seed) {
    Random random = new Random(seed * 7919);
    switch ((int) (seed % 3)) {
      case 0 -> wallEachDestination();
      case 1 -> wallEachSource();
      default -> List.of("0-0", "0-1", "1-0", "1-1").forEach(it -> site("agg-" + it, WALLED));
    }
    List<Tuple> lines = new ArrayList<>();
    int wallAt = 30 + 10 * random.nextInt(2);
    for (int second = 30; second < 80; second += 10) {
      if (second == wallAt) {
        lines.add(WALL);
        app.put(second, WALL);
      }
      int src = 16 + random.nextInt(RACKS - 16);
      int dst = 8 + random.nextInt(8);
      String device =
          List.of("tor-" + src, "tor-" + dst, "agg-" + random.nextInt(2) + "-0", "spine-1-0")
              .get(random.nextInt(4));
      Tuple site = sites.get(random.nextInt(sites.size()));
      Tuple line =
          List.of(
                  block(device, src, dst),
                  at("sink", device, rack(dst)),
                  at("again", site.text("at"), site.prefix("dst")))
              .get(random.nextInt(3));
      if (second > wallAt && random.nextInt(4) == 0) {
        int end = random.nextBoolean() ? src : dst;
        List<String> link = Arrays.asList("tor-" + end, "agg-" + end % 2 + "-" + random.nextInt(2));
        Collections.shuffle(link, random);
        RecordId cut = fabric.at(second).addLine(second);
        fabric.derive(link.getFirst(), TinyFabric.portDown(link.getLast()), cut);
      } else if (lines.size() > 1 && random.nextInt(4) == 0) {
        app.remove(second, lines.remove(random.nextInt(lines.size())));
      } else if (!lines.contains(line)) {
        lines.add(line);
        app.put(second, line);
      }
      through(second + 5);
    }
    through(89);
    IncidentList list = listAt(indexed(), 90);

    Multiset<Set<RecordId>> said = HashMultiset.create();
    Diagnoser asked = indexed();
    for (int pair = 8 * RACKS; pair < 16 * RACKS; pair++) {
      if (pair % RACKS != pair / RACKS) {
        Question question = Question.of("" + pair % RACKS, "" + pair / RACKS);
        Answer answer = asked.why(fabric.history, question.during(list.window()));
        if (answer.loss() != null && answer.loss().ended() == null) {
          said.add(ids(answer.causes()));
        }
      }
    }
    if (list.complete()) {
      // A port that is down breaks other pairs too.
      List<Incident> open =
          list.incidents().stream()
              .filter(it -> it.ended() == null)
              .filter(it -> it.example().dst() / 8 == 1 || said.contains(ids(it.causes())))
              .toList();
      assertThat(open)
          .extracting(row -> ids(row.causes()))
          .containsExactlyInAnyOrderElementsOf(said.elementSet());
      // A row also counts the pairs that have since gained another cause, or recovered.
      assertThat(open)
          .allSatisfy(
              row -> assertThat(row.pairs()).isGreaterThanOrEqualTo(said.count(ids(row.causes()))));
    } else {
      assertThat(list.missing())
          .as("seed %d", seed)
          .allMatch(it -> it.reason() == Reason.TOO_LARGE);
    }
  }
}
