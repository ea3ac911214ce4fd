package io.fabricwise.client.access;

import io.fabricwise.model.BadInputException;
import io.grpc.netty.shaded.io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Decides whom an outbound connection may talk to: a server whose certificate the authority signed,
 * for this cluster and with the rights to serve, and that has neither expired nor been revoked.
 *
 * <p>A client needs only the signature here, so that the server can tell it why it is turned away.
 */
public final class ClusterTrust extends X509ExtendedTrustManager
    implements ResumableX509ExtendedTrustManager {
  private final X509ExtendedTrustManager signed;
  private final String clusterId;
  private final Predicate<Grant> mayServe;
  private final KnownRevocations revoked;
  private final BiConsumer<SSLEngine, Identity> onTrusted;

  ClusterTrust(
      X509ExtendedTrustManager signed,
      String clusterId,
      Predicate<Grant> mayServe,
      KnownRevocations revoked,
      BiConsumer<SSLEngine, Identity> onTrusted) {
    this.signed = signed;
    this.clusterId = clusterId;
    this.mayServe = mayServe;
    this.revoked = revoked;
    this.onTrusted = onTrusted;
  }

  /** The same, but it tells of each server that it has let through a handshake. */
  public ClusterTrust telling(BiConsumer<SSLEngine, Identity> listener) {
    return new ClusterTrust(signed, clusterId, mayServe, revoked, listener);
  }

  /** The server at the other end of a finished handshake. */
  public Identity serverOf(SSLSession session) throws SSLPeerUnverifiedException {
    return Identity.of((X509Certificate) session.getPeerCertificates()[0], clusterId).orElseThrow();
  }

  /** A connection can outlive the certificate that it began with. This reads no file. */
  public boolean hasEnded(Identity server) {
    return server.howEnded(revoked::contains).isPresent();
  }

  private Identity checkAtHandshake(X509Certificate certificate) throws CertificateException {
    Identity server;
    try {
      server =
          Identity.of(certificate, clusterId)
              .orElseThrow(
                  () -> new CertificateException("its certificate is not of this cluster"));
    } catch (BadInputException unreadable) {
      throw new CertificateException(unreadable.getMessage(), unreadable);
    }
    if (!mayServe.test(server.grant())) {
      throw new CertificateException(
          "its certificate has the role "
              + server.grant().role().word()
              + ", and may not serve here");
    }
    Set<String> serials = revoked.serials();
    Optional<String> ended = server.howEnded(serials::contains);
    if (ended.isPresent()) {
      throw new CertificateException("its certificate has " + ended.get());
    }
    return server;
  }

  @Override
  public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    checkAtHandshake(chain[0]);
  }

  @Override
  public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine) {
    // Its signature was checked when the session began.
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    signed.checkServerTrusted(chain, type);
    checkAtHandshake(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    signed.checkServerTrusted(chain, type, socket);
    checkAtHandshake(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    signed.checkServerTrusted(chain, type, engine);
    onTrusted.accept(engine, checkAtHandshake(chain[0]));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    signed.checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    signed.checkClientTrusted(chain, type, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    signed.checkClientTrusted(chain, type, engine);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return signed.getAcceptedIssuers();
  }
}
