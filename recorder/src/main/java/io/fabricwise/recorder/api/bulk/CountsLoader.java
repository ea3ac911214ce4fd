package io.fabricwise.recorder.api.bulk;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fabricwise.client.access.Grant;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.CountsJson;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records one request's counts. Every line before the first refused one is saved. */
public final class CountsLoader {
  private final Streams streams;
  private final ClusterHistory history;
  private final Map<String, Open> byDevice = new LinkedHashMap<>();
  private int bytes;
  private long acknowledged;
  private Recorded.@Nullable Refusal refusal;

  private record Open(StreamId stream, Batch.Builder batch, List<Long> lines) {
    boolean takes(CountsJson.Line line) {
      return stream.equals(line.stream())
          && batch.getCompleteThrough() == 0
          && batch.getFirstSeq() + batch.getEntriesCount() == line.firstSeq();
    }
  }

  private CountsLoader(Streams streams, ClusterHistory history) {
    this.streams = streams;
    this.history = history;
  }

  public static Recorded load(Streams streams, ClusterHistory history, Grant grant, byte[] body) {
    CountsLoader loader = new CountsLoader(streams, history);
    Iterator<String> lines = new String(body, UTF_8).lines().iterator();
    for (long number = 1; loader.refusal == null && lines.hasNext(); number++) {
      try {
        loader.add(lines.next().getBytes(UTF_8), grant, number);
      } catch (BadInputException bad) {
        loader.flush();
        loader.refuse(number, String.valueOf(bad.getMessage()), true);
      }
    }
    loader.flush();
    return new Recorded(loader.acknowledged, loader.refusal);
  }

  private void add(byte[] text, Grant grant, long number) {
    require(
        !Json.hasMoreTokensThan(text, RecordCodec.MAX_RECORD_BYTES),
        "this line is too long: spread the second's rows over several lines");
    JsonNode json = Json.tree(text);
    if (json.isMissingNode()) {
      return;
    }
    CountsJson.Line line = CountsJson.parse(json);
    String device = line.stream().device();
    require(grant.mayWrite(device), "the credential '%s' may not write this device", grant.name());
    Open open = byDevice.get(device);
    if (bytes >= RecordLoader.FRAME_BYTES
        || (open == null ? byDevice.size() >= RecordLoader.FRAME_BATCHES : !open.takes(line))) {
      flush();
    }
    if (refusal == null) {
      open = byDevice.computeIfAbsent(device, _ -> begin(line));
      open.lines().add(number);
      open.batch().setCompleteThrough(line.mark());
      for (byte[] block : line.blocks()) {
        open.batch().addEntries(ByteString.copyFrom(block));
        bytes += block.length;
      }
    }
  }

  private static Open begin(CountsJson.Line line) {
    Batch.Builder batch =
        Batch.newBuilder()
            .setDevice(line.stream().device())
            .setIncarnation(line.stream().incarnation())
            .setKind(Kind.KIND_COUNTS)
            .setFirstSeq(line.firstSeq());
    return new Open(line.stream(), batch, new ArrayList<>());
  }

  private void flush() {
    Map<String, ClusterHistory.Extent> states = history.extents(List.copyOf(byDevice.keySet()));
    List<Open> dated =
        byDevice.values().stream()
            .takeWhile(open -> date(open, requireNonNull(states.get(open.stream().device()))))
            .toList();
    byDevice.clear();
    bytes = 0;
    if (dated.isEmpty()) {
      return;
    }
    Frame.Builder frame = Frame.newBuilder().setVersion(RecordCodec.VERSION);
    dated.forEach(open -> frame.addBatches(open.batch()));
    List<Refusal> refusals = RecordLoader.await(streams.append(frame.build())).getRefusalsList();
    for (Refusal why : refusals) {
      refuse(
          dated.get(why.getBatch()).lines().getFirst(),
          why.getWhy() == Refusal.Why.WHY_HOLE
              ? "seq has a hole: the next counts must be seq " + why.getNextSeq()
              : why.getMessage(),
          why.getWhy() != Refusal.Why.WHY_BUSY && why.getWhy() != Refusal.Why.UNRECOGNIZED);
    }
    acknowledged +=
        IntStream.range(0, dated.size())
            .filter(index -> refusals.stream().noneMatch(why -> why.getBatch() == index))
            .map(index -> dated.get(index).lines().size())
            .sum();
  }

  /** All streams of an incarnation begin together. Says whether that time is known. */
  private boolean date(Open open, ClusterHistory.Extent state) {
    Coverage.Life life = RestoreGuard.lifeOf(open.stream(), state.coverage()).orElse(null);
    if (life != null) {
      open.batch().setBegan(life.began());
    } else {
      refuse(
          open.lines().getFirst(),
          state.certain()
              ? "counts must follow a record or progress line of the same incarnation, sent to /v1/records"
              : "too few replicas of " + open.stream().device() + " answer",
          state.certain());
    }
    return life != null;
  }

  private void refuse(long line, String reason, boolean bad) {
    if (refusal == null || line < refusal.line()) {
      refusal = new Recorded.Refusal(line, reason, bad);
    }
  }
}
