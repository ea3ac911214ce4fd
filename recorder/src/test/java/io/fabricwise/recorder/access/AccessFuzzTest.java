package io.fabricwise.recorder.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;

/** Session tokens, which anyone can send, and the files that credentials are kept in. */
class AccessFuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() throws Exception {
    Path folder = scratchFolder();
    ClusterFolder cluster = LocalCluster.create(folder.resolve("cluster"), 1);
    Instant now = Instant.now();
    Sessions sessions = new Sessions(cluster.asNode("recorder-0"), _ -> false, () -> now);
    Caller ana = new Caller(new Grant("ana", Role.ADMIN, List.of()), "a1", now.plusSeconds(60));
    String token = sessions.redeem(sessions.issue(ana).secret()).orElseThrow();
    Caller holder = sessions.holderOf(token).orElseThrow();
    Target.Reader<String> signIn =
        text -> sessions.holderOf(text).ifPresent(caller -> assertThat(caller).isEqualTo(holder));
    String[] parts = token.split("\\.");
    Path file = folder.resolve("credential.pem");
    return List.of(
        Target.ofText("session-token", signIn, token).slow(),
        // Base 64 hides a certificate's structure from the fuzzer.
        Target.of(
                "session-signer",
                signer -> signIn.read(String.join(".", parts[0], base64(signer), parts[2])),
                () -> List.of(Base64.getUrlDecoder().decode(parts[1])))
            .slow(),
        Target.of(
                "credential",
                input ->
                    Grant.of(Credential.read(Files.write(file, input)).certificate(), cluster.id()),
                () -> List.of(Files.readAllBytes(cluster.credential())))
            .slow());
  }

  private static String base64(byte[] bytes) {
    return Base64.getUrlEncoder().encodeToString(bytes);
  }
}
