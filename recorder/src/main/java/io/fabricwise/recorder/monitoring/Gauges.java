package io.fabricwise.recorder.monitoring;

import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gauges that a survey sets to what it has found. Confined to the scrapes' thread. */
final class Gauges {
  private final Metrics metrics;
  private final Map<String, MultiGauge> byName = new HashMap<>();

  Gauges(Metrics metrics) {
    this.metrics = metrics;
  }

  void set(String name, String help, Number value) {
    gauge(name, help).register(List.of(MultiGauge.Row.of(Tags.empty(), value)), true);
  }

  /** One row for each value of a label. Rows that are not given again disappear. */
  void set(String name, String help, String label, Map<String, ? extends Number> rows) {
    gauge(name, help)
        .register(
            rows.entrySet().stream()
                .<MultiGauge.Row<?>>map(
                    row -> MultiGauge.Row.of(Tags.of(label, row.getKey()), row.getValue()))
                .toList(),
            true);
  }

  private MultiGauge gauge(String name, String help) {
    return byName.computeIfAbsent(
        name,
        _ ->
            MultiGauge.builder("fabricwise." + name)
                .description(help)
                .register(metrics.registry()));
  }
}
