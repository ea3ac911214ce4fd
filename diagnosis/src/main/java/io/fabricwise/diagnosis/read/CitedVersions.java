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

  /** A key that changes without a pause would keep thousands of versions for each citation. */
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
    return new CitedVersions(causes(plain, spellings, once), neighbours(plain, spellings, once));
  }

  private static List<RecordId> causes(
      List<Map.Entry<Citation, StateRecord>> citations, History plain, History stored) {
    List<RecordId> causes = new ArrayList<>();
    Ancestry ancestry = new Ancestry(plain);
    ancestry.settle(citations);
    for (var each : citations) {
      if (ancestry.known(each.getKey().cause(), each.getValue())
          instanceof Ancestry.Link.To(StateRecord cause)) {
        causes.add(cause.id());
      }
    }
    stored
        .<StateRecord>read(Lists.transform(citations, each -> each.getKey().withinTheInstant()))
        .forEach(result -> result.items().forEach(version -> causes.add(version.id())));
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
