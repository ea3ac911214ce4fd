package io.fabricwise.diagnosis.lists;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.PairCounts;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.read.Spellings;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.TrafficChart;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A pair's counts over a window, wherever its packets were counted. */
public final class TrafficSearch {
  private static final int MAX_SPANS = 600;

  private TrafficSearch() {}

  /** The first and last spans may reach beyond the window, since intervals are never split. */
  public static TrafficChart chart(History history, Question question) {
    return Scope.resolve(
        new Marks(new Spellings(history)),
        question,
        scope -> scope.settle(span -> chart(scope, span), Function.identity()).value(),
        unplaced ->
            new TrafficChart(List.of(unplaced.missing()), unplaced.window(), List.of(), List.of()));
  }

  private static Known<TrafficChart> chart(Scope scope, Scope.Span span) {
    long until = span.until();
    // Even the shortest window lies in one interval.
    long since = Math.min(span.since(), until - 1);
    Known<PairCounts> all = scope.counts().everywhere(since, until);
    PairCounts counts = all.value();
    List<MissingEvidence> lacks = new ArrayList<>(scope.paths().lacks(since, until));
    lacks.addAll(all.lacks());
    if (!counts.areKept()) {
      lacks.add(scope.uncounted());
    }
    List<Read<?>> reads = new ArrayList<>();
    for (String device : scope.paths().switches(since, until)) {
      reads.add(Marks.of(device, until));
      reads.add(new Read.Traffic(device, scope.pair(), until, until));
    }
    List<Result<Object>> results = scope.history().read(reads);
    List<TrafficChart.Gap> gaps = new ArrayList<>(counts.unknown(since, until));
    for (int i = 0; i < reads.size(); i++) {
      for (Coverage.Hole hole : results.get(i).coverage().holes()) {
        long from = Math.max(hole.from(), since);
        long to = Math.min(hole.to(), until);
        if (from < to) {
          gaps.add(
              new TrafficChart.Gap(reads.get(i).device(), Times.instant(from), Times.instant(to)));
        }
      }
    }
    return new Known<>(
        new TrafficChart(
            MissingEvidence.missing(lacks),
            span.window(),
            counts.spans(since, until, (until - since) / MAX_SPANS),
            gaps.stream().distinct().toList()),
        lacks);
  }
}
