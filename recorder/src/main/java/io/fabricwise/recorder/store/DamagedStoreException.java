package io.fabricwise.recorder.store;

import java.io.IOException;

/**
 * The store is damaged in a way that only {@link StoreFolder#setAside} and a refill can put right.
 */
public final class DamagedStoreException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedStoreException(String problem) {
    super("the store is damaged: " + problem);
  }

  DamagedStoreException(Throwable cause) {
    super("the store is damaged: " + cause.getMessage(), cause);
  }
}
