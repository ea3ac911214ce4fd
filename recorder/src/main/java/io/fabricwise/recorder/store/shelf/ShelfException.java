package io.fabricwise.recorder.store.shelf;

import io.fabricwise.model.BadInputException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sealed data could not be read or written. */
public final class ShelfException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    /** One value is missing or damaged. Others may be sound. */
    UNREADABLE,
    /** The same write may work once there is space. */
    DISK_FULL,
    /** A file is damaged, so that the shelf cannot be opened or written. */
    DAMAGED,
    UNWRITABLE
  }

  private final Kind kind;

  /** For a read. */
  public ShelfException(String message, @Nullable Throwable cause) {
    this(Kind.UNREADABLE, message, cause);
  }

  ShelfException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  /**
   * Runs code that decodes sealed values. For speed, the decoders bound only what they allocate,
   * and leave their indexes to the JVM's checks. A value that fails either is as unreadable as one
   * that fails its checksum.
   */
  public static <T> T decoding(Supplier<T> read) {
    try {
      return read.get();
    } catch (BadInputException | IndexOutOfBoundsException malformed) {
      throw new ShelfException("a sealed value is malformed: " + malformed, malformed);
    }
  }

  public static void decoding(Runnable work) {
    var _ =
        decoding(
            () -> {
              work.run();
              return true;
            });
  }

  public Kind kind() {
    return kind;
  }
}
