package io.fabricwise.recorder.api.bulk;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.query.ClusterHistory;
import java.util.ArrayList;
import java.util.List;

/** A device's state records, a page at a time, each incarnation followed by its progress. */
public final class Exporter {
  private static final int PAGE_RECORDS = 4096;
  private static final int READ_RECORDS = 128;
  private static final int PAGE_BYTES = 4 << 20;

  private Exporter() {}

  public static ExportPage page(ClusterHistory history, RecordId from) {
    ClusterHistory.Extent extent = history.extent(from.device());
    require(
        !extent.certain() || !extent.coverage().lives().isEmpty(),
        "no device named '%s' has recorded anything",
        from.device());
    Reason incomplete = extent.certain() ? null : Reason.UNREACHABLE;
    List<JsonNode> lines = new ArrayList<>();
    long bytes = 0;
    for (Coverage.Life life : extent.coverage().lives()) {
      if (life.incarnation() < from.incarnation()) {
        continue;
      }
      long seq = life.incarnation() == from.incarnation() ? from.seq() : 1;
      for (long read = 0; seq <= life.lastSeq(); seq += READ_RECORDS, read += READ_RECORDS) {
        RecordId first = new RecordId(from.device(), life.incarnation(), seq);
        if (Math.max(read, lines.size()) >= PAGE_RECORDS || bytes >= PAGE_BYTES) {
          return new ExportPage(lines, first, incomplete);
        }
        for (Lookup<StateRecord> lookup :
            history.range(first, (int) Math.min(READ_RECORDS, life.lastSeq() - seq + 1))) {
          switch (lookup) {
            case Lookup.Found<StateRecord>(StateRecord record) -> {
              // Written here, once, because the page's limit needs its size.
              String line = Json.write(RecordJson.toJson(record));
              lines.add(new POJONode(new RawValue(line)));
              bytes += line.length();
            }
            case Lookup.Missing<StateRecord>(Reason reason) -> incomplete = reason;
          }
        }
      }
      // A progress line after a missing record would vouch for it.
      if (life.completeThrough() > 0 && incomplete == null) {
        lines.add(
            RecordJson.toJson(
                new RecordJson.Progress(
                    from.device(), life.incarnation(), life.completeThrough())));
      }
    }
    return new ExportPage(lines, null, incomplete);
  }
}
