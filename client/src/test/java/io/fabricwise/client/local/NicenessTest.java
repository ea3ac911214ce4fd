package io.fabricwise.client.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class NicenessTest {
  static final class Sleeper {
    private Sleeper() {}

    public static void main(String[] arguments) throws InterruptedException {
      Thread.sleep(Duration.ofMinutes(5).toMillis());
    }
  }

  @Test
  void aNicerChildIsStillFoundAndStopped(@TempDir Path folder) throws Exception {
    Path pidFile = folder.resolve("child.pid");
    List<String> arguments = List.of("-Xmx32m", Sleeper.class.getName());
    Process child = ChildJvm.start(arguments, folder.resolve("child.log"), pidFile, 3);
    try {
      assertThat(ChildJvm.find(pidFile)).contains(child.toHandle());
      assertThat(niceness(child.pid()))
          .isEqualTo(Math.min(19, niceness(ProcessHandle.current().pid()) + 3));
      ChildJvm.stop(List.of(pidFile), Duration.ZERO);
      assertThat(child.waitFor()).isNotZero();
    } finally {
      child.destroyForcibly();
    }
  }

  private static int niceness(long pid) throws IOException {
    String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
