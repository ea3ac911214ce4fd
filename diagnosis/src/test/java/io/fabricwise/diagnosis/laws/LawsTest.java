package io.fabricwise.diagnosis.laws;

import static io.fabricwise.diagnosis.laws.Recording.second;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.FormatMethod;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.index.ForwardingIndex;
import io.fabricwise.diagnosis.laws.Trial.Asked;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What must hold of {@code why} on any history, with no oracle to say what the answer is. {@code
 * -Dlaws.seed=S -Dlaws.count=N} runs other histories.
 */
class LawsTest {
  private static final RackPair PAIR = new RackPair(1, 2);

  /** Packets in one second. A few may pass for chance. */
  private static final int SURELY_LOSS = 50;

  /** One case of a law: how it is broken, or nothing if it holds. */
  private interface Law extends BiFunction<Trial, Asked, Stream<Optional<String>>> {}

  private static final Supplier<List<Trial>> TRIALS =
      Suppliers.memoize(
          () ->
              LongStream.range(0, Integer.getInteger("laws.count", 60))
                  .parallel()
                  .mapToObj(i -> new Trial(Long.getLong("laws.seed", 75_000_000) + i))
                  .toList());

  private static Stream<Trial> trials() {
    return TRIALS.get().parallelStream();
  }

  /** Of every complete answer. */
  private static void assertHolds(String name, Law law) {
    AtomicInteger cases = new AtomicInteger();
    List<String> broken = trials().flatMap(trial -> breaches(trial, law, cases)).toList();

    System.out.printf("%s: %s cases, %s broken%n", name, cases, broken.size());
    broken.stream().limit(Integer.getInteger("laws.shown", 0)).forEach(System.out::println);
    assertThat(broken).isEmpty();
    assertThat(cases).hasValueGreaterThan(10);
  }

  private static Stream<String> breaches(Trial trial, Law law, AtomicInteger cases) {
    List<String> found = new ArrayList<>();
    for (Asked asked : trial.complete().toList()) {
      for (Optional<String> breach : law.apply(trial, asked).toList()) {
        cases.incrementAndGet();
        breach.ifPresent(
            how ->
                found.add(
                    "seed %s, from %s to %s: %s"
                        .formatted(trial.seed, asked.since(), asked.until(), how)));
      }
    }
    return found.stream();
  }

  @Test
  void noLawHoldsOnlyBecauseAnswersAreIncomplete() {
    List<Answer> answers =
        trials().flatMap(trial -> trial.asked.stream()).map(Asked::answer).toList();
    long complete = answers.stream().filter(Answer::complete).count();

    System.out.printf("%s of %s answers are complete%n", complete, answers.size());
    assertThat(complete).isGreaterThanOrEqualTo(answers.size() * 95L / 100);
    assertThat(answers)
        .map(Answer::verdict)
        .contains(Verdict.CAUSE, Verdict.NO_FAULT, Verdict.UNEXPLAINED);
  }

  @Test
  void theFutureDoesNotMatter() {
    assertHolds(
        "future",
        (trial, asked) -> {
          // Counts do not say when in a second a packet went.
          Story without = trial.story.upTo(Math.ceil(asked.until()));
          if (without.equals(trial.story) || mayEndInATransient(without, asked.until())) {
            return Stream.empty();
          }
          History history = new Recording(without, Trial.SECONDS).at(Trial.SECONDS);
          return Stream.of(
                  new Diagnoser().why(history, asked.question().during(asked.answer().window())))
              .filter(Answer::complete)
              .map(answer -> Trial.difference(answer, asked.answer()));
        });
  }

  private static boolean mayEndInATransient(Story story, double until) {
    return story.steps().stream()
        .anyMatch(step -> step instanceof Step.Link link && link.down() && step.at() > until - 5);
  }

  @Test
  void lateDataDoesNotMatter() {
    assertHolds("late data", LawsTest::withLateData);
  }

