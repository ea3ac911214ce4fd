package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Tuple;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of a switch's entries at one moment. Equal slices have the same entries, and cost little to
 * compare, so those that thousands of switches share need be listed only once.
 */
public interface Slice {
  /** Null if only the store can give one of them. */
  @Nullable List<Tuple> entries();

  record Of(List<Tuple> entries) implements Slice {}
}
