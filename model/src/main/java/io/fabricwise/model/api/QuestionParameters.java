package io.fabricwise.model.api;

import static io.fabricwise.model.Checks.require;

import com.google.common.base.CharMatcher;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.packet.IpProtocol;
import java.time.Instant;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A question as the named texts of a URL or a command line. */
public final class QuestionParameters {
  public static final Set<String> NAMES =
      Set.of(
          "src",
          "dst",
          "since",
          "until",
          "when",
          "port",
          "protocol",
          "src_host",
          "dst_host",
          "working_src",
          "working_dst",
          "working_at");

  public static final Set<String> OF_TRACE =
      Set.of("src", "dst", "at", "port", "protocol", "src_host", "dst_host");

  private static final Pattern NUMBERED_RACK = Pattern.compile("(?i)rack[-_\\h]*#?(\\d{1,9})");
  private static final Pattern ADDRESS_AND_PORT =
      Pattern.compile("(?<address>\\d+(?:\\.\\d+){3}|\\[[^]]+])(?::(?<port>\\d{1,9}))?");

  private QuestionParameters() {}

  public static Map<String, String> of(Question question) {
    Map<String, String> texts = new TreeMap<>();
    BiConsumer<String, @Nullable Object> put =
        (name, value) -> {
          if (value != null) {
            texts.put(name, value.toString());
          }
        };
    put.accept("src", question.src());
    put.accept("dst", question.dst());
    put.accept("since", question.since());
    put.accept("until", question.until());
    put.accept("port", question.port());
    put.accept("protocol", question.protocol());
    put.accept("src_host", question.srcHost());
    put.accept("dst_host", question.dstHost());
    if (question.working() != null) {
      put.accept("working_src", question.working().src());
      put.accept("working_dst", question.working().dst());
      put.accept("working_at", question.working().at());
    }
    return texts;
  }

  /** Ages count back from {@code now}. */
  public static Question read(Map<String, String> texts, long now) {
    String src = rack(required(texts, "src"));
    String dst = rack(required(texts, "dst"));
    Question.Reference working =
        texts.keySet().stream().noneMatch(name -> name.startsWith("working_"))
            ? null
            : new Question.Reference(
                rack(texts.getOrDefault("working_src", src)),
                rack(texts.getOrDefault("working_dst", dst)),
                time(texts, "working_at", now));
    return new Question(
        src,
        dst,
        time(texts, "since", now),
        time(texts, "until", now),
        port(texts),
        protocol(texts.get("protocol")),
        prefix(texts, "src_host"),
        prefix(texts, "dst_host"),
        working,
        null);
  }

  /**
   * {@code rack 17} and its like as the bare number, and an address without its port and brackets.
   * Any other name is left as it is.
   */
  public static String rack(String typed) {
    Matcher numbered = NUMBERED_RACK.matcher(typed.strip());
    Matcher socket = ADDRESS_AND_PORT.matcher(typed.strip());
    if (socket.matches()) {
      return CharMatcher.anyOf("[]").trimFrom(socket.group("address"));
    }
    return numbered.matches() ? numbered.group(1) : typed.strip();
  }

  /** The destination's. No table that is modelled reads the sender's, so that narrows nothing. */
  private static @Nullable Integer port(Map<String, String> texts) {
    Integer given = number(texts, "port");
    Matcher socket = ADDRESS_AND_PORT.matcher(required(texts, "dst").strip());
    if (!socket.matches() || socket.group("port") == null) {
      return given;
    }
    int typed = Integer.parseInt(socket.group("port"));
    require(given == null || given == typed, "two ports are given, %s and %s", typed, given);
    return typed;
  }

  public static String required(Map<String, String> texts, String name) {
    String text = texts.get(name);
    if (text == null) {
      throw new BadInputException("'" + name + "' is missing");
    }
    return text;
  }

  /** A window's two ends are read together, since one may give the other its day or its zone. */
  public static @Nullable Instant time(Map<String, String> texts, String name, long now) {
    if (name.equals("since") || name.equals("until")) {
      TypedTimes.Span span =
          TypedTimes.span(texts.get("since"), texts.get("until"), texts.get("when"), now);
      return name.equals("since") ? span.since() : span.until();
    }
    String text = texts.get(name);
    return text == null ? null : TypedTimes.moment(text, now);
  }

  public static @Nullable Integer number(Map<String, String> texts, String name) {
    String text = texts.get(name);
    require(
        text == null || text.matches("\\d{1,9}"),
        "'%s' must be a whole number, not '%s'",
        name,
        text);
    return text == null ? null : Integer.valueOf(text);
  }

  private static @Nullable Integer protocol(@Nullable String text) {
    if (text == null) {
      return null;
    }
    OptionalInt number = IpProtocol.parse(text);
    require(
        number.isPresent(), "a protocol is tcp, udp, icmp or a number up to 255, not '%s'", text);
    return number.getAsInt();
  }

  private static @Nullable Prefix prefix(Map<String, String> texts, String name) {
    String text = texts.get(name);
    return text == null ? null : Prefix.parse(text);
  }
}
