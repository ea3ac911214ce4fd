package io.fabricwise.model.api;

import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Times;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ValueRange;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Times as someone just paged would type them. The command and the page both pass on what was
 * typed, so this is their one reading of it, by the cluster's clock. A time with no zone is UTC.
 */
public final class TypedTimes {
  private static final Duration AROUND = Duration.ofMinutes(15);

  /** A time of day this far ahead is a slip or a fast watch, and does not mean yesterday. */
  private static final Duration NEARLY_NOW = Duration.ofHours(1);

  /** A window that has not ended may cross midnight if it is this short. Else it is backwards. */
  private static final Duration LONGEST_NIGHT = Duration.ofHours(12);

  private static final int QUARTER_HOUR_SECONDS = 900;
  private static final ValueRange REAL_OFFSET_SECONDS = ValueRange.of(-12 * 3_600, 14 * 3_600);

  private static final String OF_DAY = "\\d\\d?:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?";
  private static final Pattern CLOCK =
      Pattern.compile(
          "(?i)(?:(?<day>\\d{4}-\\d\\d-\\d\\d|today|yesterday)(?:T| at | ))?(?<hour>\\d\\d?)"
              + "(?<rest>:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?|(?= ?[ap]m))(?: ?(?<half>[ap])m\\b)?"
              + " ?(?<zone>\\S+)?");

  /** Unless a date comes first, {@code -10:24} is the window's end, and no offset. */
  private static final Pattern RANGE =
      Pattern.compile(
          "(?i)(?:from )?(.+?)(?: to | until | - | ?– ?|\\.\\.)(.+)|(?:from )?((?:(?:today|yesterday)(?: at)? )?"
              + "(?:"
              + OF_DAY
              + "|\\d\\d?)(?: ?[ap]m)?)-((?:"
              + OF_DAY
              + "|\\d\\d? ?[ap]m).*)");

  private static final Pattern BARE_HOUR =
      Pattern.compile("(?i)((today|yesterday)( at)? )?\\d\\d?");

  /** As in {@code 9:00 -10:00}, which is an hour of the morning or a moment in Hawaii. */
  private static final Pattern END_OR_OFFSET =
      Pattern.compile("(?i)(?!\\d{4}-).*(?:\\d|(?<half>m)) -(?<end>\\d\\d?(?::\\d\\d){0,2})");

  /** Programs write these, and always on the 24-hour clock. */
  private static final Pattern TIMESTAMP =
      Pattern.compile("(?i)\\d{4}-\\d\\d-\\d\\d(T| \\d\\d:\\d\\d:\\d\\d).*");

  /** Only after RFC 3339's T or seconds is a hyphen and two numbers surely an offset. */
  private static final Pattern DOUBTFUL_OFFSET =
      Pattern.compile(
          "(?i)(?!\\S+\\dT|[-\\d]+ \\d+:\\d+:[\\d.]+-\\d\\d(?::\\d\\d)?$).*[\\dm]-\\d\\d?(?::[\\d:.]+)?");

  private static final Pattern UNIT =
      Pattern.compile(
          "(?<=\\d) ?(?:(ms)|(s)(?:ec(?:ond)?s?)?|(m)(?:in(?:ute)?s?)?|(h)(?:(?:ou)?rs?)?|(d)(?:ays?)?)(?![a-z]) ?");

  /** An end that was not given is null. */
  public record Span(@Nullable Instant since, @Nullable Instant until) {}

  /** A reading of a wall clock. {@code day} is a date, a word for one, or null. */
  private record Clock(@Nullable String day, LocalTime time, @Nullable ZoneId zone) {
    Clock inZoneOf(@Nullable Clock other) {
      return zone == null && other != null ? new Clock(day, time, other.zone) : this;
    }

    private ZoneId where() {
      return requireNonNullElse(zone, ZoneOffset.UTC);
    }

    /** Its own day if it has one, and else the day of {@code instant}. */
    LocalDate dayBeside(Instant instant) {
      LocalDate date = LocalDate.ofInstant(instant, where());
      if (day == null || day.equalsIgnoreCase("today")) {
        return date;
      }
      return day.equalsIgnoreCase("yesterday") ? date.minusDays(1) : LocalDate.parse(day);
    }

    /** Good enough to choose a day by, even where the clocks change. */
    private Instant roughlyOn(LocalDate date) {
      return ZonedDateTime.of(date, time, where()).toInstant();
    }

