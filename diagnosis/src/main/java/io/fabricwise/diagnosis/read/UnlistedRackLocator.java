package io.fabricwise.diagnosis.read;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a rack is while it is unlisted: on those that have it attached, of the switches that the
 * inventory gives it before, during and after the break. While none has, it stays where it was.
 *
 * @param stays in order, each until the next
 */
public record UnlistedRackLocator(List<Stay> stays) {
  /** The relation under which a trace reads them. Nobody records it. */
  static final String RELATION = "whereabouts";

  /** What the switches' records say of an unlisted rack. */
  enum Evidence {
    ATTACHED,
    /** Both a switch that it leaves and one that it comes to have it. */
    ON_BOTH,
    /** None has it, until it is listed again. */
    BETWEEN,
    /** None has it, and no later listing says whether it was moved or dismantled. */
    GONE
  }

  /**
   * @param switches none once it is listed again
   * @param change the record that began it, if one did
   */
  record Stay(long from, List<String> switches, Evidence evidence, @Nullable RecordId change) {}

  /** Why a trace from or to the rack at a moment may not show what became of its packets. */
  public Optional<String> doubt(long time, boolean isSource, boolean losesSome) {
    Evidence evidence =
        stays.reversed().stream()
            .filter(stay -> stay.from() <= time)
            .map(Stay::evidence)
            .findFirst()
            .orElse(Evidence.ATTACHED);
    String detached = "the rack was unlisted, and none of its switches had it attached";
    return switch (evidence) {
      case ATTACHED -> Optional.empty();
      case ON_BOTH ->
          Optional.of("the rack was unlisted, and its old switch and its new one had it attached")
              .filter(_ -> isSource && losesSome);
      case BETWEEN -> Optional.of(detached).filter(_ -> isSource && losesSome);
      case GONE -> Optional.of(detached).filter(_ -> isSource || losesSome);
    };
  }

  /** Whether it is unlisted at some moment from this one on, and not yet gone. */
  boolean isInUseFrom(long time) {
    long past = stays.stream().skip(1).filter(stay -> stay.from() <= time).count();
    return stays.stream()
        .skip(past)
        .anyMatch(stay -> !stay.switches().isEmpty() && stay.evidence() != Evidence.GONE);
  }

  /** Those that it is on at some moment from this one on. */
  List<String> switchesFrom(long time) {
    long past = stays.stream().skip(1).filter(stay -> stay.from() <= time).count();
    return stays.stream().skip(past).flatMap(it -> it.switches().stream()).distinct().toList();
  }

