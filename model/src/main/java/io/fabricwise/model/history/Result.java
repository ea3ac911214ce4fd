package io.fabricwise.model.history;

import java.util.List;

/** What a read found. The items are all that there are wherever the coverage says so. */
public record Result<T>(List<T> items, Coverage coverage) {
  private static final Coverage TOO_LARGE = new Coverage(List.of(), List.of(new Coverage.Hole(0, Long.MAX_VALUE, Reason.TOO_LARGE)), false);

public Result {
    items = List.copyOf(items);
  }

  /** No replica gave it, since it would take more memory than a request may. */
public static <T> Result<T> tooLarge() { return new Result<>(List.of(), TOO_LARGE); }

public boolean hasOverflowed() { return coverage.equals(TOO_LARGE); }

public static <T> Result<T> unreachable() {
    return new Result<>(List.of(), Coverage.UNREACHABLE);
  }
}
