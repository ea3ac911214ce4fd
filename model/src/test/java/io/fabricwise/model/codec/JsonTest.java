package io.fabricwise.model.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.api.Problem;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void aMistakeIsNamedWithItsLineAndWithoutTheLibrarysAdvice() {
    assertThatThrownBy(() -> Json.parse("{\n\"port\": NaN}"))
        .hasMessage("bad JSON: line 2: Non-standard token 'NaN'");
    assertThatThrownBy(() -> Json.parse("["))
        .hasMessage("bad JSON: Unexpected end-of-input: expected close marker for Array");
  }

  @Test
  void aClientPassesOverFieldsThatALaterNodeAdds() {
    byte[] reply = "{\"error\": \"busy\", \"retry_after\": 3}".getBytes(UTF_8);

    assertThat(Json.readReply(reply, Problem.class)).isEqualTo(new Problem("busy"));
  }
}
