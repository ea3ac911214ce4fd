package io.fabricwise.recorder.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class BodyChargeTest {
  private final Semaphore budget = new Semaphore(10);

  @Test
  void aSlowUploadHoldsOnlyWhatItHasSent() {
    HttpRequestWriter slow = upload("ab");
    var slowBody = new BodyCharge(budget).aggregate(slow);
    HttpRequestWriter quick = upload("cde", "fgh");
    quick.close();

    assertThat(new BodyCharge(budget).aggregate(quick).join().contentUtf8()).isEqualTo("cdefgh");

    slow.write(HttpData.ofUtf8("i"));
    slow.close();
    assertThat(slowBody.join().contentUtf8()).isEqualTo("abi");
  }

  @Test
  void oneThatDoesNotFitIsRefusedAndHoldsNothing() {
    HttpRequestWriter large = upload("abcdef", "ghijkl", "m");
    large.close();

    assertThat(new BodyCharge(budget).aggregate(large))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withCauseInstanceOf(RejectedExecutionException.class);
    assertThat(budget.availablePermits()).isEqualTo(10);
  }

  private static HttpRequestWriter upload(String... pieces) {
    HttpRequestWriter request = HttpRequest.streaming(HttpMethod.POST, "/v1/records");
    for (String piece : pieces) {
      request.write(HttpData.ofUtf8(piece));
    }
    return request;
  }
}
