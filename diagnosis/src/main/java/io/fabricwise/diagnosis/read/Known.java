package io.fabricwise.diagnosis.read;

import java.util.List;

/** What a stage found. It may be relied on only if it lacked nothing. */
public record Known<T>(T value, List<MissingEvidence> lacks) {
  public Known {
    lacks = List.copyOf(lacks);
  }

  public static <T> Known<T> fully(T value) {
    return new Known<>(value, List.of());
  }
}
