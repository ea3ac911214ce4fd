package io.fabricwise.recorder.node;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.recorder.store.EnvironmentException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whose a data folder is: a line that names the node and its cluster, and one with its
 * checksum. So damage is not taken for another owner.
 */
final class OwnerFile {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerFile.class);

  /** At first it had no checksum. */
  private static final Pattern FORM = Pattern.compile("(node .+ of cluster .+)\n(?:(\\w{8})\n)?");

  private final Path file;
  private final String owner;
  private final String found;

  /** Refuses another's folder. */
  OwnerFile(Path data, String node, String cluster) throws IOException {
    file = data.resolve("OWNER");
    owner = "node " + node + " of cluster " + cluster;
    found = read(file);
    Matcher parts = FORM.matcher(found);
    if (parts.matches() && (parts.group(2) == null || found.equals(text(parts.group(1))))) {
      require(
          namesThisNode(),
          "%s says that the folder belongs to %s, and this is %s. Nothing was changed. Give each node its own data folder",
          file,
          parts.group(1),
          owner);
    }
  }

  /** If not, it is missing, or too damaged to name anyone. */
  boolean namesThisNode() {
    return found.equals(owner + "\n") || found.contains(checksum(owner));
  }

  void writeUnlessSound() throws IOException {
    if (!found.equals(text(owner))) {
      PrivateFiles.replace(file, text(owner));
    }
  }

  private static String read(Path file) throws IOException {
    try {
      return Files.notExists(file) ? "" : new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      if (EnvironmentException.isBehind(e)) {
        throw e;
      }
      LOG.warn("Cannot read {}: {}", file, e.getMessage());
      return "";
    }
  }

  private static String text(String owner) {
    return owner + "\n" + checksum(owner) + "\n";
  }

  private static String checksum(String owner) {
    return Hashing.crc32c().hashString(owner, UTF_8).toString();
  }
}
