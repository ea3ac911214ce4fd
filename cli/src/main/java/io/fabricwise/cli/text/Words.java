package io.fabricwise.cli.text;

import io.fabricwise.model.Source;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.answer.Window;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** How single things are written, wherever they appear. */
final class Words {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final int LISTED = 6;

  private Words() {}

  static String time(Instant time) {
    return TIME.format(time);
  }

  static String window(Window window) {
    return time(window.since())
        + " to "
        + time(window.until())
        + (window.recordingBegan() == null
            ? ""
            : ", which is before recording began at " + time(window.recordingBegan()));
  }

  static String span(Instant from, Instant to) {
    double seconds = Duration.between(from, to).toMillis() / 1e3;
    if (seconds < 120) {
      return rounded(seconds) + " s";
    }
    return seconds < 7200
        ? Math.round(seconds / 60) + " min"
        : seconds < 172_800
            ? Math.round(seconds / 3600) + " h"
            : Math.round(seconds / 86_400) + " days";
  }

  /** A partial loss never rounds to a total one. */
  static String share(double share) {
    return share >= 1 ? "all" : rounded(Math.min(share * 100, 99.9)) + "%";
  }

  private static String rounded(double number) {
    return new BigDecimal(number, new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  /** A list's length, which is never given as the whole if it is a part. */
  static String counted(boolean complete, String part, long length, String noun) {
    if (!complete && length == 0) {
      return "An unknown number of " + noun + "s";
    }
    return (complete ? part : "At least ") + length + " " + noun + (length == 1 ? "" : "s");
  }

  static String list(List<String> names) {
    return names.size() <= LISTED
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, LISTED - 1))
            + " and "
            + (names.size() - LISTED + 1)
            + " more";
  }

  static String outcome(Outcome outcome) {
    return switch (outcome) {
      case DELIVERED -> "delivered";
      case ACL_DENY -> "denied by an ACL";
      case DISCARD -> "discarded by a route";
      case NO_ROUTE -> "dropped for lack of a route";
      case DEAD_NEXT_HOP -> "sent to a dead next hop";
      case LOOP -> "caught in a loop";
      case WRONG_RACK -> "sent to the wrong rack";
      case TABLE_FULL -> "dropped for a route that a full table refused";
      case UNMODELLED -> "taken by an entry that cannot be modelled";
      case SILENT -> "lost with no drop reported";
    };
  }

  static String vertex(Vertex vertex) {
    String what =
        switch (vertex.op()) {
          case INSERT, DERIVE -> "+ ";
          case DELETE, UNDERIVE -> "- ";
          case TEMPLATE, GAP, RESTATED, EXPIRED -> "  ";
        };
    String origin =
        switch (vertex.source()) {
          case Source.Line line -> "  from " + line.file() + ":" + line.line();
          case Source.Deploy deploy ->
              "  from the deploy of " + deploy.app() + " " + deploy.version();
          case Source.Event event -> "  from " + event.event();
          case Source.Inventory _ -> "  from inventory";
          case Source.Clock _ -> "  from the clock";
          case null -> vertex.rule().isEmpty() ? "" : "  by " + vertex.rule();
        };
    return vertex.id() + "  " + what + vertex.tuple() + origin;
  }

  /** A base change, with who made it and when. */
  static String change(Vertex vertex) {
    String what =
        switch (vertex.source()) {
          case Source.Line line ->
              line.file()
                  + ":"
                  + line.line()
                  + (vertex.op().adds() ? " was written" : " was removed")
                  + (line.author().isEmpty() ? "" : " by " + line.author())
                  + (line.revision().isEmpty() ? "" : ", revision " + line.revision());
          case Source.Deploy deploy ->
              "version " + deploy.version() + " of " + deploy.app() + " was deployed";
          case Source.Event event ->
              event.event()
                  + " of "
                  + (event.app().isEmpty() ? String.join(" and ", event.devices()) : event.app());
          case null, default -> vertex(vertex);
        };
    return what + ", " + time(vertex.time());
  }

  /** The lines that lead any answer which is incomplete, or touches a lagging device. */
  static List<String> limits(List<Missing> missing, List<Lagging> lagging) {
    Map<Reason, List<String>> devices = new EnumMap<>(Reason.class);
    missing.forEach(
        each -> devices.computeIfAbsent(each.reason(), _ -> new ArrayList<>()).add(each.device()));
    List<String> lines = new ArrayList<>();
    devices.forEach(
        (reason, names) -> lines.add("INCOMPLETE: " + list(names) + ": " + reason(reason)));
    if (!lagging.isEmpty()) {
      lines.add(lagging(lagging));
    }
    return lines;
  }

  private static String lagging(List<Lagging> lagging) {
    List<Instant> marks =
        lagging.stream().map(Lagging::completeThrough).filter(Objects::nonNull).sorted().toList();
    return "Lagging: "
        + list(lagging.stream().map(Lagging::device).toList())
        + (marks.size() < lagging.size()
            ? ""
            : " (complete through " + time(marks.getFirst()) + ")");
  }

  private static String reason(Reason reason) {
    return switch (reason) {
      case IN_FLIGHT -> "a record or an update has not arrived yet; ask again";
      case LAGGING -> "behind the time in question; ask again, or use an earlier --until";
      case LOST -> "a record was lost in a restart";
      case GAP -> "recording has a gap";
      case EXPIRED -> "the records have expired";
      case UNREACHABLE -> "too few recorders answer; see `fabricwise status`";
      case UNRECORDED -> "something that the answer needs was never recorded";
      case UNMODELLED -> "something that could stop the packets is not modelled";
      case TOO_LARGE -> "there is more than one request may read";
    };
  }
}
