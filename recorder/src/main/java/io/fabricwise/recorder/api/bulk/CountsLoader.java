package io.fabricwise.recorder.api.bulk;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fabricwise.client.access.Grant;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.BlockHeader;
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

    /** Keeps only the lines before this one, and returns its number. */
    long cutAt(int place) {
      long number = lines.get(place);
      List<ByteString> kept = List.copyOf(batch.getEntriesList().subList(0, place));
      batch.clearEntries().addAllEntries(kept).setCompleteThrough(0);
      lines.subList(place, lines.size()).clear();
      return number;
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
    dated.forEach(this::refuseEarlierSeconds);
    for (List<Open> unsaved = dated; !unsaved.isEmpty(); ) {
      unsaved = send(unsaved.stream().filter(open -> !open.lines().isEmpty()).toList());
    }
  }

  /** Returns the refused batches. A batch is refused whole, so its good lines go again. */
  private List<Open> send(List<Open> all) {
    if (all.isEmpty()) {
      return all;
    }
    Frame.Builder frame = Frame.newBuilder().setVersion(RecordCodec.VERSION);
    all.forEach(open -> frame.addBatches(open.batch()));
    List<Refusal> refusals = RecordLoader.await(streams.append(frame.build())).getRefusalsList();
    acknowledged += all.stream().mapToLong(open -> open.lines().size()).sum();
    List<Open> refused = new ArrayList<>();
    for (Refusal why : refusals) {
      Open open = all.get(why.getBatch());
      refused.add(open);
      acknowledged -= open.lines().size();
      boolean bad =
          why.getWhy() != Refusal.Why.WHY_BUSY && why.getWhy() != Refusal.Why.UNRECOGNIZED;
      boolean hole = why.getWhy() == Refusal.Why.WHY_HOLE;
      long good = bad && !hole ? why.getNextSeq() - open.batch().getFirstSeq() : 0;
      refuse(
          open.cutAt(Math.clamp(good, 0, open.lines().size() - 1)),
          hole
              ? "seq has a hole: the next counts must be seq " + why.getNextSeq()
              : why.getMessage(),
          bad);
    }
    return refused;
  }

  /** An earlier incarnation may have closed them, and answers about them are final (W4702). */
  private void refuseEarlierSeconds(Open open) {
    long began = open.batch().getBegan();
    for (int i = 0; i < open.batch().getEntriesCount(); i++) {
      if (BlockHeader.read(open.batch().getEntries(i).toByteArray()).to() <= began) {
        refuse(
            open.cutAt(i),
            "this second had ended when its incarnation began, at " + Times.format(began),
            true);
      }
    }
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
