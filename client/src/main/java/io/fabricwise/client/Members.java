package io.fabricwise.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.client.access.Credential;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.api.NodeList;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Changes a running cluster's members, and waits for what follows. Every call can be repeated, and
 * the cluster goes on with a change whether or not anyone waits for it.
 */
public final class Members {
  /** Long enough for the map's keepers to start, or to choose a new leader. */
  private static final Duration LEADER_LIMIT = Duration.ofSeconds(30);

  /** Every node that is up has heard of a new map by then. */
  private static final Duration NEWS_LIMIT = Duration.ofSeconds(3);

  private static final long POLL_MILLIS = 200;
  private static final int CONNECT_MILLIS = 2_000;

  private final ClusterApi api;
  private final Consumer<String> progress;
  private ClusterFolder folder;
  private String lastNote = "";

  public Members(ClusterFolder folder, Consumer<String> progress) {
    this.folder = folder;
    this.progress = progress;
    api = ClusterApi.to(folder);
  }

  /** With the newest map that has been seen. */
  public ClusterFolder folder() {
    return folder;
  }

  /** Asks for the present map. */
  public ClusterFolder refresh() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + NEWS_LIMIT.toNanos();
    while (true) {
      ClusterMap map = Json.readReply(ClusterApi.await(api.get("map", Map.of())), ClusterMap.class);
      // If the cluster stays behind the folder, it is the folder that is wrong.
      if (map.version() >= folder.map().version() || System.nanoTime() - deadline > 0) {
        folder = folder.remember(map).with(map);
        return folder;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  public NodeList list() throws IOException, InterruptedException {
    return list(api);
  }

  public void add(ClusterMap.Member member) throws IOException, InterruptedException {
    change("add", member);
  }

  public void drain(String name) throws IOException, InterruptedException {
    change("drain", Map.of("name", name));
  }

  /** The node must be empty. */
  public void remove(String name) throws IOException, InterruptedException {
    change("remove", Map.of("name", name));
  }

  /** Waits, without a limit, until the node holds no shard. */
  public void awaitEmpty(String name) throws IOException, InterruptedException {
    for (int left; (left = find(name).map(NodeList.Node::shards).orElse(0)) > 0; ) {
      pause(name + " still holds " + left + " shards");
    }
  }

  /**
   * Waits until the other copies of the node's shards are whole, and then has it stop. That may
   * take any time, as long as the node is never silent for {@code silenceLimit}.
   */
  public void stopWhenSafe(String name, Duration silenceLimit)
      throws InterruptedException, IOException {
    ClusterApi itself = api.only(folder.node(name));
    long run = self(name).run();
    for (long heard = System.nanoTime(); ; ) {
      try {
        ClusterApi.await(itself.post("nodes/stop", new byte[0]));
        return;
      } catch (IOException refused) {
        // The reply can be lost in the stop itself. But a node that is silent may only be slow.
        Optional<NodeList.Node> now = selfIfServing(name);
        if (now.isPresent() ? now.get().run() != run : hasClosedItsPort(folder.node(name))) {
          return;
        } else if (now.isPresent()) {
          heard = System.nanoTime();
          pause("waiting for the other copies:  " + refused.getMessage());
        } else if (System.nanoTime() - heard < silenceLimit.toNanos()) {
          pause("waiting for " + name + " to answer");
        } else {
          throw new IOException(
              "%s has neither stopped nor answered in %d s, so no other node was stopped: %s"
                  .formatted(name, silenceLimit.toSeconds(), refused.getMessage()),
              refused);
        }
        // Two that ask at once are both refused, and must not stay in step.
        Thread.sleep(ThreadLocalRandom.current().nextLong(POLL_MILLIS));
      }
    }
  }

  private static boolean hasClosedItsPort(ClusterFolder.Node node) {
    try (Socket probe = new Socket(Proxy.NO_PROXY)) {
      probe.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_MILLIS);
      return false;
    } catch (IOException failure) {
      return failure instanceof ConnectException;
    }
  }

  /** Has a running node write this credential over its own, for its connections from then on. */
  public void install(String name, Credential credential) throws IOException, InterruptedException {
    post(api.only(folder.node(name)), "nodes/credential", Map.of("pem", credential.text()));
  }

  /**
   * Has every node, itself included, drop the connections that a node made with earlier
   * certificates. They do it one after another, so that it is never without a second replica.
   */
  public void reconnect(String name, String serial) throws IOException, InterruptedException {
    for (NodeList.Node peer : list(api.only(folder.node(name))).nodes()) {
      if (peer.state().equals("down") || peer.state().equals("lost")) {
        continue;
      }
      ClusterApi itself = api.only(folder.node(peer.name()));
      patiently(
          () -> post(itself, "nodes/reconnect", Map.of("name", name, "serial", serial)),
          "waiting for " + name + " to connect to " + peer.name() + " again",
          name + " does not connect to " + peer.name() + " with its new certificate");
    }
  }

  public boolean answers(String name) throws InterruptedException {
    return selfIfServing(name).isPresent();
  }

  /** The run of the node's process, which must be serving. */
  public long runOf(String name) throws IOException, InterruptedException {
    return self(name).run();
  }

  /**
   * Waits until a later run of the node has caught up, as far as it has room. Catching up may take
   * any time, but a node that stays silent for {@code startLimit} is not coming.
   */
  public void awaitBack(String name, long earlierRun, Duration startLimit)
      throws IOException, InterruptedException {
    for (long heard = System.nanoTime(); ; ) {
      Optional<NodeList.Node> back = selfIfServing(name).filter(node -> node.run() != earlierRun);
      if (back.isPresent()
          && (back.get().state().equals("up") || back.get().waitsForRoom() != null)) {
        return;
      } else if (back.isPresent()) {
        heard = System.nanoTime();
      } else if (System.nanoTime() - heard > startLimit.toNanos()) {
        throw new IOException(
            "%s has not started again in %d s, so no other node was stopped after it: see its log and its service manager"
                .formatted(name, startLimit.toSeconds()));
      }
      pause("waiting for " + name + " to start again and catch up");
    }
  }

  private Optional<NodeList.Node> selfIfServing(String name) throws InterruptedException {
    try {
      return Optional.of(self(name));
    } catch (IOException down) {
      return Optional.empty();
    }
  }

  private NodeList.Node self(String name) throws IOException, InterruptedException {
    return find(list(api.only(folder.node(name))), name).orElseThrow();
  }

  // A node with an older map would describe the time before the change.
  private Optional<NodeList.Node> find(String name) throws IOException, InterruptedException {
    NodeList list = list();
    for (; list.mapVersion() < folder.map().version(); list = list()) {
      Thread.sleep(POLL_MILLIS);
    }
    return find(list, name);
  }

  private static Optional<NodeList.Node> find(NodeList list, String name) {
    return list.nodes().stream().filter(node -> node.name().equals(name)).findFirst();
  }

  private static NodeList list(ClusterApi from) throws IOException, InterruptedException {
    return Json.readReply(ClusterApi.await(from.get("nodes", Map.of())), NodeList.class);
  }

  private void change(String verb, Object body) throws IOException, InterruptedException {
    byte[] agreed =
        patiently(
            () -> post(api, "nodes/" + verb, body),
            "waiting for the map's keepers",
            "the map cannot be changed until most of its keepers are up");
    folder = folder.adopt(Json.readReply(agreed, ClusterMap.class));
  }

  private static byte[] post(ClusterApi to, String path, Object body)
      throws IOException, InterruptedException {
    return ClusterApi.await(to.post(path, Json.write(body).getBytes(UTF_8)));
  }

  private interface Request {
    byte[] send() throws IOException, InterruptedException;
  }

  private byte[] patiently(Request request, String waiting, String failed)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + LEADER_LIMIT.toNanos();
    while (true) {
      try {
        return request.send();
      } catch (IOException refused) {
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(failed + ": " + refused.getMessage(), refused);
        }
        pause(waiting);
      }
    }
  }

  private void pause(String note) throws InterruptedException {
    if (!note.equals(lastNote)) {
      lastNote = note;
      progress.accept(note);
    }
    Thread.sleep(POLL_MILLIS);
  }
}
