package io.fabricwise.diagnosis.lists;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.diagnosis.loss.Losses;
import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.read.Silence;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whose counts a list of all pairs lacks. Counts are optional, so a device owes none before its
 * first. Nor does one that is down or retired. If another switch counts packets for it then, their
 * pair is a suspect, and {@code why} says what it lacks.
 *
 * @param counting the devices whose counts speak for all of the window that they were up in
 */
public record MissingCounts(List<Missing> missing, Set<String> counting) {

  /**
   * @param counts the coverage of each device that has ever kept counts, or may have
   * @param dead when switches were down
   */
  static MissingCounts during(
      History history,
      Map<String, Coverage> counts,
      Map<String, RangeSet<Long>> dead,
      long since,
      long until) {
    List<String> doubted =
        counts.entrySet().stream()
            .filter(
                it ->
                    Silence.unexcused(it.getValue(), since, until, dead.get(it.getKey()))
                        .isPresent())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    List<Result<StateRecord>> before = retirements(history, doubted, since);
    List<Result<StateRecord>> after = retirements(history, doubted, until);
    List<Missing> missing = new ArrayList<>();
    Set<String> counting = Sets.newHashSet(counts.keySet());
    for (int i = 0; i < doubted.size(); i++) {
      String device = doubted.get(i);
      Coverage own = requireNonNull(counts.get(device));
      RangeSet<Long> excused = beforeCounting(own);
      Optional.ofNullable(dead.get(device)).ifPresent(excused::addAll);
      Optional<Reason> lack = Silence.unexcused(own, since, until, excused);
      if (lack.isEmpty()) {
        counting.remove(device);
      } else if (Sets.intersection(sure(before.get(i), since), sure(after.get(i), until))
          .isEmpty()) {
        missing.add(new Missing(device, lack.get()));
      }
    }
    return new MissingCounts(missing, counting);
  }

  MissingCounts with(Missing more) {
    return new MissingCounts(Stream.concat(missing.stream(), Stream.of(more)).toList(), counting);
  }

  /** The same for one pair, whose tables lose nothing while its sources do not count yet. */
  static List<MissingEvidence> ofPair(Losses losses, long since, long until) {
    Scope scope = losses.scope();
    List<MissingEvidence> lacks = losses.lacksFrom(since);
    List<MissingEvidence> ofCounts = scope.counts().lacks(since, until);
    if (ofCounts.stream().noneMatch(it -> it.missing().reason() == Reason.GAP)) {
      return lacks;
    }
    long counted =
        scope
            .history()
            .<Counts.PairRow>read(
                scope.paths().sources().stream()
                    .map(it -> new Read.Traffic(it, scope.pair(), since, since))
                    .toList())
            .stream()
            .map(it -> beforeCounting(it.coverage()).rangeContaining(since))
            .mapToLong(idle -> idle == null ? since : idle.upperEndpoint())
            .min()
            .orElse(since);
    if (counted > since && losses.faults().stream().allMatch(it -> it.began() >= counted)) {
      lacks.removeAll(ofCounts);
      lacks.addAll(scope.paths().lacks(losses.span().since(), until));
      lacks.addAll(counted <= until ? scope.counts().lacks(counted, until) : List.of());
    }
    return lacks;
  }

  /** A device's streams begin together, so its counts open with a gap if it counts only later. */
  private static RangeSet<Long> beforeCounting(Coverage counts) {
    RangeSet<Long> times = TreeRangeSet.create();
    counts.holes().stream()
        .filter(hole -> hole.reason() == Reason.GAP && hole.from() <= counts.began())
        .forEach(hole -> times.add(Range.closed(hole.from(), hole.to())));
    return times;
  }

  private static List<Result<StateRecord>> retirements(
      History history, List<String> devices, long time) {
    return history.read(
        devices.stream()
            .map(device -> Read.Select.at(device, Relations.RETIRED, KeyFilter.ALL, time))
            .toList());
  }

  /**
   * One record that stands at both ends of a window shows that the device was retired all along.
   */
  private static Set<RecordId> sure(Result<StateRecord> retirements, long time) {
    return retirements.items().stream()
        .filter(record -> Retirements.isSureAt(record, retirements.coverage(), time))
        .map(StateRecord::id)
        .collect(Collectors.toSet());
  }
}
