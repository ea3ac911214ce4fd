package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.RootCause;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two outages go on, and only one of two windows holds the beginning of the older. */
class SlidingWindowTest extends FilterCase {
  @BeforeEach
  void shutTwoPorts() {
    shut(10, "tor-2", 22);
    shut(50, "tor-2", 443);
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 50, 100);
    drop("tor-2", 50, 105, 600);
    recordDenied(22, 10, 50);
    recordDenied(443, 50, 105);
  }

  @Test
  @ExpectedToFail(value = "K13", withExceptions = AssertionError.class)
  void theBeginningIsTheSameInBothWindows() {
    assertThat(whySince(30).loss().began()).isEqualTo(whySince(5).loss().began());
  }

  @Test
  @ExpectedToFail(value = "K13", withExceptions = AssertionError.class)
  void theCausesAreTheSameInBothWindows() {
    assertThat(causesSince(30)).containsExactlyInAnyOrderElementsOf(causesSince(5));
  }

  @Test
  void eachOutageKeepsItsBeginningInBothWindows() {
    assertThat(whySince(5).loss().began()).isEqualTo(instant(10));
    assertThat(whySince(5).loss().grew()).isEqualTo(instant(50));
    assertThat(whySince(30).loss().began()).isEqualTo(instant(50));
    assertThat(whySince(30).context().earlier()).map(Loss::began).containsExactly(instant(10));
  }

  private List<RecordId> causesSince(double since) {
    return whySince(since).causes().stream().map(RootCause::vertex).toList();
  }
}
