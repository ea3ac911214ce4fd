package io.fabricwise.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Diagnosis against the definition of a cause: the whole scenario is played again without each set
 * of changes. For other seeds, pass -Dseeds.from and -Dseeds.count.
 */
class RandomCausesTest {
  private static final int LARGEST_SET = 4;

  static LongStream seeds() {
    long from = Long.getLong("seeds.from", 1);
    return LongStream.range(from, from + Long.getLong("seeds.count", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  // Once wrong: full tables whose changes take several records, and two bugs on one key.
  @ValueSource(longs = {200861, 201791, 201886, 201322, 303093, 303757, 400069})
  void namesTheChangesWhoseUndoingEndsTheLoss(long seed) {
    RandomIncident incident = new RandomIncident(seed);
    RecordedRehearsal recorded = new RecordedRehearsal(incident.without(Set.of()));
    Answer answer = ask(incident, recorded);
    String story = "seed " + seed + ": " + incident;

    if (incident.isDeliveredWithout(Set.of())) {
      assertThat(answer.loss() == null || answer.loss().ended() != null).as(story).isTrue();
      return;
    }
    List<Set<String>> smallest = smallestCures(incident);
    Set<String> all = smallest.stream().flatMap(Set::stream).collect(Collectors.toSet());
    Set<Blame> named = RecordedRehearsal.blamed(answer);
    story +=
        "\ncures: "
            + smallest
            + "\nnamed: "
            + named
            + " "
            + answer.relation()
            + (answer.confirmed() ? ", confirmed" : ", likely");

    assertThat(answer.missing()).as(story).isEmpty();
    assertThat(
            answer.confirmed()
                || !answer.context().untried().isEmpty()
                || story.matches("(?s).*(declared: false|import_routes).*"))
        .as(story)
        .isTrue();
    if (smallest.getFirst().size() == 1) {
      assertThat(named).as(story).hasSameElementsAs(recorded.blameOf(all));
      assertThat(answer.relation())
          .as(story)
          .isEqualTo(all.size() == 1 ? CauseRelation.SINGLE : CauseRelation.JOINT);
    } else {
      assertThat(named).as(story).isSubsetOf(recorded.blameOf(all));
      assertThat(smallest).as(story).anyMatch(set -> named.containsAll(recorded.blameOf(set)));
      assertThat(answer.relation()).as(story).isEqualTo(CauseRelation.EACH_SUFFICIENT);
    }
  }

  @ParameterizedTest
  @CsvSource({"200870, app-mitigation", "302730, app-ecmp"})
  void aDormantBugThatEitherOfTwoVersionsMayHaveBroughtIsInDoubt(long seed, String app) {
    RandomIncident incident = new RandomIncident(seed);

    Answer answer = ask(incident, new RecordedRehearsal(incident.without(Set.of())));

    assertThat(answer.missing()).containsExactly(new Missing(app, Reason.UNRECORDED));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRepairChangesNoCause(long seed) {
    RandomIncident incident = new RandomIncident(seed);
    Answer before = ask(incident, new RecordedRehearsal(incident.without(Set.of())));
    for (String id : incident.changes.keySet()) {
      incident.repair(id);
      if (incident.isDeliveredWithout(Set.of())) {
        break;
      }
      incident = new RandomIncident(seed);
    }
    Answer after = ask(incident, new RecordedRehearsal(incident.without(Set.of())));

    assertThat(RecordedRehearsal.blamed(after))
        .as("%s\n%s\n%s", incident, before.causes(), after.causes())
        .isEqualTo(RecordedRehearsal.blamed(before));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSilentDeviceLeavesTheAnswerTrueOrIsNamed(long seed) {
    RandomIncident incident = new RandomIncident(seed);
    RecordedRehearsal whole = new RecordedRehearsal(incident.without(Set.of()));
    Answer truth = ask(incident, whole);
    Random random = new Random(seed);
    List<String> devices = new ArrayList<>(whole.history.devices());
    Collections.shuffle(devices, random);

    for (String device : Stream.concat(Stream.of("config"), devices.stream().limit(5)).toList()) {
      double from = 1 + 2 * random.nextInt(25);
      Answer answer =
          ask(incident, new RecordedRehearsal(incident.without(Set.of())).cutOff(device, from));
      String story =
          "%s silent from %s: %s\n%s\n%s %s"
              .formatted(
                  device,
                  from,
                  incident,
                  RecordedRehearsal.blamed(truth),
                  RecordedRehearsal.blamed(answer),
                  answer.missing());
      // With no device cut off, the moments before a switch's death may be missing too.
      if (answer.complete() || answer.missing().equals(truth.missing())) {
        assertThat(RecordedRehearsal.blamed(answer))
            .as(story)
            .isEqualTo(RecordedRehearsal.blamed(truth));
      } else {
        assertThat(answer.missing()).as(story).anyMatch(missing -> missing.device().equals(device));
      }
    }
  }

  private static Answer ask(RandomIncident incident, RecordedRehearsal recorded) {
    return recorded.why(incident.src, incident.dst, RandomIncident.END_SECONDS);
  }

  private static List<Set<String>> smallestCures(RandomIncident incident) {
    Set<String> ids = incident.changes.keySet();
    for (int size = 1; size <= Math.min(LARGEST_SET, ids.size()); size++) {
      List<Set<String>> cures =
          Sets.combinations(ids, size).stream().filter(incident::isDeliveredWithout).toList();
      if (!cures.isEmpty()) {
        return cures;
      }
    }
    throw new AssertionError("nothing cures " + incident);
  }
}
