package io.fabricwise.model.codec;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void aMistakeIsNamedWithItsLineAndWithoutTheLibrarysAdvice() {
    assertThatThrownBy(() -> Json.parse("{\n\"port\": NaN}"))
        .hasMessage("bad JSON: line 2: Non-standard token 'NaN'");
    assertThatThrownBy(() -> Json.parse("["))
        .hasMessage("bad JSON: Unexpected end-of-input: expected close marker for Array");
  }
}
