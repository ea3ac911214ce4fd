package io.fabricwise.client.access;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.model.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A certificate and its private key. They share one PEM file, so that rotation replaces both at
 * once.
 */
public record Credential(X509Certificate certificate, PrivateKey key) {
  public static Credential read(Path file) throws IOException {
    return parse(textOf(file), file.toString());
  }

  /** {@code source} names the text in errors. */
  public static Credential parse(String text, String source) {
    X509Certificate certificate = certificateIn(text, source);
    try {
      return new Credential(
          certificate,
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(block(text, source, "PRIVATE KEY"))));
    } catch (GeneralSecurityException e) {
      throw new BadInputException(source + ": its private key does not go with its certificate", e);
    }
  }

  public static X509Certificate readCertificate(Path file) throws IOException {
    return certificateIn(textOf(file), file.toString());
  }

  private static String textOf(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }

  private static X509Certificate certificateIn(String text, String source) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(block(text, source, "CERTIFICATE")));
    } catch (GeneralSecurityException e) {
      throw new BadInputException(source + ": its certificate cannot be read", e);
    }
  }

  public void write(Path file) throws IOException {
    PrivateFiles.replace(file, text());
  }

  /** What its file holds, key included. */
  public String text() {
    return pem(certificate) + pem("PRIVATE KEY", key.getEncoded());
  }

  public static String pem(X509Certificate certificate) {
    try {
      return pem("CERTIFICATE", certificate.getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** How revocations name a certificate. */
  public static String serial(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  private static String pem(String label, byte[] bytes) {
    return "-----BEGIN "
        + label
        + "-----\n"
        + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes)
        + "\n-----END "
        + label
        + "-----\n";
  }

  private static byte[] block(String text, String source, String label) {
    Matcher block = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END").matcher(text);
    require(block.find(), "%s has no 'BEGIN %s' block", source, label);
    try {
      return Base64.getMimeDecoder().decode(block.group(1));
    } catch (IllegalArgumentException e) {
      throw new BadInputException(source + ": its '" + label + "' block is damaged", e);
    }
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().toString();
  }
}
