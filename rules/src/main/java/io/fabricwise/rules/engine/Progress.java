package io.fabricwise.rules.engine;

import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Works out what an app may say it has sent. Without that statement, diagnosis cannot tell an
 * output that a bug left out from one that is on its way. A statement only moves forward, and never
 * passes work that is still held back. Confined to one thread.
 */
public final class Progress {
  private static final String EVERY = "*";

  private record Commit(long through, BooleanSupplier sent) {}

  private final Deque<Commit> unsent = new ArrayDeque<>();
  private long stated = Long.MIN_VALUE;

  /**
   * Notes a {@linkplain Engine#commit commit}.
   *
   * @param through a cluster time; the engine has had every input stamped up to it
   * @param sent whether all that the commit reported has been recorded, or sent to its switch
   */
  public void committed(long through, BooleanSupplier sent) {
    unsent.add(new Commit(through, sent));
  }

  /** The tuple to insert on the app's device, with the clock as its source, if there is news. */
  public Optional<Tuple> statement() {
    long before = stated;
    while (!unsent.isEmpty() && unsent.element().sent().getAsBoolean()) {
      stated = Math.max(stated, unsent.remove().through());
    }
    return stated == before
        ? Optional.empty()
        : Optional.of(tuple(Relations.SENT, "switch", stated));
  }

  /** A switch's statement that it has applied all that any app had sent it by a cluster time. */
  public static Tuple applied(long through) {
    return tuple(Relations.APPLIED, "app", through);
  }

  private static Tuple tuple(String relation, String peer, long through) {
    return Tuple.of(relation, Map.of(peer, EVERY), Map.of("through", through));
  }
}
