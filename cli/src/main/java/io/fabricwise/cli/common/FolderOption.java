package io.fabricwise.cli.common;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --cluster}, and where a cluster is looked for without it. */
public final class FolderOption {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description =
          "The cluster's folder (default: $FABRICWISE_CLUSTER, then ~/.fabricwise/cluster).")
  public @Nullable Path given;

  public Path path() {
    if (given != null) {
      return given;
    }
    String named = System.getenv().getOrDefault("FABRICWISE_CLUSTER", "");
    return named.isEmpty()
        ? Path.of(
            System.getenv().getOrDefault("HOME", System.getProperty("user.home")),
            ".fabricwise",
            "cluster")
        : Path.of(named);
  }
}
