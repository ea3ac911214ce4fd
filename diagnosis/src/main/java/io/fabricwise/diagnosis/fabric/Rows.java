package io.fabricwise.diagnosis.fabric;

import com.google.common.collect.Interner;
import io.fabricwise.rules.forwarding.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some entries that many switches may share. They are hashed once. */
final class Rows {
  static final Rows NONE = new Rows(List.of());

  final List<Entry> entries;
  private final int hash;

  private Rows(List<Entry> entries) {
    this.entries = entries;
    hash = entries.hashCode();
  }

  static Rows of(List<Entry> entries, Interner<Rows> shared) {
    return entries.isEmpty() ? NONE : shared.intern(new Rows(entries));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Rows rows && hash == rows.hash && entries.equals(rows.entries));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
