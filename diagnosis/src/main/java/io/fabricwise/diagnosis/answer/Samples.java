package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Answer.Sampled;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.RackPair;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A pair's sampled packets. They are shown and never judged: the lack of a sample proves nothing.
 */
final class Samples {

  private Samples() {}

  /** For each switch, in name order, over the last 15 minutes of the window at most. */
  static List<Sampled> of(History history, RackPair pair, long since, long until) {
    long from = Math.max(since, until - Durations.DEFAULT_WINDOW);
    KeyFilter filter =
        KeyFilter.ALL.where("src", Value.of(pair.src())).where("dst", Value.of(pair.dst()));
    Map<String, Sampled> bySwitch = new TreeMap<>();
    for (StateRecord record :
        history
            .read(new Read.Select(Relations.SAMPLES_DEVICE, Relations.SAMPLED, filter, from, until))
            .items()) {
      Tuple row = record.tuple();
      if (record.time() > from && record.op().adds()) {
        bySwitch.merge(
            row.text("switch"),
            new Sampled(
                row.text("switch"),
                row.number("samples"),
                row.number("dropped"),
                row.number("estimate"),
                Times.instant(record.time())),
            (a, b) ->
                new Sampled(
                    a.device(),
                    a.samples() + b.samples(),
                    a.dropped() + b.dropped(),
                    a.estimate() + b.estimate(),
                    b.last()));
      }
    }
    return List.copyOf(bySwitch.values());
  }
}
