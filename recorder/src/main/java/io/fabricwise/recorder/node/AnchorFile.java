package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.recorder.streams.DiskAnchor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the anchor beside the node's credential, with the id of the boot. A snapshot of the data
 * leaves it behind, and one of the machine's disk takes a boot. Where the service manager gives a
 * folder in memory, it is there too, which also outlasts a snapshot of the whole cluster folder.
 */
final class AnchorFile implements DiskAnchor, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(AnchorFile.class);

  private final String boot = " " + textOf(Path.of("/proc/sys/kernel/random/boot_id"));
  private final List<Path> files = new ArrayList<>();
  private final AtomicBoolean warned = new AtomicBoolean();
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("anchor").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  AnchorFile(ClusterFolder folder, String name) {
    String file = folder.id() + "." + name + ".anchor";
    files.add(folder.asNode(name).credential().resolveSibling(file));
    String inMemory = System.getenv("RUNTIME_DIRECTORY");
    if (inMemory != null) {
      files.add(Path.of(inMemory, file));
    }
  }

  @Override
  public long generation() {
    String text = textOf(files.getLast());
    Long number =
        text.endsWith(boot)
            ? Longs.tryParse(text.substring(0, text.length() - boot.length()))
            : null;
    return number == null ? 0 : number;
  }

  @Override
  public boolean hasBeenSet() {
    return files.stream().anyMatch(Files::exists);
  }

  @Override
  public void set(long generation) {
    writer.execute(() -> write(generation));
  }

  @Override
  public void close() {
    writer.close();
  }

  /** In place, so that a kill leaves it whole. Nothing is synced, since a boot makes it void. */
  private void write(long generation) {
    byte[] text = String.format(Locale.ROOT, "%019d%s", generation, boot).getBytes(UTF_8);
    for (Path file : files) {
      try {
        Files.write(PrivateFiles.ensure(file), text, StandardOpenOption.WRITE);
      } catch (IOException e) {
        if (!warned.getAndSet(true)) {
          LOG.warn("A rollback of this disk may go unseen: {}", e.toString());
        }
      }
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