    private Instant on(LocalDate date) {
      LocalDateTime local = date.atTime(time);
      List<ZoneOffset> offsets = where().getRules().getValidOffsets(local);
      require(
          !offsets.isEmpty(), "%s skipped %s on %s, as the clocks went forward", zone, time, date);
      require(
          offsets.size() == 1,
          "%s had %s twice on %s, as the clocks went back: write %s for the first, or %s for the second, in place of the zone",
          zone,
          time,
          date,
          offsets.get(0),
          offsets.get(offsets.size() - 1));
      return local.toInstant(offsets.get(0));
    }

    Instant lastBy(Instant limit) {
      LocalDate same = dayBeside(limit);
      return on(roughlyOn(same).isAfter(limit) ? same.minusDays(1) : same);
    }

    Instant seenFrom(Instant now) {
      return day == null ? lastBy(now.plus(NEARLY_NOW)) : on(dayBeside(now));
    }

    Instant firstAfter(Instant start, Instant now) {
      LocalDate same = dayBeside(start);
      Instant next = roughlyOn(same.plusDays(1));
      boolean overnight =
          roughlyOn(same).isBefore(start)
              && (next.isBefore(now.plus(NEARLY_NOW)) || next.isBefore(start.plus(LONGEST_NIGHT)));
      return on(overnight ? same.plusDays(1) : same);
    }
  }

  private TypedTimes() {}

  /** An age, or a time with or without its day. Without, it is the latest such time. */
  public static Instant moment(String typed, long now) {
    String text = tidy(typed);
    require(!RANGE.matcher(text).matches(), "'%s' is a window, where one time is wanted", typed);
    Clock clock = clock(text);
    return clock != null ? clock.seenFrom(Times.instant(now)) : ageOrExact(text, now);
  }

  /**
   * A window, from its two ends or from {@code when}: {@code A to B}, an age for all since then, or
   * a time for the half hour around it. {@code since} alone may also be {@code A to B}.
   */
  public static Span span(
      @Nullable String since, @Nullable String until, @Nullable String when, long now) {
    require(
        when == null || (since == null && until == null), "give 'when', or 'since' and 'until'");
    Matcher range = RANGE.matcher(tidy(requireNonNullElse(when, requireNonNullElse(since, ""))));
    if (until == null && range.matches()) {
      int first = range.group(1) != null ? 1 : 3;
      return between(range.group(first), range.group(first + 1), now);
    } else if (until == null) {
      requireOneReading(tidy(requireNonNullElse(when, requireNonNullElse(since, ""))));
    }
    if (when != null) {
      Instant then = moment(when, now);
      return when.contains(":") || clock(tidy(when)) != null
          ? new Span(then.minus(AROUND), then.plus(AROUND))
          : new Span(then, null);
    } else if (since != null && until != null) {
      return between(since, until, now);
    }
    return new Span(
        since == null ? null : moment(since, now), until == null ? null : moment(until, now));
  }

  private static void requireOneReading(String text) {
    Matcher offset = END_OR_OFFSET.matcher(text);
    Clock clock = offset.matches() ? clock(text) : null;
    if (clock == null) {
      return;
    }
    String end = offset.group("end");
    LocalTime ends = requireNonNull(clock(end.contains(":") ? end : end + ":00")).time();
    boolean endsOn12HourClock = offset.group("half") != null && !end.startsWith("0");
    require(
        !endsOn12HourClock && ahead(clock.time(), ends).compareTo(LONGEST_NIGHT) >= 0,
        "in '%s', the hyphen may begin a window's end or a zone: write 'A to B', or UTC before the offset",
        text);
  }

  /** How long after one time of day the other next comes. */
  private static Duration ahead(LocalTime from, LocalTime to) {
    Duration between = Duration.between(from, to);
    return to.isAfter(from) ? between : between.plusDays(1);
  }

  /**
   * Beside an end with am or pm, one without is on the 12-hour clock too, in the half of the day
   * that makes the window shorter: {@code 1:30 to 2pm}, but {@code 11:30 to 1pm}.
   */
  private static String inHalfOfDay(String text, String other, boolean isStart) {
    Matcher marked = CLOCK.matcher(other);
    String whole = BARE_HOUR.matcher(text).matches() ? text + ":00" : text;
    Matcher open = CLOCK.matcher(whole);
    if (!marked.matches() || marked.group("half") == null || !open.matches()) {
      return text;
    }
    int hour = Integer.parseInt(open.group("hour"));
    if (open.group("half") != null || hour == 0 || hour > 12 || TIMESTAMP.matcher(text).matches()) {
      return whole;
    }
    LocalTime known = requireNonNull(clock(other)).time();
    LocalTime morning = requireNonNull(clock(whole)).time().withHour(hour % 12);
    Duration window = isStart ? ahead(morning, known) : ahead(known, morning);
    boolean am = window.compareTo(Duration.ofHours(12)) <= 0;
    boolean looksLike24Hours =
        open.group("hour").startsWith("0") && !marked.group("hour").startsWith("0");
    require(
        (am || !looksLike24Hours) && agree(open, marked, "day") && agree(open, marked, "zone"),
        "beside '%s', '%s' may be am or pm: say which",
        other,
        text);
    return tidy(new StringBuilder(whole).insert(open.end("rest"), am ? "am " : "pm ").toString());
  }

