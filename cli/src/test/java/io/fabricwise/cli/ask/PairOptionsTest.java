package io.fabricwise.cli.ask;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PairOptionsTest {
  private static Map<String, String> read(String words) {
    PairOptions options = new PairOptions();
    options.words = List.of(words.split(" "));
    return options.checked();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1 2", "1 to 2", "from rack 1 to rack 2", "To rack 2 FROM rack 1", "2 from 1"})
  void fromAndToSayWhichRackIsTheSource(String words) {
    assertThat(read(words)).isEqualTo(Map.of("src", "1", "dst", "2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"to 1 to 2", "from 1 from 2", "from to 1 2", "1 2 from"})
  void wordsThatLeaveItOpenAreRefused(String words) {
    assertThatThrownBy(() -> read(words)).hasMessageContaining("which rack is the source");
  }
}
