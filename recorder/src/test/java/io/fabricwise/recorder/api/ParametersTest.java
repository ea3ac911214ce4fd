package io.fabricwise.recorder.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.api.QuestionParameters;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParametersTest {
  private static final Instant ARRIVED = Instant.parse("2026-03-01T10:00:00Z");

  private static Question heldFor(String... millis) {
    RequestHeaders headers =
        RequestHeaders.builder(HttpMethod.GET, "/v1/why?src=1&dst=2&since=10m")
            .scheme("https")
            .authority("node")
            .add(ClusterApi.HELD_HEADER, List.of(millis))
            .build();
    return new Parameters(
            AggregatedHttpRequest.of(headers), QuestionParameters.NAMES, Times.of(ARRIVED))
        .question();
  }

  @ParameterizedTest
  @CsvSource({"udp, 17", "TCP, 6", "89, 89"})
  void aProtocolIsANameOrANumber(String typed, int number) {
    Question read = QuestionParameters.read(Map.of("src", "1", "dst", "2", "protocol", typed), 0);

    assertThat(read).isEqualTo(Question.of("1", "2").forProtocol(number));
    assertThat(QuestionParameters.read(QuestionParameters.of(read), 0)).isEqualTo(read);
  }

  @ParameterizedTest
  @CsvSource({"http, not 'http'", "256, not '256'", "0, 1 to 255", "icmp, ICMP has no ports"})
  void oneThatCannotGoToThePortIsRefused(String typed, String reason) {
    Map<String, String> texts = Map.of("src", "1", "dst", "2", "port", "80", "protocol", typed);

    assertThatThrownBy(() -> QuestionParameters.read(texts, 0)).hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.0.1, 10.1.2.3:443, 10.0.0.1, 10.1.2.3, 443",
    "10.0.0.1:49852, 10.1.2.3:443, 10.0.0.1, 10.1.2.3, 443",
    "10.0.0.1:49852, 17, 10.0.0.1, 17,",
    "[2001:db8::1], [2001:db8::2]:53, 2001:db8::1, 2001:db8::2, 53",
    "2001:db8::1, 2001:db8::2:443, 2001:db8::1, 2001:db8::2:443,"
  })
  void anAddressMayBringItsPort(String src, String dst, String from, String to, Integer port) {
    assertThat(QuestionParameters.read(Map.of("src", src, "dst", dst), 0))
        .isEqualTo(Question.of(from, to).narrowed(port, null, null));
  }

  @ParameterizedTest
  @CsvSource({"10.1.2.3:443, 80, two ports", "10.1.2.3:70000, 70000, 1 to 65535"})
  void aPortThatCannotBeMeantIsRefused(String dst, String port, String reason) {
    Map<String, String> texts = Map.of("src", "1", "dst", dst, "port", port);

    assertThatThrownBy(() -> QuestionParameters.read(texts, 0)).hasMessageContaining(reason);
  }

  @Test
  void aQuestionCountsFromItsArrivalLessTheTimeThatTheClientHeldIt() {
    Instant asked = ARRIVED.minusMillis(4500);

    assertThat(heldFor().asked()).isEqualTo(ARRIVED);
    assertThat(heldFor("4500"))
        .isEqualTo(Question.of("1", "2").during(asked.minusSeconds(600), null).askedAt(asked));
  }

  @Test
  void aHeldTimeThatIsNoDurationIsRefused() {
    for (String held : List.of("-1", "4s", "99999999999999999999")) {
      assertThatThrownBy(() -> heldFor(held))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining(ClusterApi.HELD_HEADER);
    }
  }
}
