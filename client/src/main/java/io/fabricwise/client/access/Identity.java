package io.fabricwise.client.access;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Who is at the other end of a connection. Servers and clients judge each other by this alike.
 *
 * @param serial of the certificate whose revocation ends it
 */
public record Identity(Grant grant, String serial, Instant expires) {
  /** Empty for a certificate that was not issued for this cluster. Does not check the signature. */
  public static Optional<Identity> of(X509Certificate certificate, String clusterId) {
    return Grant.of(certificate, clusterId)
        .map(
            grant ->
                new Identity(
                    grant, Credential.serial(certificate), certificate.getNotAfter().toInstant()));
  }

  /** Empty while it is valid. Otherwise it has "been revoked", or "expired". */
  public Optional<String> howEnded(Predicate<String> revoked) {
    if (revoked.test(serial)) {
      return Optional.of("been revoked");
    }
    return Instant.now().isBefore(expires) ? Optional.empty() : Optional.of("expired");
  }
}
