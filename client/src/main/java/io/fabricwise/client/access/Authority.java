package io.fabricwise.client.access;

import static io.fabricwise.model.Checks.require;

import com.google.common.net.InetAddresses;
import io.fabricwise.model.BadInputException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Signs a cluster's credentials, and keeps their certificates so that they can be revoked by name.
 */
public final class Authority {
  /**
   * The name that a simulator's shares know each other by. No recorder can have it as its address.
   */
  public static final String SIMULATOR_HOST = "simulator.fabricwise.invalid";

  public static final Duration DEFAULT_LIFE = Duration.ofDays(730);

  private static final Duration OWN_LIFE = Duration.ofDays(7300);

  /** Devices' clocks may be far behind. */
  private static final Duration BACKDATED = Duration.ofDays(1);

  /** Java reads no handshake message over 32 KiB, and a session's ticket holds the certificate. */
  private static final int MAX_PEM_BYTES = 42_000;

  private static final int KEY_CERT_SIGN = 5;

  private static final String KEY_FILE = "authority.pem";

  private final Path folder;
  private final String clusterId;
  private final Credential own;

  private Authority(Path folder, String clusterId, Credential own) {
    this.folder = folder;
    this.clusterId = clusterId;
    this.own = own;
  }

  /** Starts an authority in a new folder: the operator's own if one is given. */
  public static Authority create(Path folder, String clusterId, @Nullable Credential operators)
      throws IOException {
    if (operators != null) {
      checkCanSign(operators);
    }
    Credential own =
        operators != null
            ? operators
            : sign(
                "Fabricwise " + clusterId,
                null,
                Instant.now().plus(OWN_LIFE),
                certificate -> {
                  certificate.addExtension(
                      Extension.basicConstraints, true, new BasicConstraints(0));
                  certificate.addExtension(
                      Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
                });
    own.write(folder.resolve(KEY_FILE));
    return new Authority(folder, clusterId, own);
  }

  /** Otherwise its certificates would be issued, and then refused by every connection. */
  private static void checkCanSign(Credential authority) throws IOException {
    X509Certificate certificate = authority.certificate();
    require(certificate.getBasicConstraints() >= 0, "that certificate is not a CA's");
    boolean[] usage = certificate.getKeyUsage();
    require(usage == null || usage[KEY_CERT_SIGN], "that CA's key usage lacks keyCertSign");
    X509Certificate trial = sign("trial", authority, Instant.now(), unused -> {}).certificate();
    try {
      certificate.checkValidity();
      trial.verify(certificate.getPublicKey());
    } catch (CertificateExpiredException | CertificateNotYetValidException e) {
      throw new BadInputException("that CA's certificate is not valid now: " + e.getMessage(), e);
    } catch (GeneralSecurityException e) {
      throw new BadInputException("that CA's private key does not go with its certificate", e);
    }
  }

  public static Authority open(Path folder, String clusterId) throws IOException {
    require(
        Files.exists(folder.resolve(KEY_FILE)),
        "credentials are managed from the folder that the cluster was made in, and %s is not there",
        folder);
    return new Authority(folder, clusterId, Credential.read(folder.resolve(KEY_FILE)));
  }

  public X509Certificate certificate() {
    return own.certificate();
  }

  /**
   * A node's credential serves connections as its host. One that may write every device serves as
   * {@link #SIMULATOR_HOST}. No other can serve.
   */
  public Credential issue(Grant grant, @Nullable String nodeHost, Duration life)
      throws IOException {
    String host = grant.mayWriteAll() ? SIMULATOR_HOST : nodeHost;
    List<GeneralName> names = new ArrayList<>();
    grant
        .uris(clusterId)
        .forEach(uri -> names.add(new GeneralName(GeneralName.uniformResourceIdentifier, uri)));
    List<KeyPurposeId> purposes = new ArrayList<>(List.of(KeyPurposeId.id_kp_clientAuth));
    if (host != null) {
      names.add(
          new GeneralName(
              InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName,
              host));
      purposes.add(KeyPurposeId.id_kp_serverAuth);
    }
    Credential credential =
        sign(
            grant.name(),
            own,
            Instant.now().plus(life),
            certificate -> {
              certificate.addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(names.toArray(GeneralName[]::new)));
              certificate.addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new)));
              certificate.addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
              certificate.addExtension(Extension.authorityKeyIdentifier, false, ownKeyId());
            });
    int size = Credential.pem(credential.certificate()).length();
    require(
        size <= MAX_PEM_BYTES,
        "a certificate that names these %s devices takes %s bytes, and only %s fit in a handshake: use patterns such as 'tor-*', or several credentials",
        grant.devices().size(),
        size,
        MAX_PEM_BYTES);
    PrivateFiles.replace(
        fileOf(credential.certificate()), Credential.pem(credential.certificate()));
    return credential;
  }

  /** A CA chooses its key's identifier freely, and a certificate's issuer is looked up by it. */
  private AuthorityKeyIdentifier ownKeyId() throws IOException, GeneralSecurityException {
    byte[] stated = own.certificate().getExtensionValue(Extension.subjectKeyIdentifier.getId());
    return stated == null
        ? new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.certificate().getPublicKey())
        : new AuthorityKeyIdentifier(
            SubjectKeyIdentifier.getInstance(JcaX509ExtensionUtils.parseExtensionValue(stated))
                .getKeyIdentifier());
  }

  /** Every certificate that was issued, by name and then expiry. */
  public List<Identity> issued() throws IOException {
    List<Identity> issued = new ArrayList<>();
    try (var files = Files.newDirectoryStream(folder, "*.crt")) {
      for (Path file : files) {
        issued.add(Identity.of(Credential.readCertificate(file), clusterId).orElseThrow());
      }
    }
    issued.sort(
        Comparator.comparing((Identity each) -> each.grant().name())
            .thenComparing(Identity::expires)
            .thenComparing(Identity::serial));
    return issued;
  }

  public List<String> serialsOf(String name) throws IOException {
    return issued().stream()
        .filter(each -> each.grant().name().equals(name))
        .map(Identity::serial)
        .toList();
  }

  /**
   * By the authority's own record of this very certificate: a holder can write anything in its
   * file.
   */
  public Optional<Identity> recordOf(X509Certificate shown) throws IOException {
    Path file = fileOf(shown);
    return Files.exists(file) && Credential.readCertificate(file).equals(shown)
        ? Identity.of(shown, clusterId)
        : Optional.empty();
  }

  private Path fileOf(X509Certificate certificate) {
    return folder.resolve(Credential.serial(certificate) + ".crt");
  }

  private interface Extensions {
    void addTo(X509v3CertificateBuilder certificate) throws IOException, GeneralSecurityException;
  }

  /** Makes a key and its certificate, which is self-signed if there is no issuer. */
  private static Credential sign(
      String name, @Nullable Credential issuer, Instant expires, Extensions extensions)
      throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      X500Principal subject = new X500Principal("CN=" + name);
      X509v3CertificateBuilder certificate =
          new JcaX509v3CertificateBuilder(
              issuer == null ? subject : issuer.certificate().getSubjectX500Principal(),
              new BigInteger(127, new SecureRandom()),
              Date.from(Instant.now().minus(BACKDATED)),
              Date.from(expires),
              subject,
              keys.getPublic());
      certificate.addExtension(
          Extension.subjectKeyIdentifier,
          false,
          new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
      extensions.addTo(certificate);
      PrivateKey signer = issuer == null ? keys.getPrivate() : issuer.key();
      String algorithm = signer.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
      return new Credential(
          new JcaX509CertificateConverter()
              .getCertificate(
                  certificate.build(new JcaContentSignerBuilder(algorithm).build(signer))),
          keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new BadInputException("the authority's key must be RSA or ECDSA: " + e.getMessage(), e);
    }
  }
}