  private static boolean agree(Matcher one, Matcher other, String part) {
    return one.group(part) == null
        || other.group(part) == null
        || one.group(part).equalsIgnoreCase(other.group(part));
  }

  /** An end with no day, zone or half of the day takes it from the other. */
  private static Span between(String first, String last, long now) {
    String since = inHalfOfDay(tidy(first), tidy(last), true);
    String until = inHalfOfDay(tidy(last), tidy(first), false);
    Clock start = clock(since);
    Clock end = clock(until);
    Instant present = Times.instant(now);
    Instant from;
    Instant to;
    if (start == null) {
      from = moment(since, now);
      to = moment(until, now);
    } else if (end != null && end.day() == null) {
      from = start.inZoneOf(end).seenFrom(present);
      to = end.inZoneOf(start).firstAfter(from, present);
    } else {
      to = end == null ? moment(until, now) : end.inZoneOf(start).seenFrom(present);
      start = start.inZoneOf(end);
      from = start.day() != null ? start.seenFrom(present) : start.lastBy(to);
    }
    require(!from.isAfter(to), "the window ends (%s) before it begins (%s)", to, from);
    // A window that ends now is pulled back to what has been recorded.
    return new Span(from, until.equalsIgnoreCase("now") ? null : to);
  }

  private static @Nullable Clock clock(String text) {
    Matcher parts = CLOCK.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    require(
        !DOUBTFUL_OFFSET.matcher(text).matches(),
        "in '%s', the hyphen may begin a window's end or a zone: write 'A to B', or a space before the offset",
        text);
    int hour = Integer.parseInt(parts.group("hour"));
    String half = parts.group("half");
    require(hour <= 12 || !"a".equalsIgnoreCase(half), "'%s' is not a time that exists", text);
    if (half != null && hour <= 12) {
      hour = hour % 12 + (half.equalsIgnoreCase("p") ? 12 : 0);
    }
    String rest = parts.group("rest").isEmpty() ? ":00" : parts.group("rest");
    try {
      LocalTime time = LocalTime.parse((hour < 10 ? "0" : "") + hour + rest);
      Clock clock = new Clock(parts.group("day"), time, zone(parts.group("zone")));
      clock.dayBeside(Instant.EPOCH);
      return clock;
    } catch (DateTimeException e) {
      throw new BadInputException("'" + text + "' is not a time that exists", e);
    }
  }

  /** Abbreviations are refused: IST and CST each name several zones. */
  private static @Nullable ZoneId zone(@Nullable String name) {
    if (name == null) {
      return null;
    }
    require(
        name.matches("(?i)z|utc|gmt|(utc|gmt)?[-+][\\d:]+|\\w+/\\S+"),
        "'%s' is not a zone: write UTC, an offset such as +02:00, or a place such as Europe/Berlin",
        name);
    ZoneId zone = ZoneId.of(name.contains("/") ? name : name.toUpperCase(Locale.ROOT));
    require(
        !(zone.normalized() instanceof ZoneOffset offset)
            || (offset.getTotalSeconds() % QUARTER_HOUR_SECONDS == 0
                && REAL_OFFSET_SECONDS.isValidValue(offset.getTotalSeconds())),
        "'%s' is not a zone: if it is the window's end, write 'A to B'",
        name);
    return zone;
  }

  private static Instant ageOrExact(String text, long now) {
    String words = text.toLowerCase(Locale.ROOT).replaceAll("^(the )?(last|past) | ago$", "");
    String age = UNIT.matcher(words).replaceAll("$1$2$3$4$5");
    try {
      return Times.instant(Times.parseOrAge(age, now));
    } catch (BadInputException e) {
      throw new BadInputException(
          "'%s' is neither an age, such as 10m, nor a time, such as 10:15 or 2027-01-04T10:00:00Z"
              .formatted(text),
          e);
    }
  }

  private static String tidy(String typed) {
    return typed.replaceAll("\\h+", " ").strip();
  }
}