  /**
   * Finds them for one prefix of a rack, up to {@code until}.
   *
   * @param enclosing the prefixes of the racks around it
   * @param moves its listing's first record, and each that gave it another switch
   * @param further its attachments
   */
  record Search(
      History history,
      long until,
      Prefix prefix,
      List<Prefix> enclosing,
      List<StateRecord> moves,
      List<Listed> further) {

    UnlistedRackLocator during(RangeSet<Long> unlisted) {
      RangeSet<Long> breaks = TreeRangeSet.create();
      unlisted.asRanges().stream()
          .filter(each -> each.lowerEndpoint() <= until)
          .forEach(each -> breaks.add(withItsAttachments(each)));
      return new UnlistedRackLocator(
          breaks.asRanges().stream().flatMap(it -> stays(it).stream()).toList());
    }

    /** A rack's tuples are removed one by one, and written one by one. */
    private Range<Long> withItsAttachments(Range<Long> unlisted) {
      long from = unlisted.lowerEndpoint();
      long to = unlisted.upperEndpoint();
      return Range.closedOpen(
          further.stream()
              .mapToLong(Listed::to)
              .filter(time -> time >= from - Durations.PULL_BACK)
              .reduce(from, Math::min),
          further.stream()
              .mapToLong(Listed::from)
              .filter(time -> time - Durations.PULL_BACK <= to)
              .reduce(to, Math::max));
    }

    private List<String> listedAt(long time) {
      long past = moves.stream().skip(1).filter(move -> move.time() <= time).count();
      return Stream.concat(
              moves.stream().skip(past).limit(1).map(StateRecord::tuple),
              further.stream().filter(each -> each.overlaps(time, time)).map(Listed::tuple))
          .map(RackListings::tor)
          .distinct()
          .toList();
    }

    private List<Stay> stays(Range<Long> unlisted) {
      long from = unlisted.lowerEndpoint();
      long to = unlisted.upperEndpoint();
      long last = Math.min(to - 1, until);
      boolean returns = to <= until;
      List<String> before = listedAt(from - 1);
      List<String> after = returns ? listedAt(to) : before;
      Stream<String> meanwhile =
          further.stream()
              .filter(each -> each.overlaps(from, last))
              .map(each -> RackListings.tor(each.tuple()));
      List<String> named =
          Stream.of(before.stream(), after.stream(), meanwhile)
              .flatMap(it -> it)
              .distinct()
              .toList();

      KeyFilter filter = KeyFilter.ALL.overlaps("prefix", prefix);
      List<Result<StateRecord>> found =
          history.read(
              List.copyOf(
                  Lists.transform(
                      named, it -> new Read.Select(it, Relations.ATTACHED, filter, from, last))));
      Map<String, RangeSet<Long>> attached = new HashMap<>();
      NavigableMap<Long, Optional<RecordId>> changes = new TreeMap<>();
      changes.put(from, Optional.empty());
      for (int i = 0; i < named.size(); i++) {
        Result<StateRecord> own = found.get(i);
        RangeSet<Long> times = mayHaveIt(own, before.contains(named.get(i)), from, last);
        attached.put(named.get(i), times);
        for (Range<Long> each : times.asRanges()) {
          changes.putIfAbsent(each.lowerEndpoint(), Optional.empty());
          changes.putIfAbsent(each.upperEndpoint(), Optional.empty());
        }
        own.items().forEach(it -> changes.replace(it.time(), Optional.of(it.id())));
      }

      List<Stay> stays = new ArrayList<>();
      List<String> current = before;
      for (long time : changes.subMap(from, true, last, true).keySet()) {
        List<String> on =
            named.stream()
                .filter(it -> attached.getOrDefault(it, TreeRangeSet.create()).contains(time))
                .toList();
        Evidence evidence =
            on.isEmpty()
                ? (returns ? Evidence.BETWEEN : Evidence.GONE)
                : before.containsAll(on) ? Evidence.ATTACHED : arriving(on, before, after);
        current = on.isEmpty() ? current : on;
        RecordId change = changes.getOrDefault(time, Optional.empty()).orElse(null);
        stays.add(new Stay(time, current, evidence, change));
      }
      if (returns) {
        stays.add(new Stay(to, List.of(), Evidence.ATTACHED, null));
      }
      return stays;
    }

    private static Evidence arriving(List<String> on, List<String> before, List<String> after) {
      return on.stream().anyMatch(it -> before.contains(it) && !after.contains(it))
          ? Evidence.ON_BOTH
          : Evidence.ATTACHED;
    }

    /** A switch whose records are lacking stays in the trace, which then says so. */
    private RangeSet<Long> mayHaveIt(Result<StateRecord> own, boolean had, long from, long last) {
      RangeSet<Long> times = TreeRangeSet.create();
      for (Listed each : Listed.in(own, from, last)) {
        Prefix its = KeyFilter.prefixOf(each.tuple().get("prefix"));
        if (its != null && its.contains(prefix) && !enclosing.contains(its)) {
          times.add(each.span());
        }
      }
      Coverage known = own.coverage();
      if (!known.reachable()) {
        times.add(Range.closedOpen(0L, Long.MAX_VALUE));
      } else if (had) {
        times.add(Range.closedOpen(0L, Math.max(known.began(), known.expiredBefore())));
        known.holes().stream()
            .filter(hole -> hole.from() <= from && from < hole.to())
            .forEach(hole -> times.add(Range.closedOpen(from, hole.to())));
      }
      return times;
    }
  }
}
