package io.fabricwise.diagnosis.read;

import static io.fabricwise.diagnosis.read.RackListings.isInside;
import static io.fabricwise.diagnosis.read.RackListings.place;
import static io.fabricwise.diagnosis.read.RackListings.prefix;
import static io.fabricwise.diagnosis.read.RackListings.tor;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.List;

/**
 * Says whose an address is while its rack is unlisted. It stays that rack's until another listing
 * has it. An outer rack does not get it during a break in which it stayed attached.
 */
final class UnlistedTimes {
  private final History history;
  private final long since;

  /** For a span that begins at {@code since}. */
  UnlistedTimes(History history, long since) {
    this.history = history;
    this.since = since;
  }

  /** Takes an address's listings in the span and before it, and gives those that reach the span. */
  List<Listed> fill(List<Listed> listings) {
    List<Listed> joined =
        Listed.joined(
            listings,
            it -> place(it.tuple()),
            (before, next) -> stayedAttached(before, next.from()));
    List<Listed> filled = new ArrayList<>();
    for (Listed each : joined) {
      long to = takenOver(each, joined);
      // A rack that was dismantled before the span is no part of it.
      if (since < each.to()
          || (since < to && stayedAttached(each, since))
          || joined.stream().anyMatch(next -> next.from() == to && movedTo(each, next))) {
        filled.add(new Listed(each.record(), each.from(), to));
      }
    }
    // One that comes back on another switch has moved.
    return Listed.joined(
        filled, it -> it.tuple().key(), (before, next) -> next.from() <= before.to());
  }

  /** The first moment, from a listing's end on, at which another has the address. */
  private static long takenOver(Listed ended, List<Listed> all) {
    return all.stream()
        .filter(it -> it.to() > ended.to() || (it.to() == ended.to() && isInside(it, ended)))
        .mapToLong(it -> Math.max(it.from(), ended.to()))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Whether its switch had the prefix all the time from a listing's end to a moment. */
  private boolean stayedAttached(Listed ended, long time) {
    return attachedThroughout(List.of(ended), Math.min(ended.to(), time), time);
  }

  /** Whether the rack's old switch or its new one had the prefix all through a break. */
  private boolean movedTo(Listed ended, Listed next) {
    return ended.tuple().key().equals(next.tuple().key())
        && attachedThroughout(List.of(ended, next), ended.to(), next.from());
  }

  private boolean attachedThroughout(List<Listed> listings, long from, long time) {
    List<Listed> attached = new ArrayList<>();
    for (Listed each : listings) {
      KeyFilter filter = KeyFilter.ALL.where("prefix", prefix(each));
      Result<StateRecord> own =
          history.read(new Read.Select(tor(each.tuple()), Relations.ATTACHED, filter, from, time));
      attached.addAll(Listed.in(own, from, time));
    }
    return Listed.unbroken(attached, _ -> true).stream()
        .anyMatch(it -> it.from() <= from && time < it.to());
  }
}
