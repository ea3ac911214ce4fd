package io.fabricwise.recorder.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.server.Server;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.api.NodeList;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.access.Replies;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three servers that give their names, of which one refuses for a while. */
class HoldersTest {
  private static final String BUSY = "recorder-1";

  private final List<Server> servers = new ArrayList<>();
  private final AtomicInteger refusalsLeft = new AtomicInteger(Integer.MAX_VALUE);
  private volatile String stateOfTheBusyOne = "up";
  private ClusterFolder folder;

  @BeforeEach
  void serve(@TempDir Path directory) throws IOException {
    folder = LocalCluster.create(directory, 3);
    for (ClusterFolder.Node node : folder.nodes()) {
      File pem = folder.asNode(node.name()).credential().toFile();
      servers.add(
          Server.builder()
              .port(new InetSocketAddress(node.host(), node.port()), SessionProtocol.HTTPS)
              .tls(TlsKeyPair.of(pem, pem))
              .service("/v1/nodes", (_, _) -> Replies.json(HttpStatus.OK, nodes()))
              .service("/v1/name", (_, _) -> nameOf(node.name()))
              .build());
      servers.getLast().start().join();
    }
  }

  @AfterEach
  void stop() {
    servers.forEach(Server::close);
  }

  private NodeList nodes() {
    return new NodeList(
        1,
        folder.names().stream()
            .map(
                name ->
                    new NodeList.Node(
                        name,
                        "",
                        name.equals(BUSY) ? stateOfTheBusyOne : "up",
                        false,
                        1,
                        0,
                        "no",
                        1,
                        null))
            .toList());
  }

  private HttpResponse nameOf(String node) {
    return node.equals(BUSY) && refusalsLeft.getAndDecrement() > 0
        ? Replies.problem(HttpStatus.SERVICE_UNAVAILABLE, "not now")
        : Replies.json(HttpStatus.OK, node);
  }

  private Holders holders(Duration patience) {
    return new Holders(folder, ClusterApi.to(folder), patience);
  }

  private static Holders.Replies<String> namesFrom(Holders holders, boolean mayLack)
      throws InterruptedException {
    return holders.askAll(
        "tor",
        Set.of(),
        node -> List.of(Json.read(Holders.get(node, "name", Map.of()), String.class)),
        _ -> mayLack);
  }

  @ParameterizedTest
  @ValueSource(strings = {"up", "down"})
  void oneThatFailsIsAwaitedOnlyIfItMayHaveKeptMore(String state) throws Exception {
    stateOfTheBusyOne = state;
    Holders holders = holders(Duration.ofMinutes(1));

    assertThat(namesFrom(holders, false).all()).isNotEmpty().doesNotContain(BUSY);
    refusalsLeft.set(3);
    assertThat(namesFrom(holders, true).all()).hasSize(3).contains(BUSY);
    assertThat(holders.passedOver()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"up, true", "catching_up, false"})
  void andIsNamedIfItGoesOnFailing(String state, boolean wasUp) throws Exception {
    stateOfTheBusyOne = state;
    Holders holders = holders(Duration.ofMillis(1));

    assertThat(namesFrom(holders, true).unheard()).contains(BUSY);
    assertThat(holders.passedOver()).containsEntry(BUSY, wasUp);
  }
}
