package io.fabricwise.diagnosis.laws;

import static io.fabricwise.diagnosis.laws.Recording.instant;
import static io.fabricwise.diagnosis.laws.Recording.second;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.MemoryHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seed's story, with questions about it and their answers once all the data has arrived. */
final class Trial {
  static final int SECONDS = 100;
  private static final int QUESTIONS = 4;

  record Asked(Question question, Answer answer) {
    double since() {
      return second(answer.window().since());
    }

    double until() {
      return second(answer.window().until());
    }
  }

  final long seed;
  final Story story;
  final Recording recording;
  final MemoryHistory history;
  final List<Asked> asked = new ArrayList<>();

  Trial(long seed) {
    this.seed = seed;
    SplittableRandom random = new SplittableRandom(seed);
    story = Story.random(random);
    recording = new Recording(story, SECONDS);
    history = recording.at(SECONDS);
    for (int i = 0; i < QUESTIONS; i++) {
      // Most windows end soon after a step, or just before one.
      double step = story.steps().get(random.nextInt(story.steps().size())).at();
      double until = i == 0 ? story.steps().getLast().at() + 8 : step + random.nextDouble(-2, 7);
      double since =
          switch (random.nextInt(6)) {
            case 0 -> until - random.nextDouble(1.5);
            case 1, 2 -> random.nextDouble(1, until);
            default -> 1;
          };
      Question question = Question.of("1", "2").during(instant(since), instant(until));
      asked.add(new Asked(question, new Diagnoser().why(history, question)));
    }
  }

  Stream<Asked> complete() {
    return asked.stream().filter(each -> each.answer().complete());
  }

  /** The first field in which two answers differ, other than in who is lagging. */
  static Optional<String> difference(Answer one, Answer other) {
    return difference("", fields(one), fields(other));
  }

  /**
   * The same for an answer that did not wait for all the data. It may say that it does not know the
   * traffic or a rewrite's line, or that it only predicts a loss and its share.
   *
   * @param countsAreLate whether some of the window's had yet to come. A loss that the tables show
   *     to go on waits for none, so its shares, and any silent loss beside it, go by the others
   */
  static Optional<String> differenceFromEarly(Answer early, Answer whole, boolean countsAreLate) {
    JsonNode one = fields(early);
    JsonNode other = fields(whole);
    if (countsAreLate
        && early.loss() != null
        && early.loss().ended() == null
        && early.verdict().namesCauses()) {
      Stream.of(one, other).forEach(Trial::leaveOutWhatIsCounted);
    }
    leaveOutTheUnknown(one, other);
    return difference("", one, other);
  }

  private static void leaveOutWhatIsCounted(JsonNode field) {
    if (field instanceof ObjectNode object) {
      object.remove(List.of("share", "share_bounds", "total_share", "restores", "unexplained"));
    } else if (field instanceof ArrayNode list) {
      list.removeIf(loss -> loss.path("symptom").asText().equals("silent"));
    }
    field.forEach(Trial::leaveOutWhatIsCounted);
  }

  private static void leaveOutTheUnknown(JsonNode early, JsonNode whole) {
    if (early instanceof ObjectNode one && whole instanceof ObjectNode other) {
      List<String> unknown = new ArrayList<>();
      Stream.of("traffic", "line").filter(name -> one.path(name).isNull()).forEach(unknown::add);
      if (one.path("loss").path("evidence").asText().equals("predicted")) {
        unknown.add("restores");
      } else if (one.path("evidence").asText().equals("predicted")) {
        unknown.addAll(List.of("evidence", "share", "share_bounds", "total_share"));
      }
      one.remove(unknown);
      other.remove(unknown);
      one.forEachEntry((name, field) -> leaveOutTheUnknown(field, other.path(name)));
    } else if (early.isArray()) {
      IntStream.range(0, early.size())
          .forEach(i -> leaveOutTheUnknown(early.get(i), whole.path(i)));
    }
  }

  private static JsonNode fields(Answer answer) {
    return Json.MAPPER.<ObjectNode>valueToTree(answer).without("lagging");
  }

  private static Optional<String> difference(String path, JsonNode one, JsonNode other) {
    // A short window's share is counted over a few more seconds, by its end as it was asked.
    boolean near =
        one.isFloatingPointNumber() && Math.abs(one.asDouble() - other.asDouble(-1)) < 0.005;
    Stream<Optional<String>> inner;
    if (one.equals(other) || near) {
      return Optional.empty();
    } else if (one.isArray() && one.size() == other.size()) {
      inner =
          IntStream.range(0, one.size())
              .mapToObj(i -> difference(path + "/" + i, one.get(i), other.path(i)));
    } else if (one.isObject() && other.isObject()) {
      inner =
          Stream.concat(one.propertyStream(), other.propertyStream())
              .map(Map.Entry::getKey)
              .map(name -> difference(path + "/" + name, one.path(name), other.path(name)));
    } else {
      return Optional.of("%s is %.400s, but %.400s".formatted(path, one, other));
    }
    return inner.flatMap(Optional::stream).findFirst();
  }
}
