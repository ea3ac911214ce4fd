package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.DeviceMemory;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request's history, in which nothing waits for streams that were marked though their device
 * counted nothing, as release 0.2.0 did, and that ended with a restart. After the restart it reads
 * as a device that never counted. A read from before the restart finds a gap there. A device that
 * did count is waited for, since its next counts may only be late.
 */
public final class StoppedCounts extends ForwardingHistory<History> {
  /** Streams that are less late than this are taken to be on their way, which costs no read. */
  private static final long LONG_SILENCE = 10 * Times.SECOND;

  /** As each device's first read of state found it. */
  private final Map<String, Coverage> state = new ConcurrentHashMap<>();

  private final Map<String, Boolean> counted = new ConcurrentHashMap<>();

  public StoppedCounts(History history) {
    super(history);
  }

  @Override
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    List<Result<T>> found = history.read(reads);
    List<Integer> silent = new ArrayList<>(0);
    for (int i = 0; i < reads.size(); i++) {
      Coverage coverage = found.get(i).coverage();
      if (reads.get(i).stream() == StreamKind.STATE) {
        state.putIfAbsent(reads.get(i).device(), coverage);
      } else if (isLongSilent(reads.get(i), coverage)) {
        silent.add(i);
      }
    }
    if (silent.isEmpty()) {
      return found;
    }
    readStateOf(silent.stream().map(i -> reads.get(i).device()));
    List<Result<T>> results = new ArrayList<>(found);
    for (int i : silent) {
      Coverage own = requireNonNull(state.get(reads.get(i).device()));
      Coverage seen = afterRestart(reads.get(i), found.get(i).coverage(), own);
      results.set(i, new Result<>(found.get(i).items(), seen));
    }
    return results;
  }

  private boolean isLongSilent(Read<?> read, Coverage coverage) {
    return !coverage.lives().isEmpty()
        && coverage.completeThrough() < Math.min(read.until(), now() - LONG_SILENCE);
  }

  private void readStateOf(Stream<String> devices) {
    long now = now();
    List<Read.Select> reads =
        devices
            .distinct()
            .filter(it -> !state.containsKey(it))
            .map(it -> Marks.of(it, now))
            .toList();
    List<Result<StateRecord>> results = reads.isEmpty() ? List.of() : history.read(reads);
    for (int i = 0; i < reads.size(); i++) {
      state.put(reads.get(i).device(), results.get(i).coverage());
    }
  }

  private Coverage afterRestart(Read<?> read, Coverage counts, Coverage state) {
    long last = counts.lives().getLast().incarnation();
    Coverage.Life next =
        state.lives().stream().filter(life -> life.incarnation() > last).findFirst().orElse(null);
    // A gap in the counts is a state record. So it shows that the device counts before they do.
    if (next == null
        || state.completeThrough() < next.began() + LONG_SILENCE
        || counts.holes().stream()
            .anyMatch(hole -> hole.reason() == Reason.GAP && hole.to() > next.began())
        || hadCounted(read.device(), counts.completeThrough())) {
      return counts;
    } else if (read.since() >= next.began()) {
      return Coverage.NOTHING;
    }
    long through = Math.max(next.began(), state.completeThrough());
    List<Coverage.Life> lives = new ArrayList<>(counts.lives());
    lives.add(new Coverage.Life(next.incarnation(), next.began(), through, 0));
    return new Coverage(lives, counts.holes(), true, counts.forgotten())
        .withGap(Math.min(counts.completeThrough() + 1, next.began()), through + 1);
  }

  private boolean hadCounted(String device, long until) {
    return counted.computeIfAbsent(
        device,
        _ -> {
          Read.Traffic latest =
              new Read.Traffic(device, RackPair.ANY, until - Durations.DEFAULT_WINDOW, until);
          Result<?> rows = history.read(latest);
          return !rows.items().isEmpty() || !rows.coverage().reachable();
        });
  }

  @Override
  public @Nullable DeviceMemory inMemory(String device) {
    return history.inMemory(device);
  }
}
