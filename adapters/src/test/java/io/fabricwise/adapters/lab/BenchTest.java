package io.fabricwise.adapters.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.lab.Lab.Need;
import java.util.List;
import org.junit.jupiter.api.Test;

class BenchTest {
  @Test
  void namesThePackagesOfTheMissingProgramsOnly() {
    List<Need> needs =
        List.of(
            new Need("sh", "dash"), new Need("no-such-a", "tools"), new Need("no-such-b", "tools"));

    assertThat(Bench.whatToInstall(needs))
        .hasValue(
            "cannot find no-such-a, no-such-b. On Debian or Ubuntu: apt-get install --no-install-recommends tools");
  }
}