  /** W7402. */
  @Test
  void norDoesItToTheEarlierLossesOrTheBeginningsOfTheseSeeds() {
    assertThat(
            LongStream.of(75_600_064, 75_600_257, 75_700_373, 76_000_098, 76_000_244)
                .mapToObj(Trial::new)
                .flatMap(trial -> breaches(trial, LawsTest::withLateData, new AtomicInteger())))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(value = "W7402", withExceptions = AssertionError.class)
  void norDoLateCountsBesideAnOpenFaultTakeItsCompletenessBack() {
    assertThat(breaches(new Trial(75_800_282), LawsTest::withLateData, new AtomicInteger()))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(value = "W8353", withExceptions = AssertionError.class)
  void norIsATransientListedThatEndedBeforeTheWindowBegan() {
    assertThat(breaches(new Trial(83_520_195), LawsTest::withLateData, new AtomicInteger()))
        .isEmpty();
  }

  private static Stream<Optional<String>> withLateData(Trial trial, Asked asked) {
    return new SplittableRandom(trial.seed ^ Double.doubleToLongBits(asked.until()))
        .splits(4)
        .flatMap(random -> earlyAgainstWhole(trial, asked, partOf(trial, asked.until(), random)));
  }

  private static Stream<Optional<String>> earlyAgainstWhole(
      Trial trial, Asked asked, MemoryHistory part) {
    Answer early = new Diagnoser().why(part, asked.question());
    if (!early.complete()) {
      return Stream.empty();
    }
    Answer whole = new Diagnoser().why(trial.history, asked.question().during(early.window()));
    boolean countsAreLate =
        trial.story.switches().stream()
            .map(device -> part.coverage(device, StreamKind.COUNTS).completeThrough())
            .anyMatch(mark -> mark < Times.of(early.window().until()));
    return Stream.of(
        Trial.differenceFromEarly(early, whole, countsAreLate)
            .map(
                how ->
                    how
                        + ", at "
                        + second(Times.instant(part.now()))
                        + " with "
                        + early.lagging()));
  }

  /** Some time after a second, with up to three streams up to 12 s behind. */
  private static MemoryHistory partOf(Trial trial, double until, RandomGenerator random) {
    double now = until + random.nextDouble(random.nextBoolean() ? 1 : 12);
    List<String> devices = trial.recording.devices();
    Map<List<Object>, Double> marks = new HashMap<>();
    for (int late = random.nextInt(4); late > 0; late--) {
      String device = devices.get(random.nextInt(devices.size()));
      double mark = Math.max(0, now - random.nextDouble(12));
      marks.put(List.of(device, StreamKind.COUNTS), mark);
      marks.put(List.of(device, StreamKind.STATE), random.nextBoolean() ? mark : now);
    }
    return trial.recording.at(
        now, (device, kind) -> marks.getOrDefault(List.of(device, kind), now));
  }

  @Test
  void shortcutsDoNotMatter() {
    assertHolds(
        "shortcuts",
        (trial, asked) -> {
          Diagnoser warm =
              new Diagnoser(ForwardingIndex.of(trial.history, trial.story.switches(), 0));
          trial.asked.stream()
              .filter(other -> !other.equals(asked))
              .forEach(other -> warm.why(trial.history, other.question()));
          History unshared =
              new Recording(trial.story, Trial.SECONDS, Rules::unshared).at(Trial.SECONDS);
          return Stream.of(
              Trial.difference(warm.why(trial.history, asked.question()), asked.answer()),
              unlike(gist(new Diagnoser().why(unshared, asked.question())), gist(asked.answer())));
        });
  }

  /** What does not depend on how the rules are worded. */
  private static List<Object> gist(Answer answer) {
    return Arrays.asList(
        answer.verdict(),
        answer.missing(),
        answer.loss(),
        answer.causes().stream().map(RootCause::headline).toList(),
        answer.relation(),
        answer.confirmed());
  }

  private static Optional<String> unlike(Object one, Object other) {
    return breach(!Objects.equals(one, other), "%s, but %s", one, other);
  }

  @FormatMethod
  private static Optional<String> breach(boolean broken, String how, Object... details) {
    return broken ? Optional.of(how.formatted(details)) : Optional.empty();
  }

  @Test
  void theWayBackIsAWay() {
    assertHolds(
        "way back",
        (trial, asked) -> {
          Answer there = asked.answer();
          // The replies to a rewritten packet are another pair's.
          if (isOpen(there.loss()) || !there.context().rewritten().isEmpty()) {
            return Stream.empty();
          }
          Answer back =
              new Diagnoser().why(trial.history, Question.of("2", "1").during(there.window()));
          // No record says to which port replies go.
          if (!back.complete() || trial.story.steps().stream().anyMatch(LawsTest::namesAPort)) {
            return Stream.empty();
          }
          Loss open = there.context().wayBack();
          boolean any = open != null || !there.context().wayBackEarlier().isEmpty();
          return Stream.of(
              breach(
                  any != (back.loss() != null),
                  "the way back has %s and %s, but its own answer %s",
                  open,
                  there.context().wayBackEarlier(),
                  back.loss()),
              unlike(gist(open), gist(isOpen(back.loss()) ? back.loss() : null)));
        });
  }

  private static boolean namesAPort(Step step) {
    return step instanceof Step.Put(_, Tuple line)
        && line.relation().equals("filter")
        && line.number("port") != 0;
  }

  private static boolean isOpen(Loss loss) {
    return loss != null && loss.ended() == null;
  }

  private static List<Object> gist(Loss loss) {
    return loss == null
        ? List.of()
        : Arrays.asList(loss.symptom(), loss.at(), loss.began(), loss.share(), loss.headers());
  }

  @Test
  void countsAreBelieved() {
    assertHolds(
        "counts",
        (trial, asked) ->
            asked.answer().loss() == null
                ? Stream.of(lostDespiteNoFault(trial, asked))
                : arrivedDespiteALoss(trial, asked));
  }

  /** In a whole second of the window, or in all the seconds around one that is too short. */
  private static Optional<String> lostDespiteNoFault(Trial trial, Asked asked) {
    IntPredicate lossy =
        second ->
            trial.recording.traffic.lost(PAIR, second, second + 1) > SURELY_LOSS
                && asked.answer().context().transients().stream()
                    .noneMatch(it -> meets(it, second));
    int first = (int) Math.ceil(asked.since());
    int last = (int) asked.until() - 1;
    boolean steady = trial.story.upTo(first - 3).equals(trial.story.upTo(last + 2));
    return breach(
        first <= last
            ? IntStream.rangeClosed(first, last).anyMatch(lossy)
            : steady && lossy.test(last),
        "no fault, but packets were lost");
  }

  private static Stream<Optional<String>> arrivedDespiteALoss(Trial trial, Asked asked) {
    Loss loss = asked.answer().loss();
    if (loss.began() == null) {
      return Stream.empty();
    }
    Traffic traffic = trial.recording.traffic;
    int from = (int) second(loss.began());
    double end = loss.ended() == null ? asked.until() : second(loss.ended());
    int last = (int) end - 1;
    boolean total =
        isOpen(loss)
            && loss.share() == 1
            && trial.story.upTo(end).equals(trial.story.upTo(last - 1));
    return Stream.of(
        breach(
            loss.evidence() == Loss.Evidence.OBSERVED && traffic.lost(PAIR, from, last + 2) == 0,
            "all arrived, but %s",
            loss),
        breach(
            total && traffic.ended(PAIR, last, last + 1, Outcome.DELIVERED::equals) > 0,
            "some arrived, but %s",
            loss));
  }

  private static boolean meets(Loss loss, int second) {
    return (loss.began() == null || second(loss.began()) < second + 1)
        && (loss.ended() == null || second(loss.ended()) > second);
  }

  @Test
  void confirmedMeansThatItWorks() {
    assertHolds(
        "confirmed",
        (trial, asked) -> {
          Answer answer = asked.answer();
          Story before = trial.story.upTo(asked.until());
          // An outage from before the window is not the answer's, and the undo would not end it.
          if (!answer.confirmed()
              || !isOpen(answer.loss())
              || asked.since() > 1
              || before.steps().getLast().at() > asked.until() - Story.LONGEST_DELAY) {
            return Stream.empty();
          }
          Stream<List<RootCause>> cures =
              answer.relation() == CauseRelation.JOINT
                  ? answer.causes().stream().map(List::of)
                  : Stream.of(answer.causes());
          return cures.map(cure -> lossWithout(before, cure, asked.until()));
        });
  }

  private static Optional<String> lossWithout(Story story, List<RootCause> cure, double until) {
    List<Step> undone = new ArrayList<>();
    for (RootCause cause : cure.reversed()) {
      undone.add(undo(story, cause, until + 1 + undone.size()));
    }
    int after = (int) until + 3 + undone.size();
    long lost =
        new Recording(story.then(undone), after + 1)
            .traffic.ended(
                PAIR, after, after + 1, how -> how != Outcome.DELIVERED && how != Outcome.SILENT);
    return breach(
        lost > 0,
        "%s a second are lost without %s",
        lost,
        cure.stream().map(RootCause::headline).toList());
  }

  private static Step undo(Story story, RootCause cause, double at) {
    double made = second(cause.time());
    Step step = story.upTo(made + 1e-6).steps().getLast();
    List<Step> earlier = story.upTo(made - 1e-6).steps().reversed();
    return switch (step) {
      case Step.Remove(_, Tuple line) -> new Step.Put(at, line);
      case Step.Put(_, Tuple line) ->
          earlier.stream()
              .<Step>mapMulti(
                  (other, found) -> {
                    if (other instanceof Step.Put(_, Tuple old) && old.key().equals(line.key())) {
                      found.accept(new Step.Put(at, old));
                    } else if (other instanceof Step.Remove(_, Tuple old)
                        && old.key().equals(line.key())) {
                      found.accept(new Step.Remove(at, line));
                    }
                  })
              .findFirst()
              .orElse(new Step.Remove(at, line));
      case Step.Link link -> new Step.Link(at, link.leaf(), link.spine(), !link.down());
      case Step.Deploy _ -> new Step.Deploy(at, ((RootCause.Controller) cause).textBefore());
      case Step.Move _, Step.Vanish _ -> throw new AssertionError(cause + " is no change");
    };
  }
}
