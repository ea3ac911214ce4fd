package io.fabricwise.client.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ChildJvmTest {
  @Test
  void aMistypedOptionIsRefused() throws Exception {
    assertThat(output("-XX:MaxGCPauseMilis=50", 1))
        .contains("Unrecognized VM option 'MaxGCPauseMilis=50'");
  }

  @Test
  void aChildHasTheOptionsOfANode() throws Exception {
    assertThat(output("-XX:+PrintCommandLineFlags", 0))
        .contains("-XX:G1ReservePercent=", "-XX:+ExitOnOutOfMemoryError");
  }

  private static String output(String option, int status) throws Exception {
    Process child = ChildJvm.command(List.of(option, "-version")).redirectErrorStream(true).start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as(output).isEqualTo(status);
    return output;
  }
}
