package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.FilterHistory.END;
import static io.fabricwise.diagnosis.TinyFabric.instant;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Asks {@code why}, {@code losses} and each edit's {@code impact} about a {@link FilterHistory}.
 */
final class FilterSurvey {
  /** One answer, and what is false in it. */
  record Ruling(long seed, String question, boolean complete, List<String> faults) {}

  private FilterSurvey() {}

  /** A line for each answer that is incomplete or wrong, and then the rates for each question. */
  static String report(long first, long count) {
    List<Ruling> all =
        LongStream.range(first, first + count)
            .parallel()
            .mapToObj(FilterSurvey::ask)
            .flatMap(List::stream)
            .toList();
    List<String> lines = new ArrayList<>();
    for (Ruling ruling : all) {
      String asked = ruling.question() + " " + ruling.seed();
      ruling.faults().forEach(fault -> lines.add("wrong " + asked + ": " + fault));
      if (ruling.faults().isEmpty() && !ruling.complete()) {
        lines.add("incomplete " + asked);
      }
    }
    for (String question : List.of("why", "losses", "impact")) {
      List<Ruling> own = all.stream().filter(each -> each.question().equals(question)).toList();
      lines.add(
          "%s: %d answers, %d wrong, %d incomplete"
              .formatted(
                  question,
                  own.size(),
                  own.stream().filter(each -> !each.faults().isEmpty()).count(),
                  own.stream().filter(Predicate.not(Ruling::complete)).count()));
    }
    return String.join("\n", lines);
  }

  static int windowStart(long seed) {
    return seed % 3 == 0 ? 5 : (int) (5 + 10 * (seed / 3 % 9));
  }

  static List<Ruling> ask(long seed) {
    FilterHistory edits = new FilterHistory(seed);
    History history = edits.fabric.through(END + 10);
    List<String> devices = edits.fabric.history.devices();
    int since = windowStart(seed);
    FilterJudge judge = new FilterJudge(edits, since);
    String story = "seed %s, from %s: %s".formatted(seed, since, edits);

    Answer answer =
        new Diagnoser().why(history, Question.of("0", "2").during(instant(since), instant(END)));
    LossList losses =
        new Diagnoser().lossSearch(history, devices).losses(instant(since), instant(END), 100);
    List<Ruling> rulings = new ArrayList<>();
    rulings.add(ruling(seed, "why", answer.complete(), judge.faultsOf(answer), story));
    rulings.add(ruling(seed, "losses", losses.complete(), judge.faultsOfLosses(losses), story));
    for (FilterHistory.Edit edit : edits.edits) {
      if (edit.second() > 10) {
        LossList impact =
            new Diagnoser()
                .lossSearch(history, devices)
                .impact(edit.id().toString(), instant(since), instant(END), 100);
        rulings.add(
            ruling(seed, "impact", impact.complete(), judge.faultsOfImpact(edit, impact), story));
      }
    }
    return rulings;
  }

  private static Ruling ruling(
      long seed, String question, boolean complete, List<String> faults, String story) {
    return new Ruling(
        seed, question, complete, faults.isEmpty() ? faults : List.of(faults + " in " + story));
  }
}
