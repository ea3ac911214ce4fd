package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.recorder.streams.DiskAnchor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the anchor beside the node's credential, with the id of the boot. A snapshot of the data
 * leaves it behind, and one of the machine's disk takes a boot. Where the service manager gives a
 * folder in memory, it is there too, which also outlasts a snapshot of the whole cluster folder.
 */
final class AnchorFile implements DiskAnchor {
  private static final Logger LOG = LoggerFactory.getLogger(AnchorFile.class);

  private final String boot = " " + textOf(Path.of("/proc/sys/kernel/random/boot_id"));
  private final List<Path> files = new ArrayList<>();

  AnchorFile(ClusterFolder folder, String name) {
    String file = folder.id() + "." + name + ".anchor";
    files.add(folder.asNode(name).credential().resolveSibling(file));
    String inMemory = System.getenv("RUNTIME_DIRECTORY");
    if (inMemory != null) {
      files.add(Path.of(inMemory, file));
    }
  }

  @Override
  public long token() {
    String text = textOf(files.getLast());
    Long token =
        text.endsWith(boot)
            ? Longs.tryParse(text.substring(0, text.length() - boot.length()))
            : null;
    return token == null ? 0 : token;
  }

  @Override
  public boolean hasBeenSet() {
    return files.stream().anyMatch(Files::exists);
  }

  /** Nothing is synced, since a boot makes it void. */
  @Override
  public void set(long token) {
    for (Path file : files) {
      try {
        PrivateFiles.write(file, (token + boot).getBytes(UTF_8));
      } catch (IOException e) {
        LOG.warn("The next start will be taken for one after a boot: {}", e.toString());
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
