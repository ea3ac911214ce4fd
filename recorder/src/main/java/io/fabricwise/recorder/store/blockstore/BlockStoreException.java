package io.fabricwise.recorder.store.blockstore;

import io.fabricwise.model.BadInputException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sealed data could not be read or written. */
public final class BlockStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    /** One value is missing or damaged. Others may be sound. */
    UNREADABLE,
    /** The same write may work once there is space. */
    DISK_FULL,
    /** A file is damaged, so that the block store cannot be opened or written. */
    DAMAGED,
    /** Anything else, such as a limit or a permission. It says nothing about the files. */
    ENVIRONMENT
  }

  private final Kind kind;

  /** For a read. */
  public BlockStoreException(String message, @Nullable Throwable cause) {
    this(Kind.UNREADABLE, message, cause);
  }

  BlockStoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  /** For a read of a plain file. */
  public static BlockStoreException reading(String what, IOException cause) {
    boolean lost =
        cause instanceof EOFException
            || cause instanceof NoSuchFileException
            || showsLoss("read: " + cause.getMessage());
    return new BlockStoreException(
        lost ? Kind.UNREADABLE : Kind.ENVIRONMENT,
        "cannot read " + what + ": " + cause.getMessage(),
        cause);
  }

  /**
   * Only what shows that bytes are wrong or gone counts as damage.
   *
   * @param ifDamaged the kind that damage has for this call
   */
  static BlockStoreException of(String what, RocksDBException cause, Kind ifDamaged) {
    String message = String.valueOf(cause.getMessage());
    Status status = cause.getStatus();
    Kind kind = Kind.ENVIRONMENT;
    if (status != null && status.getSubCode() == Status.SubCode.NoSpace) {
      kind = Kind.DISK_FULL;
    } else if (showsLoss(message)
        // While it opens, RocksDB reports any failure to read a table as corruption.
        || (status != null
            && status.getCode() == Status.Code.Corruption
            && !message.contains("IO error"))) {
      kind = ifDamaged;
    }
    return new BlockStoreException(kind, what + ": " + message, cause);
  }

  /** A file has vanished, or the disk cannot read it. Neither has a code of its own. */
  private static boolean showsLoss(String message) {
    return message.contains("No such file or directory")
        || (message.contains("Input/output error")
            && message.toLowerCase(Locale.ROOT).contains("read"));
  }

  /**
   * * Runs code that decodes sealed values. For speed, the decoders bound only what they allocate,
   * and leave their indexes to the JVM's checks. A value that fails either is as unreadable as one
   * that fails its checksum.
   */
  public static <T> T decoding(Supplier<T> read) {
    try {
      return read.get();
    } catch (BadInputException | IndexOutOfBoundsException malformed) {
      throw new BlockStoreException("a sealed value is malformed: " + malformed, malformed);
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

  public boolean isDamage() {
    return kind == Kind.UNREADABLE || kind == Kind.DAMAGED;
  }

  public Kind kind() {
    return kind;
  }
}
