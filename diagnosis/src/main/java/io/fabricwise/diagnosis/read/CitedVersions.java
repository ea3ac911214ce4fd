package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * What a sweep must keep so that some citations by key mean afterwards what they mean now. They are
 * resolved by the code that answers questions.
 *
 * @param causes the versions that they mean, and those that they would mean by the clocks alone
 * @param neighbours the nearby versions, of the cited keys and of the citing entries, that settled
 *     this. Where one is missing, a question says {@code expired}
 */
public record CitedVersions(List<RecordId> causes, List<RecordId> neighbours) {
  /** How long before a citation a version may have ended, and still bear on it. */
  public static final long REACH_MICROS = Durations.CLOCK_SKEW;

  /** A key that changes without a pause has thousands of versions near each citation. */
  private static final int MOST_NEIGHBOURS = 256;

  /**
   * @param stored gives records as they were written
   * @param citations each with the record that makes it
   */
  public static CitedVersions of(
      History stored, List<Map.Entry<Cause.ByKey, StateRecord>> citations) {
    ReadsOnce once = new ReadsOnce(stored);
    Spellings spellings = new Spellings(once);
    List<Map.Entry<Citation, StateRecord>> plain = new ArrayList<>();
    for (var each : citations) {
      StateRecord citing = spellings.plain(each.getValue());
      plain.add(
          Map.entry(new Citation((Cause.ByKey) Spellings.plain(each.getKey()), citing), citing));
    }
    List<Map.Entry<Citation, StateRecord>> calm = withoutBusyKeys(plain, once);
    List<RecordId> causes = causes(calm, spellings);
    once.<StateRecord>read(Lists.transform(plain, each -> each.getKey().withinTheInstant()))
        .forEach(result -> result.items().forEach(version -> causes.add(version.id())));
    return new CitedVersions(causes, neighbours(calm, spellings, once));
  }

  /** Those left out keep only the clocks' version, and so are in doubt after the sweep. */
  private static List<Map.Entry<Citation, StateRecord>> withoutBusyKeys(
      List<Map.Entry<Citation, StateRecord>> citations, ReadsOnce once) {
    once.readIfFew(
        citations.stream()
            .map(Map.Entry::getKey)
            .filter(each -> !each.own())
            .map(NearbyEdits::around)
            .distinct()
            .toList());
    return citations.stream()
        .filter(
            each ->
                each.getKey().own() || once.results.containsKey(NearbyEdits.around(each.getKey())))
        .toList();
  }

  private static List<RecordId> causes(
      List<Map.Entry<Citation, StateRecord>> citations, History plain) {
    List<RecordId> causes = new ArrayList<>();
    Ancestry ancestry = new Ancestry(plain);
    ancestry.settle(citations);
    for (var each : citations) {
      if (ancestry.known(each.getKey().cause(), each.getValue())
          instanceof Ancestry.Link.To(StateRecord cause)) {
        causes.add(cause.id());
      }
    }
    return causes;
  }

  private static List<RecordId> neighbours(
      List<Map.Entry<Citation, StateRecord>> citations, History plain, History stored) {
    List<RecordId> neighbours = new ArrayList<>();
    List<Read.Select> effects = new ArrayList<>();
    for (var each : citations) {
      Citation citation = each.getKey();
      if (!citation.own()) {
        Read.Select around = NearbyEdits.around(citation);
        Result<StateRecord> edits = plain.read(around);
        long until = NearbyEdits.editsThatMatter(citation, edits).until();
        neighbours.addAll(ifFew(stored.read(around), until));
        if (NearbyEdits.needsEffects(citation, edits)) {
          effects.add(NearbyEdits.effects(each.getValue()));
        }
      }
    }
    stored
        .<StateRecord>read(effects)
        .forEach(result -> neighbours.addAll(ifFew(result, Long.MAX_VALUE)));
    return neighbours;
  }

  private static List<RecordId> ifFew(Result<StateRecord> versions, long until) {
    List<RecordId> ids =
        versions.items().stream().filter(it -> it.time() < until).map(StateRecord::id).toList();
    return ids.size() <= MOST_NEIGHBOURS ? ids : List.of();
  }

  /** So that what is kept comes from the very results that were judged. */
  private static final class ReadsOnce extends ForwardingHistory<History> {
    private final Map<Read<?>, Result<?>> results = new HashMap<>();

    ReadsOnce(History history) {
      super(history);
    }

    void readIfFew(List<Read.Select> selects) {
      Iterator<Result<StateRecord>> found =
          history
              .<StateRecord>read(
                  Lists.transform(selects, select -> new Read.Latest(select, MOST_NEIGHBOURS + 1)))
              .iterator();
      for (Read.Select select : selects) {
        Result<StateRecord> latest = found.next();
        if (latest.items().size() <= MOST_NEIGHBOURS) {
          results.put(select, latest);
        }
      }
    }

    @Override
    @SuppressWarnings("unchecked") // Each kind of read fixes its own item type.
    public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
      List<? extends Read<? extends T>> unread =
          reads.stream().filter(read -> !results.containsKey(read)).distinct().toList();
      if (!unread.isEmpty()) {
        Iterator<Result<T>> found = history.<T>read(unread).iterator();
        unread.forEach(read -> results.put(read, found.next()));
      }
      return reads.stream().map(read -> (Result<T>) requireNonNull(results.get(read))).toList();
    }
  }
}
