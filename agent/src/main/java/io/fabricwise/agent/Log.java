package io.fabricwise.agent;

import java.lang.System.Logger.Level;
import org.jspecify.annotations.Nullable;

/** The platform's logger, so that the library brings no logging framework to a device. */
final class Log {
  private static final System.Logger LOG = System.getLogger("io.fabricwise.agent");

  private Log() {}

  /**
   * Runs the program's own code, whose failure must not reach the thread that all devices share.
   */
  static void guard(String what, Runnable callback) {
    try {
      callback.run();
    } catch (Throwable failure) {
      error(what + " threw. Recording goes on", failure);
    }
  }

  static void error(String message, Throwable cause) {
    log(Level.ERROR, message, cause);
  }

  static void warn(String message) {
    log(Level.WARNING, message, null);
  }

  static void debug(String message, Throwable cause) {
    log(Level.DEBUG, message, cause);
  }

  private static void log(Level level, String message, @Nullable Throwable cause) {
    try {
      LOG.log(level, message, cause);
    } catch (RuntimeException | Error unlogged) {
      // A logger opens files on first use, so it fails just when there is something to report.
    }
  }
}
