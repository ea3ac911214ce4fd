package io.fabricwise.recorder.store;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import io.fabricwise.recorder.store.blockstore.OpenFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The store's files cannot be used for a reason that lies outside them: a limit, a permission, a
 * full disk. That says nothing about what they hold, so nothing is mended, moved or deleted for it.
 */
public final class EnvironmentException extends IOException {
  private static final long serialVersionUID = 1;

  /** By the system's words for the error. */
  private static final Map<String, Supplier<String>> ADVICE =
      ImmutableMap.of(
          "Too many open files",
          () ->
              "Raise the limit on open files, now %d, to 65536 (`ulimit -n`, or LimitNOFILE in the service)"
                  .formatted(OpenFiles.limit()),
          "Permission denied",
          () ->
              "Let the user '%s' read and write the whole folder"
                  .formatted(System.getProperty("user.name")),
          "Read-only file system",
          () -> "Mount its file system for writing",
          "No space left on device",
          () -> "Free some of the disk",
          "Disk quota exceeded",
          () -> "Raise the disk quota",
          "failed to map segment",
          () ->
              "Name a temporary folder that is not mounted noexec, with FABRICWISE_JAVA_OPTS=-Djava.io.tmpdir=FOLDER",
          "lock",
          () -> "See whether the node is running already");

  private EnvironmentException(String message, Throwable cause) {
    super(message, cause);
  }

  static EnvironmentException in(Path directory, Throwable cause) {
    Throwable shown =
        cause instanceof UncheckedIOException ? Throwables.getRootCause(cause) : cause;
    String problem =
        shown.getMessage() + (shown instanceof AccessDeniedException ? ": Permission denied" : "");
    return new EnvironmentException(
        "cannot use %s (%s). This is no sign of damage, and its files are kept. %s, and start the node again"
            .formatted(directory, problem, adviceOn(problem).orElse("Put that right")),
        cause);
  }

  /** Whether it came of a lack of file descriptors, which may well be over in a moment. */
  public static boolean mayPass(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(each -> String.valueOf(each.getMessage()).contains("Too many open files"));
  }

  /** Whether the failure names one of the usual limits of a process or a disk. */
  public static boolean isBehind(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            each ->
                each instanceof AccessDeniedException
                    || adviceOn(String.valueOf(each.getMessage())).isPresent());
  }

  private static Optional<String> adviceOn(String problem) {
    return ADVICE.entrySet().stream()
        .filter(known -> Pattern.compile("\\b" + known.getKey() + "\\b").matcher(problem).find())
        .map(known -> known.getValue().get())
        .findFirst();
  }
}
