package io.fabricwise.agent;

/** The platform's logger, so that the library brings no logging framework to a device. */
final class Log {
  static final System.Logger LOG = System.getLogger("io.fabricwise.agent");

  private Log() {}

  /**
   * Runs the program's own code, whose failure must not reach the thread that all devices share.
   */
  static void guard(String what, Runnable callback) {
    try {
      callback.run();
    } catch (Throwable failure) {
      LOG.log(System.Logger.Level.ERROR, what + " threw. Recording goes on", failure);
    }
  }

  static void warn(String message) {
    LOG.log(System.Logger.Level.WARNING, message);
  }
}
