package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class VersionTest {
  private static String first(String pattern, String file) throws IOException {
    String text = Files.readString(Path.of("..", file));
    return Pattern.compile(pattern).matcher(text).results().findFirst().orElseThrow().group(1);
  }

  @Test
  void theBuildIsTheChangelogsNewestVersion() throws IOException {
    String version = first("<version>(.+)</version>", "pom.xml");

    assertThat(first("(?m)^## (.+)", "CHANGELOG.md"))
        .isEqualTo(version.endsWith("-dev") ? "Unreleased (" + version + ")" : version);
  }
}
