package io.fabricwise.rules.plan;

import io.fabricwise.model.Value;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A costly function that remembers its last result. A fan-out makes the same call for each of
 * dozens of devices. Threads may share it: a lost result is only computed again.
 */
final class LastCall implements Function<Value[], @Nullable Value> {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Made(Value[] arguments, @Nullable Value result) {}

  private final Function<Value[], @Nullable Value> function;
  private @Nullable Made last;

  LastCall(Function<Value[], @Nullable Value> function) {
    this.function = function;
  }

  /** Keeps the array. */
  @Override
  public @Nullable Value apply(Value[] arguments) {
    Made made = last;
    if (made == null || !Arrays.equals(made.arguments(), arguments)) {
      made = new Made(arguments, function.apply(arguments));
      last = made;
    }
    return made.result();
  }
}
