package io.fabricwise.recorder.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionsTest {
  private final Set<String> revoked = new HashSet<>();
  private Instant now = Instant.now();
  @TempDir Path folder;
  private ClusterFolder cluster;
  private Sessions node;

  @BeforeEach
  void makeCluster() throws Exception {
    cluster = LocalCluster.create(folder.resolve("cluster"), 1);
    node = signingWith(cluster.asNode("recorder-0"));
  }

  private Sessions signingWith(ClusterFolder signer) {
    return new Sessions(signer, revoked::contains, () -> now);
  }

  private String ticket(Sessions issuer, Duration credentialLife) {
    return issuer
        .issue(new Caller(new Grant("ana", Role.ADMIN, List.of()), "a1", now.plus(credentialLife)))
        .secret();
  }

  private String token(Sessions issuer) throws Exception {
    return issuer.redeem(ticket(issuer, Duration.ofDays(9))).orElseThrow();
  }

  @Test
  void aTicketExpires() throws Exception {
    String ticket = ticket(node, Duration.ofDays(9));
    now = now.plus(Sessions.TICKET_LIFE).plusSeconds(1);
    assertThat(node.redeem(ticket)).isEmpty();
  }

  @Test
  void aSessionIsAReadersAndEndsInTimeOrWithItsCredential() throws Exception {
    String token = token(node);
    String brief = node.redeem(ticket(node, Duration.ofMinutes(1))).orElseThrow();

    now = now.plusSeconds(61);
    assertThat(node.holderOf(token).orElseThrow().grant().role()).isEqualTo(Role.READER);
    assertThat(node.holderOf(brief)).isEmpty();

    now = now.plus(Sessions.SESSION_LIFE);
    assertThat(node.holderOf(token)).isEmpty();
  }

  @Test
  void aLaterSessionEndsLaterEvenInItsCredentialsLastHour() throws Exception {
    Instant end = now.plus(Duration.ofHours(1));
    String first = node.redeem(ticket(node, Duration.between(now, end))).orElseThrow();
    now = now.plusMillis(1);
    String second = node.redeem(ticket(node, Duration.between(now, end))).orElseThrow();

    assertThat(node.holderOf(second).orElseThrow().expires())
        .isAfter(node.holderOf(first).orElseThrow().expires())
        .isBetween(end.minusSeconds(4), end);
  }

  @Test
  void onlyAnUnrevokedNodeOfThisClusterCanSign() throws Exception {
    ClusterFolder foreign = LocalCluster.create(folder.resolve("foreign"), 1);
    assertThat(node.holderOf(token(signingWith(foreign.asNode("recorder-0"))))).isEmpty();
    assertThat(node.holderOf(token(signingWith(cluster)))).isEmpty();

    String token = token(node);
    assertThat(node.holderOf(token)).isPresent();
    revoked.add(
        Credential.serial(Credential.readCertificate(cluster.asNode("recorder-0").credential())));
    assertThat(node.holderOf(token)).isEmpty();
  }

  @Test
  void anAlteredTokenIsNobodys() throws Exception {
    String token = token(node);
    for (String bad :
        List.of("", "a.b.c", "..", "%.%.%", "e30" + token.substring(token.indexOf('.')))) {
      assertThat(node.holderOf(bad)).as(bad).isEmpty();
    }
  }
}
