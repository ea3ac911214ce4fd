package io.fabricwise.recorder.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.hash.Hashing;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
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

  /**
   * Whether the machine has run since that time, and the folder shares its file system with the
   * root or the temporary folder. Any other can be unmounted and put back with no trace.
   */
  static boolean cannotHaveGoneBack(Path folder, Instant since) {
    try {
      Object device = deviceOf(folder);
      return since.isAfter(bootedAt())
          && since.isBefore(Instant.now())
          && (device.equals(deviceOf(Path.of("/")))
              || device.equals(deviceOf(Path.of(System.getProperty("java.io.tmpdir")))));
    } catch (IOException unknown) {
      return false;
    }
  }

  private static Object deviceOf(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }

  /** A container boots with its first process. */
  private static Instant bootedAt() throws IOException {
    String uptime = Files.readString(Path.of("/proc/uptime"));
    Instant kernel = Instant.now().minusSeconds(Long.parseLong(uptime, 0, uptime.indexOf('.'), 10));
    return ProcessHandle.of(1)
        .flatMap(first -> first.info().startInstant())
        .filter(kernel::isBefore)
        .orElse(kernel);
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
