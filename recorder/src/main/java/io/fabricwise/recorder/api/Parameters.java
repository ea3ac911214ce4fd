package io.fabricwise.recorder.api;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.QueryParams;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.Times;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.api.QuestionParameters;
import io.fabricwise.model.api.TypedTimes;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request's query parameters. All its ages count back from the moment it was asked. */
public final class Parameters {
  private static final int MAX_LISTED = 100_000;

  private final Map<String, String> given = new TreeMap<>();
  private final long asked;

  private final long arrived;

  Parameters(AggregatedHttpRequest request, Set<String> known, long arrived) {
    this(request, known, arrived, 0);
  }

  /** However long it was held, it counts as asked no earlier than {@code notBefore}. */
  Parameters(AggregatedHttpRequest request, Set<String> known, long arrived, long notBefore) {
    String held = request.headers().get(ClusterApi.HELD_HEADER, "0");
    require(
        held.matches("\\d{1,9}"),
        "the header %s is a whole number of milliseconds",
        ClusterApi.HELD_HEADER);
    this.arrived = arrived;
    asked = Math.max(notBefore, arrived - TimeUnit.MILLISECONDS.toMicros(Long.parseLong(held)));
    for (Map.Entry<String, String> parameter :
        QueryParams.fromQueryString(request.uri().getRawQuery())) {
      String name = parameter.getKey();
      if (!known.contains(name)) {
        throw new BadInputException(
            "unknown parameter '%s'; this route takes %s".formatted(name, new TreeSet<>(known)));
      }
      require(given.put(name, parameter.getValue()) == null, "'%s' is given twice", name);
    }
  }

  Set<String> names() {
    return given.keySet();
  }

  public String required(String name) {
    return QuestionParameters.required(given, name);
  }

  String text(String name, String otherwise) {
    return given.getOrDefault(name, otherwise);
  }

  int number(String name, int otherwise) {
    return Objects.requireNonNullElse(QuestionParameters.number(given, name), otherwise);
  }

  public long positive(String name) {
    require(required(name).matches("[1-9]\\d{0,17}"), "'%s' is a number from 1", name);
    return Long.parseLong(required(name));
  }

  @Nullable Instant time(String name) {
    return QuestionParameters.time(given, name, asked);
  }

  /** Null for now. */
  @Nullable Instant end() {
    return time(given.containsKey("at") ? "at" : "until");
  }

  /** Whether the request states its end, as a time that has passed and not as an age. */
  boolean isAboutThePast() {
    String text = given.getOrDefault("at", given.get("until"));
    if (text == null) {
      return false;
    }
    Instant end = TypedTimes.moment(text, asked);
    return Times.of(end) <= asked && end.equals(TypedTimes.moment(text, asked + Times.SECOND));
  }

  Question question() {
    return QuestionParameters.read(given, asked).askedAt(Times.instant(asked));
  }

  public String device() {
    return StreamId.checkDeviceName(required("device"));
  }

  SortedMap<String, Value> key() {
    JsonNode key = Json.parse(text("key", "{}"));
    require(key.isObject(), "'key' must be a JSON object");
    SortedMap<String, Value> fields = new TreeMap<>();
    key.forEachEntry((name, value) -> fields.put(name, RecordJson.value(value)));
    return fields;
  }

  int limit() {
    int limit = number("limit", 100);
    require(limit >= 1 && limit <= MAX_LISTED, "'limit' is 1 to %s", MAX_LISTED);
    return limit;
  }

  /** The cluster time at which the caller asked. */
  long asked() {
    return asked;
  }

  /** The cluster time at which the request arrived. */
  long arrived() {
    return arrived;
  }
}
