package io.fabricwise.cli.adapter;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.adapters.config.ConfigSource;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.adapters.config.Masking;
import io.fabricwise.cli.common.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which version of a git repository's files an adapter follows, and how they are masked. */
final class ConfigOptions {
  @Option(
      names = "--branch",
      paramLabel = "NAME",
      description = "In a git repository, follow this branch (default: HEAD).")
  @Nullable String branch;

  // Sees edits that nobody commits. Off because a commit has a true author and revision. Use it
  // where the files on disk are what is deployed. The gain was not measured. See
  // journal/decisions/config-lines.md.
  @Option(
      names = "--uncommitted",
      description = "In a git repository, follow the files on disk instead of the commits.")
  boolean uncommitted;

  // Keeps lines readable in answers. Off because a stored secret cannot be taken back. Use it for
  // files that hold none, and whose lines a controller cites by their text. The gain was not
  // measured. See journal/decisions/config-lines.md.
  @Option(
      names = "--no-secrets-in",
      paramLabel = "PATTERN",
      description =
          "Keep the arguments of unknown lines in these files, such as 'acl/*.conf'. What follows"
              + " a word like 'password' is still masked.")
  List<String> plainFiles = new ArrayList<>();

  @Option(
      names = "--mask-key",
      paramLabel = "FILE",
      description =
          "Where to keep the key that tells masked lines apart (default:"
              + " ~/.local/state/fabricwise/mask.key).")
  @Nullable Path maskKey;

  /** Opens the source once now, so that a wrong path is refused and not retried for ever. */
  ConfigWatcher.Opener opener(Path path) throws IOException {
    require(branch == null || !uncommitted, "give --branch or --uncommitted, not both");
    open(path).close();
    Masking masking = masking().exceptIn(plainFiles);
    return () -> open(path).with(masking);
  }

  private Masking masking() throws IOException {
    if (maskKey != null) {
      return Masking.withKeyIn(maskKey);
    }
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    String state = System.getenv().getOrDefault("XDG_STATE_HOME", home + "/.local/state");
    Path file = Path.of(state, "fabricwise", "mask.key");
    try {
      return Masking.withKeyIn(file);
    } catch (IOException _) {
      Output.note(
          "Cannot keep a key in "
              + file
              + ", so masked lines will look new after a restart. Give --mask-key FILE.");
      return Masking.DEFAULT;
    }
  }

  private ConfigSource open(Path path) throws IOException {
    if (branch != null) {
      return ConfigSource.branch(path, branch);
    }
    return uncommitted ? ConfigSource.folder(path) : ConfigSource.open(path);
  }
}
