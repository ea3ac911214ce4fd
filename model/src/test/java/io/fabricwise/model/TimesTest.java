package io.fabricwise.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimesTest {
  private static final long TEN = Times.of(Instant.parse("2027-01-04T10:00:00Z"));

  @Test
  void everySpellingOfAMomentIsThatMoment() {
    assertThat(
            List.of(
                "2027-01-04T10:00:00Z",
                "2027-01-04t10:00:00.000000999z",
                "2027-01-04 15:30:00+05:30",
                "2027-01-04T02:00:00-0800",
                "2027-01-04T10:00:00-00:00"))
        .map(Times::parse)
        .containsOnly(TEN);
  }

  @Test
  void aTimeWithNoOffsetOrNoSuchDayIsRefused() {
    assertThatThrownBy(() -> Times.parse("2027-01-04T10:00:00"))
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> Times.parse("2027-02-30T10:00:00Z"))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void agesCountBackFromNow() {
    assertThat(Times.parseOrAge("1h30m", TEN)).isEqualTo(TEN - 90 * Times.MINUTE);
    assertThat(Times.parseOrAge("1.5s", TEN)).isEqualTo(TEN - 1_500_000);
    assertThat(Times.parseOrAge("250ms", TEN)).isEqualTo(TEN - 250_000);
  }

  @Test
  void itsOwnFormIsWrittenAndReadAsTheLibraryWould() {
    var library = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSX", Locale.ROOT);
    for (long time : new Random(1).longs(5000, -(1L << 55), 1L << 58).toArray()) {
      String text = library.format(Times.instant(time).atOffset(ZoneOffset.UTC));

      assertThat(Times.format(time)).isEqualTo(text);
      assertThat(Times.parse(text)).isEqualTo(time);
    }
    for (String wrong : List.of("2027-02-29T00:00:00.000000Z", "2027-01-01T24:00:00.000000Z")) {
      assertThatThrownBy(() -> Times.parse(wrong)).isInstanceOf(BadInputException.class);
    }
  }
}
