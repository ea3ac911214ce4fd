package io.fabricwise.cli.common;

import io.fabricwise.model.codec.Json;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import javax.net.ssl.SSLContext;

/** Sets up JSON and TLS on other cores while the arguments are parsed. Nothing waits for it. */
public final class WarmUp {
  private WarmUp() {}

  public static void start() {
    Thread.ofPlatform().daemon().start(() -> Json.prepare(Object.class));
    Thread.ofPlatform().daemon().start(WarmUp::tls);
  }

  private static void tls() {
    try {
      // The first key of a curve builds that curve's tables.
      KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
      keys.initialize(new ECGenParameterSpec("secp256r1"));
      keys.generateKeyPair();
      SSLContext.getInstance("TLSv1.3");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
