package io.fabricwise.recorder.api;

import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.access.Gate;
import io.fabricwise.recorder.access.Replies;
import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import javax.net.ssl.X509TrustManager;

/** The routes by which a node's certificate is replaced while it serves. */
public final class CredentialsApi {
  private static final String ALGORITHM = "SHA256withECDSA";

  private final ClusterFolder folder;
  private final Gate gate;
  private final Streams streams;

  /** The folder's credential is the node's. */
  public CredentialsApi(ClusterFolder folder, Gate gate, Streams streams) {
    this.folder = folder;
    this.gate = gate;
    this.streams = streams;
  }

  public void addTo(ServerBuilder server) {
    post(server, "/v1/nodes/credential", (_, body) -> install(body.path("pem").asText()));
    post(
        server,
        "/v1/nodes/reconnect",
        (context, body) ->
            reconnect(context, body.path("name").asText(), body.path("serial").asText()));
  }

  private static void post(
      ServerBuilder server, String path, BiConsumer<ServiceRequestContext, JsonNode> handler) {
    server
        .route()
        .post(path)
        .maxRequestLength(64 << 10)
        .build(
            (context, request) ->
                HttpResponse.of(
                    request
                        .aggregate()
                        .thenApplyAsync(
                            whole -> {
                              handler.accept(context, Json.tree(whole.content().array()));
                              return Replies.json(HttpStatus.OK, Map.of());
                            },
                            Thread::startVirtualThread)
                        .exceptionally(Routes::failure)));
  }

  /** Anything but a working credential for this very node would cut it off. */
  private void install(String pem) {
    Credential given = Credential.parse(pem, "the credential");
    try {
      X509Certificate held = Credential.readCertificate(folder.credential());
      ((X509TrustManager) folder.tls().trust())
          .checkClientTrusted(new X509Certificate[] {given.certificate()}, "EC");
      require(
          List.copyOf(held.getSubjectAlternativeNames())
              .equals(
                  List.copyOf(
                      requireNonNullElse(
                          given.certificate().getSubjectAlternativeNames(), List.<List<?>>of()))),
          "that is not a credential of %s",
          streams.self());
      require(isPair(given), "its private key does not go with its certificate");
      require(
          !gate.isRevoked(Credential.serial(given.certificate())),
          "that credential has been revoked");
      given.write(folder.credential());
    } catch (GeneralSecurityException invalid) {
      throw new BadInputException(
          "the credential is not valid here: " + invalid.getMessage(), invalid);
    } catch (IOException failure) {
      throw new Routes.NotNowException("cannot write " + folder.credential() + ": " + failure);
    }
  }

  private static boolean isPair(Credential credential) throws GeneralSecurityException {
    Signature signature = Signature.getInstance(ALGORITHM);
    signature.initSign(credential.key());
    byte[] signed = signature.sign();
    signature.initVerify(credential.certificate());
    return signature.verify(signed);
  }

  private void reconnect(ServiceRequestContext context, String name, String serial) {
    boolean renewed = gate.keepOnly(name, serial, context);
    // A node calls itself only now and then, so there may be no new connection to wait for.
    if ((!renewed && !name.equals(streams.self()))
        || streams.nodes().stream().noneMatch(node -> node.name().equals(name) && node.up())) {
      throw new Routes.NotNowException(name + " has not yet connected with its new certificate");
    }
  }
}
