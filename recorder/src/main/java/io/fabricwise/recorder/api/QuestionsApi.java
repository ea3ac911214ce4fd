package io.fabricwise.recorder.api;

import static io.fabricwise.model.Checks.require;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.Evidence;
import io.fabricwise.diagnosis.TrafficSearch;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.api.QuestionParameters;
import io.fabricwise.recorder.api.drill.Drill;
import io.fabricwise.recorder.query.ClusterHistory;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** The questions about one rack pair or one record. */
final class QuestionsApi implements AutoCloseable {
  private final LongAdder asked = new LongAdder();
  private final ClusterHistory history;
  private final Diagnoser diagnoser;
  private final Consumer<Answer> onAnswer;
  private final Drill drill;

  QuestionsApi(ClusterHistory history, Diagnoser diagnoser, Consumer<Answer> onAnswer, int nodes) {
    this.onAnswer = onAnswer;
    this.history = history;
    this.diagnoser = diagnoser;
    drill = new Drill(history, diagnoser, asked::sum, nodes);
  }

  void addTo(Routes routes) {
    Routes heavy = routes.heavy();
    heavy.get("why", QuestionParameters.NAMES, this::why);
    heavy.get("evidence", QuestionParameters.NAMES, this::evidence);
    heavy.get("explain", Set.of("id", "device", "relation", "key", "at"), this::explain);
    heavy.get(
        "packets",
        Sets.union(QuestionParameters.NAMES, Set.of("limit")),
        given -> diagnoser.packets(history, given.question(), given.limit()));
    routes.get(
        "traffic",
        Set.of("src", "dst", "since", "until"),
        given -> TrafficSearch.chart(history, given.question()));
  }

  private Answer why(Parameters given) {
    asked.increment();
    Answer answer = diagnoser.why(history, given.question());
    onAnswer.accept(answer);
    return answer;
  }

  private byte[] evidence(Parameters given) {
    return Evidence.gather(history, given.question());
  }

  private Explanation explain(Parameters given) {
    if (given.names().contains("id")) {
      require(given.names().size() == 1, "give an id, or a device, relation and key, but not both");
      return diagnoser.explain(history, given.required("id"));
    }
    return diagnoser.explain(
        history,
        given.required("device"),
        Tuple.Key.of(given.required("relation"), given.key()),
        given.time("at"));
  }

  @Override
  public void close() {
    drill.close();
  }
}
