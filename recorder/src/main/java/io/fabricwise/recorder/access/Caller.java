package io.fabricwise.recorder.access;

import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Identity;
import java.time.Instant;

/** Who made a request. The serial number is that of the certificate whose revocation ends it. */
record Caller(Grant grant, String serial, Instant expires) {
  static Caller of(Identity shown) {
    return new Caller(shown.grant(), shown.serial(), shown.expires());
  }

  Identity identity() {
    return new Identity(grant, serial, expires);
  }
}
