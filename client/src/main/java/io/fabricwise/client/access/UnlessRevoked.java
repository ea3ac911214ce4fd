package io.fabricwise.client.access;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts what the authority signed, but no server that is known to be revoked. A revoked client
 * passes here, so that the server can tell it why it is turned away.
 */
final class UnlessRevoked extends X509ExtendedTrustManager {
  private final X509ExtendedTrustManager signed;
  private final KnownRevocations revoked;

  UnlessRevoked(X509ExtendedTrustManager signed, KnownRevocations revoked) {
    this.signed = signed;
    this.revoked = revoked;
  }

  private void checkNotRevoked(X509Certificate[] chain) throws CertificateException {
    if (revoked.serials().contains(Credential.serial(chain[0]))) {
      throw new CertificateException("its certificate has been revoked");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    signed.checkServerTrusted(chain, type);
    checkNotRevoked(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    signed.checkServerTrusted(chain, type, socket);
    checkNotRevoked(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    signed.checkServerTrusted(chain, type, engine);
    checkNotRevoked(chain);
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
