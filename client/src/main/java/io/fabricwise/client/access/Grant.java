package io.fabricwise.client.access;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Glob;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a certificate says of its holder. It is written as URIs among the certificate's alternative
 * names, each with the cluster's id, so that other certificates of a shared authority grant
 * nothing.
 *
 * @param devices for a device credential, the names that it may write, with {@code *} and {@code ?}
 */
public record Grant(String name, Role role, List<String> devices) {
  private static final int URI_NAME = 6;
  private static final List<String> CLAIMS = List.of("name:", "role:", "device:");

  public Grant {
    require(
        name.matches("\\w[\\w.@-]{0,63}"),
        "a credential's name has up to 64 letters, digits and . _ @ -");
    require(
        (role == Role.DEVICE) != devices.isEmpty(),
        "a device credential, and no other, names its devices");
    devices = List.copyOf(devices);
  }

  public boolean mayWriteAll() {
    return role == Role.ADMIN || devices.contains("*");
  }

  public boolean mayWrite(String device) {
    if (role == Role.ADMIN) {
      return true;
    }
    for (String pattern : devices) {
      if (Glob.matches(pattern, device)) {
        return true;
      }
    }
    return false;
  }

  List<String> uris(String clusterId) {
    return Stream.concat(
            Stream.of("name:" + name, "role:" + role.word()),
            devices.stream().map(pattern -> "device:" + URLEncoder.encode(pattern, UTF_8)))
        .map(claim -> prefix(clusterId) + claim)
        .toList();
  }

  /** Empty for a certificate that was not issued for this cluster. Does not check the signature. */
  public static Optional<Grant> of(X509Certificate certificate, String clusterId) {
    // A later format says so in a claim. That, like any new claim, may narrow the others.
    for (String claim : claims(certificate, prefix(clusterId))) {
      require(
          CLAIMS.stream().anyMatch(claim::startsWith),
          "a later release issued this credential: this one does not know its '%s'",
          claim);
    }
    List<String> names = claims(certificate, prefix(clusterId) + "name:");
    List<String> roles = claims(certificate, prefix(clusterId) + "role:");
    return names.size() == 1 && roles.size() == 1
        ? Optional.of(
            new Grant(
                names.get(0),
                Role.parse(roles.get(0)),
                claims(certificate, prefix(clusterId) + "device:")))
        : Optional.empty();
  }

  private static List<String> claims(X509Certificate certificate, String prefix) {
    try {
      return Objects.requireNonNullElse(
              certificate.getSubjectAlternativeNames(), List.<List<?>>of())
          .stream()
          .filter(name -> name.get(0).equals(URI_NAME))
          .map(name -> name.get(1).toString())
          .filter(uri -> uri.startsWith(prefix))
          .map(uri -> URLDecoder.decode(uri.substring(prefix.length()), UTF_8))
          .toList();
    } catch (CertificateParsingException e) {
      throw new BadInputException("a certificate's names cannot be read", e);
    }
  }

  private static String prefix(String clusterId) {
    return "urn:fabricwise:" + clusterId + ":";
  }
}
