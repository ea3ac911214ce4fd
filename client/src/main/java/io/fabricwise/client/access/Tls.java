package io.fabricwise.client.access;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** One end of a connection: the only authority that it trusts, and the credential that it shows. */
public record Tls(ClusterTrust trust, KeyManager identity) {
  /** It connects only to servers of this cluster whose grant passes {@code mayServe}. */
  public static Tls of(
      Path authorityFile, Path credentialFile, String clusterId, Predicate<Grant> mayServe) {
    try {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      anchors.setCertificateEntry("authority", Credential.readCertificate(authorityFile));
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(anchors);
      return new Tls(
          new ClusterTrust(
              (X509ExtendedTrustManager) trust.getTrustManagers()[0],
              clusterId,
              mayServe,
              KnownRevocations.in(authorityFile.resolveSibling(".")),
              (engine, server) -> {}),
          new FromFile(credentialFile));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public SSLContext context() {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {identity}, new TrustManager[] {trust}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Reads the file at each handshake, so that a rotated credential needs no restart. */
  private static final class FromFile extends X509ExtendedKeyManager {
    private final Path file;
    private final Map<String, Credential> bySerial = new ConcurrentHashMap<>();

    FromFile(Path file) {
      this.file = file;
      current();
    }

    private String current() {
      try {
        Credential credential = Credential.read(file);
        String serial = Credential.serial(credential.certificate());
        bySerial.putIfAbsent(serial, credential);
        return serial;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public String chooseClientAlias(
        String[] types, Principal @Nullable [] issuers, @Nullable Socket socket) {
      return current();
    }

    @Override
    public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
      return current();
    }

    @Override
    public String chooseServerAlias(
        String type, Principal @Nullable [] issuers, @Nullable Socket socket) {
      return current();
    }

    @Override
    public String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine engine) {
      return current();
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[] {current()};
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[] {current()};
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[] {requireNonNull(bySerial.get(alias)).certificate()};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return requireNonNull(bySerial.get(alias)).key();
    }
  }
}
