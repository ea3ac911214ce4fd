package io.fabricwise.cli.adapter;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.adapters.config.ConfigSource;
import io.fabricwise.adapters.config.ConfigWatcher;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which version of a git repository's files an adapter follows. */
final class ConfigOptions {
  @Option(
      names = "--branch",
      paramLabel = "NAME",
      description = "In a git repository, follow this branch (default: HEAD).")
  @Nullable String branch;

  @Option(
      names = "--uncommitted",
      description = "In a git repository, follow the files on disk instead of the commits.")
  boolean uncommitted;

  /** Opens the source once now, so that a wrong path is refused and not retried for ever. */
  ConfigWatcher.Opener opener(Path path) throws IOException {
    require(branch == null || !uncommitted, "give --branch or --uncommitted, not both");
    open(path).close();
    return () -> open(path);
  }

  private ConfigSource open(Path path) throws IOException {
    if (branch != null) {
      return ConfigSource.branch(path, branch);
    }
    return uncommitted ? ConfigSource.folder(path) : ConfigSource.open(path);
  }
}
