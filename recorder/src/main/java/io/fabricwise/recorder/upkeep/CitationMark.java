package io.fabricwise.recorder.upkeep;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.read.CitedVersions;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.block.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gathers what some records cite, of those that a sweep would remove. For one call. */
final class CitationMark {
  private static final int CITATIONS_AT_ONCE = 256;

  private final CertainReads history;
  private final ClusterHistory cluster;
  private final Call.Causes call;
  private final Call.Causes.Reply reply = new Call.Causes.Reply(new RecordSet(), new RecordSet());
  private RecordSet causes = new RecordSet();

  // Citations by key that have yet to be resolved.
  private final List<Map.Entry<Cause.ByKey, StateRecord>> withNeighbours = new ArrayList<>();
  private final List<Map.Entry<Cause.ByKey, StateRecord>> alone = new ArrayList<>();
  private final Map<String, CitationScan> scans = new TreeMap<>();

  CitationMark(CertainReads history, ClusterHistory cluster, Call.Causes call) {
    this.cluster = cluster;
    this.history = history;
    this.call = call;
  }

  void add(StreamId stream, long seq, Row row) throws IOException {
    StateRecord citing = null;
    for (Cause cause : row.causes()) {
      if (cause instanceof RecordId id && isAtRisk(id)) {
        causes.add(id);
      } else if (cause instanceof Cause.ByKey key && isAtRisk(key, stream.device(), row.time())) {
        if (citing == null) {
          citing = row.decode(new RecordId(stream.device(), stream.incarnation(), seq));
        }
        // Such a removal would keep its own entry as a neighbour, and so neither would ever go.
        boolean isToGo = row.op().removes() && mayBeForgotten(citing.tuple().key());
        (call.withNeighbours() && !isToGo ? withNeighbours : alone).add(Map.entry(key, citing));
      }
    }
    if (withNeighbours.size() + alone.size() >= CITATIONS_AT_ONCE) {
      resolveAll();
    }
  }

  /** Those of the rows that were added since the last call. */
  RecordSet takeCauses() throws IOException {
    resolveAll();
    for (Map.Entry<String, CitationScan> scan : scans.entrySet()) {
      String device = scan.getKey();
      Call.Causes.Risk risk = call.atRisk().get(device);
      scan.getValue().run(cluster, device, risk == null ? Map.of() : risk.lastSeqs());
    }
    scans.clear();
    RecordSet taken = causes;
    reply.causes().addAll(taken);
    causes = new RecordSet();
    return taken;
  }

  Call.Causes.Reply reply() {
    return reply;
  }

  private boolean isAtRisk(RecordId id) {
    Call.Causes.Risk risk = call.atRisk().get(id.device());
    return risk != null && id.seq() <= risk.lastSeqs().getOrDefault(id.incarnation(), 0L);
  }

  /** A key's last old version is a root, so a young record is safe unless that may be forgotten. */
  private boolean isAtRisk(Cause.ByKey cause, String citingDevice, long time) {
    return reachesOldRecords(cause.device(), time)
        || (call.withNeighbours() && reachesOldRecords(citingDevice, time))
        || (call.atRisk().containsKey(cause.device()) && mayBeForgotten(cause.key()));
  }

  private boolean reachesOldRecords(String device, long time) {
    Call.Causes.Risk risk = call.atRisk().get(device);
    return risk != null && time - CitedVersions.REACH_MICROS < risk.cutoff();
  }

  private boolean mayBeForgotten(Tuple.Key key) {
    return call.destinations().excludes(key.relation(), key.fields().get(Forgotten.FIELD));
  }

  private void resolveAll() throws IOException {
    resolve(withNeighbours, reply.neighbours()::add);
    resolve(alone, _ -> {});
    withNeighbours.clear();
    alone.clear();
  }

  /** What does not fit into memory together is read in halves. */
  private void resolve(
      List<Map.Entry<Cause.ByKey, StateRecord>> citations, Consumer<RecordId> neighbours)
      throws IOException {
    if (citations.isEmpty()) {
      return;
    }
    CitedVersions cited = CitedVersions.of(history, citations);
    boolean fitted = history.haveAllFitted();
    if (!fitted && citations.size() > 1) {
      for (var half : Lists.partition(citations, Math.ceilDiv(citations.size(), 2))) {
        resolve(half, neighbours);
      }
    } else if (!fitted && cited.causes().isEmpty()) {
      Cause.ByKey cause = citations.getFirst().getKey();
      scans
          .computeIfAbsent(cause.device(), _ -> new CitationScan(causes::add))
          .add(cause, citations.getFirst().getValue().time());
    } else {
      cited.causes().forEach(causes::add);
      cited.neighbours().forEach(neighbours);
    }
  }
}
