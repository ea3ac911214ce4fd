package io.fabricwise.model.history;

import java.util.List;

/** What a read found. The items are all that there are wherever the coverage says so. */
public record Result<T>(List<T> items, Coverage coverage) {

  public Result {
    items = List.copyOf(items);
  }

  public static <T> Result<T> tooLarge() {
    return new Result<>(List.of(), Coverage.TOO_LARGE);
  }

  public boolean hasOverflowed() {
    return coverage.equals(Coverage.TOO_LARGE);
  }

  public static <T> Result<T> unreachable() {
    return new Result<>(List.of(), Coverage.UNREACHABLE);
  }
}
