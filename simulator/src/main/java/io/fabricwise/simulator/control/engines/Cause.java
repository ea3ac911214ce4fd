package io.fabricwise.simulator.control.engines;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.RecordId;
import org.jspecify.annotations.Nullable;

/** A change that firings cite. The engine knows of an app's before the app has recorded it. */
sealed interface Cause {
  RecordId id();

  record Recorded(RecordId id) implements Cause {}

  /** A tuple that an app will record at a second. It has an id from then on. */
  final class Planned implements Cause {
    final String app;
    final double seconds;
    private @Nullable RecordId id;

    Planned(String app, double seconds) {
      this.app = app;
      this.seconds = seconds;
    }

    void recordedAs(RecordId id) {
      this.id = id;
    }

    @Override
    public RecordId id() {
      return requireNonNull(id, "an effect came before its cause");
    }
  }
}
