package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.hash.Hashing;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a machine remembers a node, so that nothing short of a boot takes that back together with
 * the cluster folder or the data: in the service manager's folder, or else the temporary one.
 */
final class MachineFolder {
  private static final Logger LOG = LoggerFactory.getLogger(MachineFolder.class);

  private MachineFolder() {}

  /** Creates it if need be. Empty if that fails. */
  static Optional<Path> of(ClusterFolder folder, String name) {
    String managed = System.getenv("RUNTIME_DIRECTORY");
    // A copy of the cluster may run beside it.
    String place =
        Hashing.murmur3_32_fixed().hashString(folder.dataDir(name).toString(), UTF_8).toString();
    try {
      Path all = managed == null ? usersOwn() : Path.of(managed);
      return Optional.of(
          PrivateFiles.createFolders(all.resolve(String.join(".", folder.id(), name, place))));
    } catch (IOException e) {
      LOG.warn(
          "Each start will count as a boot, until $RUNTIME_DIRECTORY names a usable folder: {}",
          e.toString());
      return Optional.empty();
    }
  }

  private static Path usersOwn() throws IOException {
    Path probe = Files.createTempFile("fabricwise", null);
    try {
      Path own =
          PrivateFiles.createFolders(
              probe.resolveSibling("fabricwise-nodes-" + System.getProperty("user.name")));
      if (!Files.getOwner(own, NOFOLLOW_LINKS).equals(Files.getOwner(probe))) {
        throw new IOException(own + " is another user's");
      }
      return own;
    } finally {
      Files.delete(probe);
    }
  }
}
