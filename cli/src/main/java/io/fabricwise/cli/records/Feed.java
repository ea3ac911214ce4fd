package io.fabricwise.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Bytes;
import io.fabricwise.cli.records.Line.Incarnation;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.api.Recorded;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends one input in many requests, with each progress line naming its seq. A restored cluster may
 * refuse a progress line that follows no record of its request, so that line is sent again behind
 * the input's last record, or its first line if it has none. A device with no record also goes
 * behind the input's first line, since it is refused only at the head of a request.
 */
final class Feed {
  /** Beyond this, the quietest devices are forgotten, and their refusals stand. */
  private static final int REMEMBERED_BYTES = 64 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int REPEATED_BYTES_PER_REQUEST = 2 << 20;

  private static final byte[] PROGRESS = "\"progress\"".getBytes(UTF_8);

  /** An export has at most two lines for an incarnation without records. */
  private static final int MOST_LINES_HELD = 2;

  private final AfterSeqs afterSeqs;
  private final Function<byte[], Future<Recorded>> cluster;
  private final Map<Incarnation, Line> lastRecords =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(REMEMBERED_BYTES)
          .<Incarnation, Line>weigher((_, line) -> line.bytes().length + ENTRY_OVERHEAD_BYTES)
          .build()
          .asMap();
  private @Nullable Line beginning;

  Feed(Function<byte[], Future<Recorded>> cluster, boolean isExport) {
    this.cluster = cluster;
    afterSeqs = new AfterSeqs(isExport);
  }

  /** The bytes at the end of these whole lines that only the input's next lines can place. */
  int bytesToHoldBack(byte[] part) {
    if (Bytes.indexOf(part, PROGRESS) < 0) {
      return 0;
    }
    return afterSeqs.addTo(Line.allOf(part)).reversed().stream()
        .limit(MOST_LINES_HELD)
        .takeWhile(Line::lacksAfterSeq)
        .mapToInt(line -> line.bytes().length + 1)
        .sum();
  }

  /** Sends the next whole lines. The outcome counts and numbers only those. */
  Recorded send(byte[] part) throws IOException, InterruptedException {
    // Most parts of a load have no progress line, and are parsed while the cluster works on them.
    Future<Recorded> reply = Bytes.indexOf(part, PROGRESS) < 0 ? cluster.apply(part) : null;
    List<Line> lines = reply == null ? afterSeqs.addTo(Line.allOf(part)) : Line.allOf(part);
    Recorded outcome = reply == null ? post(lines) : ClusterApi.await(reply);
    for (int tried = -1; ; ) {
      Recorded.Refusal refusal = outcome.refusal();
      int saved = refusal == null ? lines.size() : (int) refusal.line() - 1;
      lines.subList(Math.clamp(tried, 0, saved), saved).forEach(this::remember);
      if (refusal == null || saved <= tried) {
        return outcome;
      }
      List<Line> first = toPutBefore(lines.get(saved), refusal.bad());
      if (first.isEmpty()) {
        return outcome;
      }
      tried = saved;
      outcome = sendWithRepeats(lines, saved, first);
    }
  }

  private List<Line> toPutBefore(Line refused, boolean bad) {
    Line own = follows(refused);
    if (own == null && bad) {
      own = endOfTheIncarnationBefore(refused);
    }
    List<Line> before = new ArrayList<>();
    if (bad
        && refused.isProgress()
        && beginning != null
        && (own == null || (own.isProgress() && !own.equals(beginning)))) {
      before.add(beginning);
    }
    if (own != null) {
      before.add(own);
    }
    return before;
  }

  private Recorded sendWithRepeats(List<Line> lines, int from, List<Line> first)
      throws IOException, InterruptedException {
    List<Line> body = new ArrayList<>();
    // For each line of the body, the index of the line that it is or that it goes before.
    List<Integer> origins = new ArrayList<>();
    Set<@Nullable Incarnation> seen = new HashSet<>();
    for (Line line : first) {
      body.add(line);
      origins.add(from);
    }
    int repeatedBytes = first.stream().mapToInt(line -> line.bytes().length).sum();
    for (int i = from; i < lines.size(); i++) {
      Line line = lines.get(i);
      Line last = i == from ? null : follows(line);
      if (seen.add(line.incarnation())
          && last != null
          && repeatedBytes < REPEATED_BYTES_PER_REQUEST) {
        repeatedBytes += last.bytes().length;
        body.add(last);
        origins.add(i);
      }
      body.add(line);
      origins.add(i);
    }
    Recorded reply = post(body);
    int repeats = origins.size() - (lines.size() - from);
    long acknowledged = countBefore(lines, from) + reply.acknowledged() - repeats;
    Recorded.Refusal refusal = reply.refusal();
    if (refusal == null) {
      return new Recorded(acknowledged, null);
    }
    int refused = origins.get((int) refusal.line() - 1);
    return new Recorded(
        Math.max(acknowledged, countBefore(lines, refused)),
        new Recorded.Refusal(refused + 1, refusal.reason(), refusal.bad()));
  }

  private Recorded post(List<Line> lines) throws IOException, InterruptedException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (Line line : lines) {
      body.writeBytes(line.bytes());
      body.write('\n');
    }
    return ClusterApi.await(cluster.apply(body.toByteArray()));
  }

  /** The line that shows where a progress line belongs, if it is known. */
  private @Nullable Line follows(Line line) {
    return line.isProgress() ? lastRecords.get(line.incarnation()) : null;
  }

  /** Where a progress line that opens an incarnation belongs, if that is known. */
  private @Nullable Line endOfTheIncarnationBefore(Line line) {
    Incarnation own = line.incarnation();
    if (own == null || line.seq() != 0) {
      return null;
    }
    return lastRecords.keySet().stream()
        .filter(other -> other.device().equals(own.device()) && other.number() < own.number())
        .max(Comparator.comparingLong(Incarnation::number))
        .map(lastRecords::get)
        .orElse(null);
  }

  /** The highest seq counts, since an input may repeat older lines. */
  private void remember(Line line) {
    afterSeqs.noteSaved(line);
    if (line.incarnation() != null) {
      if (beginning == null) {
        beginning = line;
      }
      lastRecords.merge(
          line.incarnation(), line, (old, next) -> old.seq() >= next.seq() ? old : next);
    }
  }

  private static long countBefore(List<Line> lines, int end) {
    return lines.subList(0, end).stream().filter(line -> line.incarnation() != null).count();
  }
}
