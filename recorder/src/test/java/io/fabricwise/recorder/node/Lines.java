package io.fabricwise.recorder.node;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A history that is written out as JSON Lines, a millisecond from record to record. */
final class Lines {
  long time;
  private final Map<String, Long> lastSeqs = new TreeMap<>();
  private final StringBuilder text = new StringBuilder();

  Lines(long time) {
    this.time = time;
  }

  RecordId add(String device, Op op, Tuple tuple, Source source, Cause... causes) {
    RecordId id = new RecordId(device, 1, lastSeqs.merge(device, 1L, Long::sum));
    time += 1_000;
    StateRecord record =
        new StateRecord(id, time, op, tuple, op.isBase() ? "" : "rule", List.of(causes), source);
    text.append(Json.write(RecordJson.toJson(record))).append('\n');
    return id;
  }

  RecordId derive(String device, Tuple tuple, Cause... causes) {
    return add(device, Op.DERIVE, tuple, null, causes);
  }

  /** The lines since the last call, and every device's progress. */
  String take() {
    for (String device : lastSeqs.keySet()) {
      text.append(
              Json.write(
                  RecordJson.toJson(
                      new RecordJson.Progress(device, 1, time), lastSeqs.get(device))))
          .append('\n');
    }
    String lines = text.toString();
    text.setLength(0);
    return lines;
  }
}
