package io.fabricwise.simulator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrpcLinksTest {
  @Test
  void aShareTurnsAwayACredentialOnceItIsRevoked(@TempDir Path folder) throws Exception {
    ClusterFolder cluster = LocalCluster.create(folder.resolve("cluster"), 1);
    Credential theirs =
        cluster
            .authority()
            .issue(new Grant("old", Role.DEVICE, List.of("*")), null, Duration.ofDays(1));
    List<HostAndPort> addresses =
        LocalCluster.members(2).stream()
            .map(free -> HostAndPort.fromParts(free.host(), free.port()))
            .toList();
    try (GrpcLinks _ = new GrpcLinks(cluster, addresses, 0, request -> request);
        GrpcLinks caller =
            new GrpcLinks(
                cluster.share(folder.resolve("old"), theirs), addresses, 1, request -> request)) {
      assertThat(caller.send(0, new byte[] {7}).join()).containsExactly(7);

      KnownRevocations.in(cluster.path()).add(List.of(Credential.serial(theirs.certificate())));

      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () ->
                  caller
                      .send(0, new byte[0])
                      .handle((_, error) -> String.valueOf(error))
                      .join()
                      .contains("has ended"));
    }
  }
}
