package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the counts of a pair's replies in the same round as its own. No node keeps counts in
 * memory, so they would otherwise take a round to themselves. It serves one question.
 */
final class CountsReadAlong {
  private record Held(Read.Traffic read, Result<Counts.PairRow> result) {}

  private final History history;
  private final Map<String, Held> held = new HashMap<>();
  private @Nullable RackPair pair;
  private List<String> ends = List.of();

  CountsReadAlong(History history) {
    this.history = history;
  }

  /** The next reads of the pair's counts at these switches bring the reverse pair's too. */
  void expectReplies(RackPair of, List<String> at) {
    pair = of;
    ends = at;
  }

  @SuppressWarnings("unchecked") // Each kind of read fixes its own item type.
  <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    if (!Iterables.any(reads, Read.Traffic.class::isInstance)) {
      return history.read(reads);
    }
    List<Read.Traffic> replies = reads.stream().flatMap(this::repliesTo).toList();
    List<Read<?>> sent = new ArrayList<>(reads);
    sent.removeIf(this::isHeld);
    sent.addAll(replies);
    Iterator<Result<Object>> fetched =
        (sent.isEmpty() ? List.<Result<Object>>of() : history.<Object>read(sent)).iterator();
    List<Result<T>> results = new ArrayList<>();
    for (Read<?> read : reads) {
      results.add((Result<T>) (isHeld(read) ? partFor(read) : fetched.next()));
    }
    for (Read.Traffic read : replies) {
      held.put(read.device(), new Held(read, (Result<Counts.PairRow>) (Result<?>) fetched.next()));
      pair = null;
    }
    return results;
  }

  private Stream<Read.Traffic> repliesTo(Read<?> read) {
    return read instanceof Read.Traffic(String device, RackPair of, long since, long until)
            && of.equals(pair)
            && ends.contains(device)
        ? Stream.of(new Read.Traffic(device, of.reversed(), since, until))
        : Stream.empty();
  }

  private boolean isHeld(Read<?> read) {
    Held all = held.get(read.device());
    return all != null
        && read instanceof Read.Traffic wanted
        && wanted.pair().equals(all.read().pair())
        && wanted.since() >= all.read().since()
        && wanted.until() <= all.read().until();
  }

  private Result<?> partFor(Read<?> read) {
    Result<Counts.PairRow> all = requireNonNull(held.get(read.device())).result();
    return new Result<>(
        all.items().stream()
            .filter(row -> row.to() > read.since() && row.from() <= read.until())
            .toList(),
        all.coverage());
  }
}
