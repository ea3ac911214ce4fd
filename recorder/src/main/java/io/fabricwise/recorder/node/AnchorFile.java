package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.recorder.streams.DiskAnchor;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the anchor in the {@link MachineFolder}, with the id of the boot. An empty file beside the
 * node's credential outlasts the boot, and says that there has been one.
 */
final class AnchorFile implements DiskAnchor, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(AnchorFile.class);

  private final String boot = " " + textOf(Path.of("/proc/sys/kernel/random/boot_id"));
  private final Path trace;
  private final @Nullable Path file;

  // Guarded by this.
  private @Nullable RandomAccessFile open;
  private long written;
  private boolean warned;
  private boolean closed;

  AnchorFile(ClusterFolder folder, String name) {
    trace = folder.asNode(name).credential().resolveSibling(folder.id() + "." + name + ".anchor");
    file = MachineFolder.of(folder, name).map(own -> own.resolve("anchor")).orElse(null);
  }

  @Override
  public long generation() {
    String text = file == null ? "" : textOf(file);
    Long number =
        text.endsWith(boot)
            ? Longs.tryParse(text.substring(0, text.length() - boot.length()))
            : null;
    return number == null ? 0 : number;
  }

  @Override
  public boolean hasBeenSet() {
    return Files.exists(trace) || (file != null && Files.exists(file));
  }

  /** In place, so that a kill leaves it whole. Nothing is synced, since a boot makes it void. */
  @Override
  public synchronized void set(long generation) {
    if (closed || generation <= written) {
      return;
    } else if (written == 0) {
      leaveTrace();
    }
    written = generation;
    if (file == null) {
      return;
    }
    try {
      if (open == null) {
        open = new RandomAccessFile(PrivateFiles.ensure(file).toFile(), "rw");
      }
      open.seek(0);
      open.write(String.format(Locale.ROOT, "%019d%s", generation, boot).getBytes(UTF_8));
    } catch (IOException e) {
      if (!warned) {
        warned = true;
        LOG.warn("The next start may count as a boot: {}", e.toString());
      }
    }
  }

  private void leaveTrace() {
    try {
      PrivateFiles.ensure(trace);
    } catch (IOException e) {
      LOG.warn("After a boot, the loss of this disk may go unseen: {}", e.toString());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    if (open != null) {
      open.close();
    }
  }

  private static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException none) {
      return "";
    }
  }
}
