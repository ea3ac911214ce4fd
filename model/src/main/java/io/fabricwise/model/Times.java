package io.fabricwise.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times are microseconds since the epoch, in a {@code long}; as text they are RFC 3339. */
public final class Times {
  public static final long MILLISECOND = 1_000;
  public static final long SECOND = 1_000_000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  /**
   * What {@link #format} writes, which is done and undone by hand: an overloaded node meets
   * thousands of gap records a second, each with two times, on its replication thread.
   */
  private static final String OWN_FORM = "0000-00-00T00:00:00.000000Z";

  private static final long YEAR_10000 = LocalDate.of(10_000, 1, 1).toEpochDay() * DAY;

  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /** Also takes an offset without its colon, as {@code date +%z} writes it. */
  private static final DateTimeFormatter READ =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final Pattern AGE_PART = Pattern.compile("(\\d+(?:\\.\\d+)?)(ms|s|m|h|d)");

  private Times() {}

  public static long of(Instant instant) {
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond(), SECOND), instant.getNano() / 1_000);
  }

  public static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  /** Always six decimals in UTC, so that the texts sort as the times do. */
  public static String format(long micros) {
    if (micros < 0 || micros >= YEAR_10000) {
      return FORMAT.format(instant(micros));
    }
    LocalDate date = LocalDate.ofEpochDay(micros / DAY);
    byte[] text = OWN_FORM.getBytes(US_ASCII);
    putDigits(text, 4, date.getYear());
    putDigits(text, 7, date.getMonthValue());
    putDigits(text, 10, date.getDayOfMonth());
    putDigits(text, 13, micros % DAY / HOUR);
    putDigits(text, 16, micros % HOUR / MINUTE);
    putDigits(text, 19, micros % MINUTE / SECOND);
    putDigits(text, 26, micros % SECOND);
    return new String(text, US_ASCII);
  }

  private static void putDigits(byte[] text, int end, long number) {
    for (int at = end - 1; number > 0; at--, number /= 10) {
      text[at] = (byte) ('0' + number % 10);
    }
  }

  private static boolean hasOwnForm(String text) {
    boolean alike = text.length() == OWN_FORM.length();
    for (int at = 0; alike && at < text.length(); at++) {
      char own = OWN_FORM.charAt(at);
      char given = text.charAt(at);
      alike = own == '0' ? given >= '0' && given <= '9' : given == own;
    }
    return alike;
  }

  private static long parseOwnForm(String text) {
    LocalDateTime whole =
        LocalDateTime.of(
            Integer.parseInt(text, 0, 4, 10),
            Integer.parseInt(text, 5, 7, 10),
            Integer.parseInt(text, 8, 10, 10),
            Integer.parseInt(text, 11, 13, 10),
            Integer.parseInt(text, 14, 16, 10),
            Integer.parseInt(text, 17, 19, 10));
    return whole.toEpochSecond(ZoneOffset.UTC) * SECOND + Integer.parseInt(text, 20, 26, 10);
  }

  /** A time, or an age such as {@code 10m} or {@code 1h30m} that counts back from {@code now}. */
  public static long parseOrAge(String text, long now) {
    if (text.equals("now")) {
      return now;
    } else if (!text.matches("(" + AGE_PART.pattern() + "){1,5}")) {
      Checks.require(
          text.contains(":"),
          "'%s' is neither an age, such as 10m, nor a time, such as 2027-01-04T10:00:00Z",
          text);
      return parse(text);
    }
    double age = 0;
    for (Matcher part = AGE_PART.matcher(text); part.find(); ) {
      long unit =
          switch (part.group(2)) {
            case "ms" -> MILLISECOND;
            case "s" -> SECOND;
            case "m" -> MINUTE;
            case "h" -> HOUR;
            default -> DAY;
          };
      age += Double.parseDouble(part.group(1)) * unit;
    }
    return Math.max(0, now - Math.round(age));
  }

  public static long parse(String text) {
    try {
      if (hasOwnForm(text)) {
        return parseOwnForm(text);
      }
      // RFC 3339 allows a space in place of the T.
      return of(OffsetDateTime.parse(text.strip().replace(' ', 'T'), READ).toInstant());
    } catch (DateTimeException | ArithmeticException e) {
      throw new BadInputException(
          "'" + text + "' is not an RFC 3339 time, such as 2027-01-04T10:00:00Z", e);
    }
  }
}
