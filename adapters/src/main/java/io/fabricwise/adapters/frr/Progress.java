package io.fabricwise.adapters.frr;

import io.fabricwise.agent.Device;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.util.Collection;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Records how far the rules have acted on their inputs, and how far each router's table has been
 * compared with the result. Diagnosis then knows that an entry which is absent is not just late.
 */
final class Progress {
  private static final long SPACING_MICROS = 250 * Times.MILLISECOND;

  private final Device rules;
  private long inputs = -1;
  private long lastInputAt;
  private long lastRoundAt;
  private long sentThrough;
  private long sentAt;

  Progress(Device rules) {
    this.rules = rules;
  }

  /**
   * @param inputsNow how many changes the rules have taken
   */
  boolean isDue(long inputsNow, long now) {
    if (inputsNow != inputs) {
      inputs = inputsNow;
      lastInputAt = now;
    }
    return now - lastRoundAt >= SPACING_MICROS;
  }

  /**
   * Writes only what says something new.
   *
   * @param configuredThrough the time up to which the rules have every line
   * @param unsettledSince for each router with a prefix that is still changing, when that began
   */
  void state(
      long configuredThrough,
      Collection<Router> routers,
      Map<String, Long> unsettledSince,
      LongSupplier clock) {
    if (sentThrough < lastInputAt && sentThrough < configuredThrough) {
      sentThrough = configuredThrough;
      rules.insert(statement(Relations.SENT, "switch", sentThrough), Source.CLOCK);
      sentAt = clock.getAsLong();
    }
    lastRoundAt = clock.getAsLong();
    for (Router router : routers) {
      RecordedTable table = router.recorded;
      long through = unsettledSince.getOrDefault(router.name, lastRoundAt + 1) - 1;
      if (table != null && table.appliedThrough < Math.min(sentAt, through)) {
        table.appliedThrough = through;
        table.state(statement(Relations.APPLIED, "app", through), Source.CLOCK);
      }
    }
  }

  private static Tuple statement(String relation, String whom, long through) {
    return Tuple.of(relation, Map.of(whom, "*"), Map.of("through", through));
  }
}
