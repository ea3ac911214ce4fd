package io.fabricwise.client;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The folder in which {@code init} ran. It has the authority, so it has seen every node that was
 * added. A host's copy may be older, and so empty disks found a cluster only on this one's grant.
 */
public final class InitFolder {
  /** In a host's folder: the path of the folder that wrote it. */
  private static final String PATH_FILE = "init-folder";

  private static final Duration ASK_EVERY = Duration.ofMillis(250);

  /** Lets the nodes whose map has all these members found a cluster. */
  public record Grant(List<String> members) {
    public Grant {
      require(members != null && !members.isEmpty(), "a grant names the cluster's members");
    }
  }

  private InitFolder() {}

  static void noteIn(Path hostFolder, ClusterFolder init) throws IOException {
    PrivateFiles.replace(hostFolder.resolve(PATH_FILE), init.path().toString());
  }

  /** As it is now, for a node that runs from it, or on its machine with the right to read it. */
  public static Optional<ClusterFolder> inReachOf(ClusterFolder own) {
    if (own.hasAuthority()) {
      return Optional.of(own);
    }
    try {
      Path noted = Path.of(Files.readString(own.path().resolve(PATH_FILE)));
      return Optional.of(ClusterFolder.read(noted))
          .filter(init -> init.id().equals(own.id()) && init.hasAuthority());
    } catch (IOException
        | UncheckedIOException
        | BadInputException
        | InvalidPathException outOfReach) {
      return Optional.empty();
    }
  }

  /** Gives every node the grant until all serve, since a node that restarts forgets it. */
  public static void found(ClusterFolder init, Duration patience)
      throws IOException, InterruptedException {
    require(
        init.hasAuthority(),
        "%s is not the folder of `init`, which alone knows of every node that was added",
        init.path());
    ClusterApi api = ClusterApi.to(init);
    byte[] grant = Json.write(new Grant(init.names())).getBytes(UTF_8);
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      Map<String, String> waiting = offer(init, api, grant);
      if (waiting.isEmpty()) {
        return;
      } else if (System.nanoTime() - deadline >= 0) {
        throw new IOException("not every node serves. Start them all, and try again: " + waiting);
      }
      Thread.sleep(ASK_EVERY.toMillis());
    }
  }

  /** Returns the nodes that do not serve yet, each with its reason. */
  private static Map<String, String> offer(ClusterFolder init, ClusterApi api, byte[] grant)
      throws InterruptedException {
    Map<String, CompletableFuture<byte[]>> replies = new TreeMap<>();
    for (ClusterFolder.Node node : init.nodes()) {
      ClusterApi one = api.only(node);
      // Other routes open a moment later, once the nodes have exchanged their revocations.
      replies.put(
          node.name(),
          one.post("nodes/found", grant).thenCompose(done -> one.get("nodes", Map.of())));
    }
    Map<String, String> waiting = new TreeMap<>();
    for (Map.Entry<String, CompletableFuture<byte[]>> reply : replies.entrySet()) {
      try {
        ClusterApi.await(reply.getValue());
      } catch (IOException notYet) {
        waiting.put(reply.getKey(), String.valueOf(notYet.getMessage()));
      }
    }
    return waiting;
  }
}
