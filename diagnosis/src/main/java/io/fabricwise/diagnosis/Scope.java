package io.fabricwise.diagnosis;

import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.spell.Marks;
import io.fabricwise.diagnosis.spell.Needs;
import io.fabricwise.diagnosis.spell.Route;
import io.fabricwise.diagnosis.spell.Sweep;
import io.fabricwise.diagnosis.traffic.PairCounts;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Window;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A question with its racks looked up and its window fixed. The end may yet be pulled back, when a
 * device that turns out to be needed is a little behind.
 *
 * @param asked the end that was asked for, or now
 * @param recordingBegan when the source switch began to record
 */
record Scope(
    Inventory inventory,
    Inventory.Ends ends,
    Route route,
    long since,
    long until,
    long asked,
    long earliestEnd,
    long recordingBegan) {

  static final long DEFAULT_WINDOW = 15 * Times.MINUTE;

  /** The question could not be placed in the recorded history. */
  record Unplaced(Missing missing, Window window, RackPair racks) {}

  /**
   * Gives {@code placed}'s answer, or {@code unplaced}'s if too little is recorded to have a scope.
   */
  static <T> T resolve(
      Marks history, Question question, Function<Scope, T> placed, Function<Unplaced, T> unplaced) {
    long now = history.now();
    long asked = question.until() == null ? now : Math.min(now, Times.of(question.until()));
    long since = question.since() == null ? asked - DEFAULT_WINDOW : Times.of(question.since());
    require(since <= asked, "the window begins at %s, which is still to come", Times.format(since));
    Inventory inventory = new Inventory(history, question.src(), question.dst(), asked);
    if (!inventory.listsBothRacks() && asked < now) {
      inventory = new Inventory(history, question.src(), question.dst(), now);
    }
    if (!inventory.coverage().reachable()) {
      return unplaced.apply(
          new Unplaced(
              new Missing(Relations.INVENTORY_DEVICE, Reason.UNREACHABLE),
              Window.of(since, asked),
              new RackPair(Inventory.number(question.src()), Inventory.number(question.dst()))));
    }
    Inventory.Ends ends = inventory.ends(question.src(), question.dst());
    Route route = inventory.route(ends, headers(question, ends));

    // Starting from these marks spares most questions a second attempt.
    long earliestEnd = now - Lagging.AFTER_MICROS;
    List<Read<?>> reads = new ArrayList<>(List.of(Marks.of(route.source(), asked)));
    if (asked > earliestEnd) {
      inventory.controlPlane().forEach(device -> reads.add(Marks.of(device, asked)));
      Stream.of(ends.src(), ends.dst())
          .forEach(rack -> reads.add(new Read.Traffic(rack.tor(), ends.pair(), asked, asked)));
    }
    List<Result<Object>> marks = history.read(reads);
    long began = marks.getFirst().coverage().began();
    if (began > asked) {
      Reason reason =
          marks.getFirst().coverage().reachable() ? Reason.UNRECORDED : Reason.UNREACHABLE;
      return unplaced.apply(
          new Unplaced(new Missing(route.source(), reason), Window.of(since, asked), ends.pair()));
    }
    earliestEnd = Math.max(earliestEnd, began);
    long until = asked;
    for (int i = 0; i < reads.size(); i++) {
      Coverage coverage = marks.get(i).coverage();
      long end =
          reads.get(i).stream() == StreamKind.COUNTS
              ? PairCounts.latestEnd(coverage)
              : coverage.completeThrough();
      // A window with a stated end is shortened only for a device that proves to be needed.
      if (end >= earliestEnd && (question.until() == null || Times.of(question.until()) >= now)) {
        until = Math.min(until, end);
      }
    }
    return placed.apply(
        new Scope(
            inventory,
            ends,
            route,
            Math.min(until, Math.max(since, began)),
            until,
            asked,
            earliestEnd,
            began));
  }

  private static HeaderSpace headers(Question question, Inventory.Ends ends) {
    return new HeaderSpace(
        part(ends.src(), question.srcHost()),
        part(ends.dst(), question.dstHost()),
        question.port() == null ? Ports.all() : new Ports.One(question.port()));
  }

  private static Prefix part(Inventory.Rack rack, @Nullable Prefix host) {
    require(
        host == null || rack.prefix().contains(host),
        "%s is not in rack %s, which is %s",
        host,
        rack.number(),
        rack.prefix());
    return host == null ? rack.prefix() : host;
  }

  /** Whether the question is about all the pair's packets, as the counts are. */
  boolean isWholePair() {
    return route
        .headers()
        .equals(new HeaderSpace(ends.src().prefix(), ends.dst().prefix(), Ports.all()));
  }

  /**
   * Makes attempts at an answer, each with an earlier end, until one has nothing to gain by ending
   * earlier. An attempt may give up, and return null, as soon as it has.
   */
  <T> T attempt(History history, BiFunction<Sweep, Needs, @Nullable T> attempt) {
    Sweep sweep = route.sweep(history, since, until);
    for (int attempts = 1; ; attempts++) {
      // A long series of young leaks could otherwise be backed out of one microsecond at a time.
      Needs needs = new Needs(attempts < 32 ? earliestEnd : Long.MAX_VALUE);
      T answer = attempt.apply(sweep, needs);
      if (!needs.canEndBefore(sweep.until())) {
        return requireNonNull(answer);
      }
      long end = needs.betterEnd();
      sweep = end >= sweep.since() ? sweep.upTo(end) : route.sweep(history, end, end);
    }
  }

  /** The devices, among those touched, that are behind. A missing one is, however slightly. */
  List<Lagging> lagging(
      Marks history, Collection<String> touched, List<Missing> missing, long end) {
    Set<String> lacking = missing.stream().map(Missing::device).collect(Collectors.toSet());
    return Stream.concat(
            history.behind(lacking, end).stream(),
            history.behind(touched, Math.min(asked, history.now() - Lagging.AFTER_MICROS)).stream())
        .distinct()
        .sorted(Comparator.comparing(Lagging::device))
        .toList();
  }
}
