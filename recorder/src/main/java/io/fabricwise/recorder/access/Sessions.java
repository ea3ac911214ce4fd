package io.fabricwise.recorder.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Role;
import io.fabricwise.model.codec.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Signs browsers in. A <em>ticket</em> is a random secret that only its node knows, which makes it
 * easy to use up. It buys a <em>token</em>, {@code claims.certificate.signature}, signed with that
 * node's key, so every node can check it and none has to store it.
 */
final class Sessions {
  static final Duration TICKET_LIFE = Duration.ofMinutes(5);
  static final Duration SESSION_LIFE = Duration.ofHours(12);

  private static final int MAX_KEPT = 10_000;
  private static final String ALGORITHM = "SHA256withECDSA";

  private final SecureRandom random = new SecureRandom();
  private final Cache<String, Ticket> tickets = Caffeine.newBuilder().maximumSize(MAX_KEPT).build();
  private final Cache<String, Signed> checked = Caffeine.newBuilder().maximumSize(MAX_KEPT).build();
  private final ClusterFolder node;
  private final X509TrustManager trust;
  private final Predicate<String> revoked;
  private final InstantSource clock;

  record Ticket(String secret, Caller issuer, Instant expires) {}

  private record Claims(String name, String serial, Instant expires) {}

  private record Signed(Claims claims, String signerSerial) {}

  Sessions(ClusterFolder node, Predicate<String> revoked, InstantSource clock) {
    this.node = node;
    this.trust = (X509TrustManager) node.tls().trust();
    this.revoked = revoked;
    this.clock = clock;
  }

  Ticket issue(Caller issuer) {
    byte[] secret = new byte[24];
    random.nextBytes(secret);
    Ticket ticket = new Ticket(encode(secret), issuer, clock.instant().plus(TICKET_LIFE));
    tickets.put(ticket.secret(), ticket);
    return ticket;
  }

  /** Uses a ticket up. Empty if it is unknown, used or expired, or its issuer was revoked. */
  Optional<String> redeem(String secret) throws IOException, GeneralSecurityException {
    Ticket ticket = tickets.asMap().remove(secret);
    Instant now = clock.instant();
    if (ticket == null || now.isAfter(ticket.expires()) || revoked.test(ticket.issuer().serial())) {
      return Optional.empty();
    }
    Caller issuer = ticket.issuer();
    byte[] claims =
        Json.write(
                new Claims(
                    issuer.grant().name(), issuer.serial(), endOfSession(now, issuer.expires())))
            .getBytes(StandardCharsets.UTF_8);
    Credential own = Credential.read(node.credential());
    Signature signature = Signature.getInstance(ALGORITHM);
    signature.initSign(own.key());
    signature.update(claims);
    return Optional.of(
        String.join(
            ".", encode(claims), encode(own.certificate().getEncoded()), encode(signature.sign())));
  }

  /**
   * The expiry also {@linkplain SignOuts names} the session, so a later one must end later. Near
   * the credential's own end, each therefore stops short by a thousandth of what is left.
   */
  private static Instant endOfSession(Instant now, Instant credentialEnds) {
    Duration left = Duration.between(now, credentialEnds);
    return Comparators.min(now.plus(SESSION_LIFE), credentialEnds.minus(left.dividedBy(1_000)));
  }

  /** The reader that a token stands for, whatever its issuer's role; empty once it has ended. */
  Optional<Caller> holderOf(String token) {
    return Optional.ofNullable(checked.get(token, this::verify))
        .filter(signed -> !revoked.test(signed.signerSerial()))
        .map(Signed::claims)
        .filter(claims -> !revoked.test(claims.serial()))
        .filter(claims -> clock.instant().isBefore(claims.expires()))
        .map(
            claims ->
                new Caller(
                    new Grant(claims.name(), Role.READER, List.of()),
                    claims.serial(),
                    claims.expires()));
  }

  private @Nullable Signed verify(String token) {
    String[] parts = token.split("\\.");
    if (parts.length != 3) {
      return null;
    }
    try {
      byte[] claims = decode(parts[0]);
      X509Certificate signer =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(decode(parts[1])));
      trust.checkClientTrusted(new X509Certificate[] {signer}, "EC");
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(signer);
      signature.update(claims);
      return signature.verify(decode(parts[2]))
              && Grant.of(signer, node.id()).filter(grant -> grant.role() == Role.NODE).isPresent()
          ? new Signed(Json.read(claims, Claims.class), Credential.serial(signer))
          : null;
    } catch (GeneralSecurityException | IllegalArgumentException notOurs) {
      return null;
    }
  }

  private static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static byte[] decode(String text) {
    return Base64.getUrlDecoder().decode(text);
  }
}
