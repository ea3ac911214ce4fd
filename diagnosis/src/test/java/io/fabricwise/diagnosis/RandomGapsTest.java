package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.FilterHistory.END;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.lists.TrafficSearch;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With a span of one device's changes, counts or packets shed or late, each command answers as
 * before, or is incomplete and names that device. {@code -Dhistories=N -Dfirst=SEED} tries others.
 */
class RandomGapsTest {
  private static final List<String> DEVICES =
      List.of("tor-0", "tor-2", "tor-2", "agg-0-0", "spine-0-0", "tor-3", "config", "monitor");

  /** What a command states. A fact that it gives as not known is left out. */
  private record Said(List<Missing> missing, Map<String, Object> facts) {}

  private SplittableRandom random;
  private FilterHistory filters;
  private MemoryHistory whole;
  private Question question;
  private RecordId change;

  static LongStream seeds() {
    long first = Long.getLong("first", 0);
    return LongStream.range(first, first + Long.getLong("histories", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @ValueSource(
      longs = {
        217, 1008, 1042, 1050, 1089, 1155, 1251, 1293, 1359, 2198, 2521, 2642, 2875, 3067, 3300,
        3438, 3802, 3993, 4355, 4632, 4721, 4830, 20034, 20113, 20582, 20776, 20942, 30016, 30298,
        30347, 30573
      })
  void whatIsWithheldChangesNoCompleteAnswer(long seed) {
    String story = tell(seed);
    Map<String, Said> before = ask(whole);
    List<String> faults = new ArrayList<>();

    for (StreamKind stream : StreamKind.values()) {
      String device = pick(DEVICES);
      int from = random.nextInt(1, END - 5);
      int to = random.nextInt(from + 1, Math.min(from + 40, END + 5));
      boolean late = random.nextInt(4) == 0;
      String what = "%s of %s from %s to %s".formatted(stream, device, from, late ? "now" : to);
      ask(late
              ? Withheld.late(whole, device, stream, from)
              : Withheld.gap(whole, device, stream, from, to))
          .forEach(
              (command, after) ->
                  fault(before.get(command), after, device)
                      .ifPresent(it -> faults.add(command + " without " + what + " " + it)));
    }
    // Only the counts can show that a device ended none of the pair's packets.
    StreamKind stream = filters.counted ? pick(List.of(StreamKind.values())) : StreamKind.STATE;

    assertThat(ask(Withheld.gap(whole, "bystander", stream, 1, END))).as(story).isEqualTo(before);
    assertThat(faults).as(story).isEmpty();
  }

  private static Optional<String> fault(Said before, Said after, String device) {
    if (!after.missing().isEmpty()) {
      boolean named = after.missing().stream().anyMatch(each -> each.device().equals(device));
      return named || !before.missing().isEmpty()
          ? Optional.empty()
          : Optional.of("lacks only " + after.missing());
    }
    return after.facts().entrySet().stream()
        .filter(fact -> before.facts().containsKey(fact.getKey()))
        .filter(fact -> !fact.getValue().equals(before.facts().get(fact.getKey())))
        .map(fact -> "has %s for %s".formatted(fact, before.facts().get(fact.getKey())))
        .sorted()
        .findFirst();
  }

  private String tell(long seed) {
    random = new SplittableRandom(~seed);
    filters = new FilterHistory(seed);
    String beside = filters.counted && random.nextInt(3) == 0 ? loseAgainstTheTables() : "";
    filters.fabric.at(0).insert("bystander", TinyFabric.deny(rack(2), 0), Source.INVENTORY);
    whole = filters.fabric.through(END + 10);
    int since = pick(List.of(5, 55, 95));
    question = Question.of("0", "2").during(instant(since), instant(END));
    change = filters.edits.isEmpty() ? new RecordId("config", 1, 1) : pick(filters.edits).id();
    return "seed %s since %s: %s%s".formatted(seed, since, filters, beside);
  }

  /** A further flow, which a switch drops or silently loses for a time. */
  private String loseAgainstTheTables() {
    TinyFabric fabric = filters.fabric;
    String device = pick(List.of("agg-0-0", "spine-0-0", "tor-3"));
    boolean silent = !device.equals("tor-3") && random.nextBoolean();
    int from = random.nextInt(5, END - 10);
    int to = random.nextBoolean() ? END + 5 : random.nextInt(from + 5, END);
    Header header = new Header(rack(0).host(1), rack(2).host(2), 6, 9, 443);
    List<Hop> path = List.of(new Hop(new RecordId(device, 1, 1), List.of()));
    Flow flow = new Flow(TinyFabric.PAIR, header, path, Outcome.NO_ROUTE);
    for (int second = 0; second < END + 5; second++) {
      boolean lost = from <= second && second < to;
      var https = new FilterHistory.Kind(2, 443);
      if (filters.drops(https, filters.linesAt(second), second).isEmpty()) {
        fabric.traffic(second, 400, lost ? 0 : 400);
        fabric.transit(device, second, 400, lost && silent ? 0 : 400);
        if (lost && !silent) {
          fabric.count(device, second, Outcome.NO_ROUTE, 400);
          PacketId id = new PacketId(device, 1, second + 1, 1_000);
          fabric.history.addPacket(new Packet(id, TinyFabric.micros(second + 0.5), 66, 1, flow));
        }
      }
    }
    return "; %s %s from %s to %s".formatted(device, silent ? "loses" : "drops", from, to);
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private Map<String, Said> ask(History history) {
    Map<String, Said> said = new LinkedHashMap<>();
    Diagnoser diagnoser = new Diagnoser();
    boolean endIsKnown =
        DEVICES.stream()
            .map(device -> history.read(Marks.of(device, 0)).coverage())
            .allMatch(
                known ->
                    known
                        .unknownDuring(TinyFabric.micros(END - 4), TinyFabric.micros(END))
                        .isEmpty());
    said.put("why", said(diagnoser.why(history, question), endIsKnown));
    var trace = diagnoser.trace(history, question);
    said.put(
        "trace",
        new Said(trace.missing(), Map.of("forward", trace.forward(), "reply", trace.reply())));
    var tree = diagnoser.explain(history, whole.export("tor-2").getLast().id().toString());
    List<RecordId> vertices = tree.vertices().stream().map(Vertex::id).sorted().toList();
    said.put("explain", new Said(tree.missing(), Map.of("vertices", vertices)));
    var chart = TrafficSearch.chart(history, question);
    said.put("traffic", new Said(chart.missing(), Map.of("spans", chart.spans())));
    var packets = diagnoser.packets(history, whole.devices(), question, 10_000);
    said.put("packets", new Said(packets.missing(), Map.of("packets", packets.packets())));
    var losses = diagnoser.lossSearch(history, whole.devices());
    said.put("losses", said(losses.losses(question.since(), question.until(), 100)));
    var impact = diagnoser.lossSearch(history, whole.devices());
    said.put(
        "impact", said(impact.impact(change.toString(), question.since(), question.until(), 100)));
    return said;
  }

  private static Said said(LossList list) {
    return new Said(list.missing(), Map.of("pairs", list.pairs()));
  }

  private static Said said(Answer answer, boolean endIsKnown) {
    Map<String, Object> facts = new HashMap<>();
    facts.put("verdict", answer.verdict());
    facts.put("causes", answer.causes().stream().map(RootCause::vertex).sorted().toList());
    facts.put("traffic", answer.context().traffic());
    Loss loss = answer.loss();
    if (loss != null) {
      facts.put("loss", List.of(loss.symptom(), loss.at(), loss.headers()));
      // Right after a gap in the tables too few packets are counted, and the share is the tables'.
      if (loss.evidence() == Loss.Evidence.OBSERVED && loss.shareBounds() == null && endIsKnown) {
        facts.put("percent", Math.round(100 * loss.share()));
      }
      facts.put("began", loss.began());
      facts.put("ended", Optional.ofNullable(loss.ended()));
    }
    RootCause trigger = answer.attribution().trigger();
    facts.put("trigger", trigger == null ? null : trigger.vertex());
    facts.values().removeIf(Objects::isNull);
    return new Said(answer.missing(), facts);
  }
}
