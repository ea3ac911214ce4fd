package io.fabricwise.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.api.TypedTimes;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TypedTimesTest {
  private static final long NOW = Times.parse("2027-01-04T10:20:00Z");

  /** Takes the day of the month and the time. */
  private static Instant january(String time) {
    return time == null ? null : Instant.parse("2027-01-" + time.replace(' ', 'T') + ":00Z");
  }

  @ParameterizedTest
  @CsvSource({
    "10:15, 04 10:15",
    "10:15 UTC, 04 10:15",
    "10:15:00z, 04 10:15",
    "9:05, 04 09:05",
    "10:21, 04 10:21",
    "23:50, 03 23:50",
    "3pm, 03 15:00",
    "12:10 am, 04 00:10",
    "yesterday 10:15, 03 10:15",
    "11:15 +01:00, 04 10:15",
    "2:15 UTC-8, 04 10:15",
    "11:15 Europe/Berlin, 04 10:15",
    "2027-01-02 10:15, 02 10:15",
    "2027-01-02 10:15:00.000Z, 02 10:15",
    "2027-01-04T02:15:00-0800, 04 10:15",
    "2027-01-04t02:15-08:00, 04 10:15",
    "2027-01-04 02:15:00-08:00, 04 10:15",
    "2027-01-04 02:15 -08:00, 04 10:15",
    "10m, 04 10:10",
    "10 min ago, 04 10:10",
    "last 1 hour 5 minutes, 04 09:15",
    "now, 04 10:20"
  })
  void aMomentIsReadAsItIsMeant(String typed, String meant) {
    assertThat(TypedTimes.moment(typed, NOW)).isEqualTo(january(meant));
  }

  @ParameterizedTest
  @CsvSource({
    "10:15 to 10:24, 04 10:15, 04 10:24",
    "10:15 to 13:00, 04 10:15, 04 13:00",
    "10:15-10:24, 04 10:15, 04 10:24",
    "yesterday 10:15-10:24, 03 10:15, 03 10:24",
    "today at 9:00-10:00, 04 09:00, 04 10:00",
    "from 9:00-10:00, 04 09:00, 04 10:00",
    "'2027-01-02  15:45 to 16:10', 02 15:45, 02 16:10",
    "from 11:15 to 11:24 +01:00, 04 10:15, 04 10:24",
    "23:50 to 00:10, 03 23:50, 04 00:10",
    "18:00 to 08:00, 03 18:00, 04 08:00",
    "2027-01-02 10:15 to 10:24, 02 10:15, 02 10:24",
    "10:15 to 2027-01-02 10:24, 02 10:15, 02 10:24",
    "10:15 to now, 04 10:15,",
    "2h to 1h, 04 08:20, 04 09:20",
    "1:30 to 2pm, 03 13:30, 03 14:00",
    "1:30pm to 2:00, 03 13:30, 03 14:00",
    "2:00-2:30pm, 03 14:00, 03 14:30",
    "2pm to 2:30, 03 14:00, 03 14:30",
    "2pm-2:30pm, 03 14:00, 03 14:30",
    "1-2pm, 03 13:00, 03 14:00",
    "9am to 10, 04 09:00, 04 10:00",
    "yesterday 11:30 to 1pm, 03 11:30, 03 13:00",
    "yesterday 11:30am to 12:15, 03 11:30, 03 12:15",
    "12:30 to 1am, 04 00:30, 04 01:00",
    "11:30 to 1am, 03 23:30, 04 01:00",
    "11:30pm to 12:10, 03 23:30, 04 00:10",
    "11:30pm to 01:00, 03 23:30, 04 01:00",
    "13:30 to 2pm, 03 13:30, 03 14:00",
    "2027-01-02 1:30 to 2027-01-02 2pm, 02 13:30, 02 14:00",
    "2027-01-02T10:30:00+00:00 to 11pm, 02 10:30, 02 23:00",
    "2027-01-02T09:30:00Z to 10am, 02 09:30, 02 10:00",
    "2027-01-02 10:30:00Z to 11pm, 02 10:30, 02 23:00",
    "9:30Z to 10am, 04 09:30, 04 10:00",
    "1:30UTC to 2pm, 03 13:30, 03 14:00",
    "2:15 to 2:20 -08:00, 04 10:15, 04 10:20",
    "1h, 04 09:20,",
    "03:10, 04 02:55, 04 03:25"
  })
  void aWindowIsReadAsItIsMeant(String typed, String since, String until) {
    assertThat(TypedTimes.span(null, null, typed, NOW))
        .isEqualTo(new TypedTimes.Span(january(since), january(until)));
  }

  @Test
  void twoOptionsMeanWhatOneBoxDoes() {
    assertThat(TypedTimes.span("10:15", "10:24", null, NOW))
        .isEqualTo(TypedTimes.span(null, null, "10:15 to 10:24", NOW))
        .isEqualTo(TypedTimes.span("10:15 to 10:24", null, null, NOW));
  }

  @ParameterizedTest
  @CsvSource({
    "10:18 to 10:15, before it begins",
    "10:15 IST, is not a zone",
    "2027-01-02 09:00-10:00, may begin a window's end or a zone",
    "2027-01-02 10:15-10:24, may begin a window's end or a zone",
    "9am-10, may begin a window's end or a zone",
    "2027-01-02T10:15-10:24, is not a zone",
    "10:15 -10:24, is not a zone",
    "14:00 -14:30, is not a zone",
    "2027-01-02 12:00 -13:00, is not a zone",
    "9:00 -10:00, may begin a window's end or a zone",
    "9:00 -10, may begin a window's end or a zone",
    "9:00:00 -10:00:00, may begin a window's end or a zone",
    "2pm -3, may begin a window's end or a zone",
    "9pm -10:00, may begin a window's end or a zone",
    "23:30 -01:00, may begin a window's end or a zone",
    "09:00 to 10pm, may be am or pm",
    "yesterday 9:00 to today 8am, may be am or pm",
    "14:00am, is not a time that exists",
    "2027/01/04 15:55, is neither an age",
    "25:00, is not a time that exists",
    "2027-02-30 10:00, is not a time that exists",
    "01/02/2027 10:00, is neither an age",
    "10, is neither an age",
    "2 months, is neither an age"
  })
  void whatCouldBeMisreadIsRefused(String typed, String message) {
    assertThatThrownBy(() -> TypedTimes.span(null, null, typed, NOW))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  /** W6160. */
  @ParameterizedTest
  @CsvSource({
    "2026-10-25 02:30 Europe/Berlin, write +02:00 for the first, or +01:00 for the second",
    "2026-10-25 01:00 to 02:30 Europe/Berlin, twice, twice",
    "2026-03-29 02:30 Europe/Berlin, skipped 02:30, went forward"
  })
  void aTimeThatTheClocksRepeatedOrSkippedIsRefused(String typed, String said, String too) {
    assertThatThrownBy(() -> TypedTimes.span(null, null, typed, NOW))
        .hasMessageContainingAll(said, too);
  }

  @Test
  void butNotOnTheDayBefore() {
    long now = Times.parse("2026-03-28T23:10:00Z");

    assertThat(TypedTimes.moment("02:30 Europe/Berlin", now)).isEqualTo("2026-03-28T01:30:00Z");
  }
}
