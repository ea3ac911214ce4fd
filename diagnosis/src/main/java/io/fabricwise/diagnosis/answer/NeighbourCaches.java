package io.fabricwise.diagnosis.answer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.Probes;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Counts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A host that knows its neighbours sends no ARP. So probes that arrive say nothing of a change to
 * ARP's way, until their hosts have had to ask again.
 */
final class NeighbourCaches {
  /** Linux trusts a neighbour for up to 45 s, and then uses it for 8 s more while it asks. */
  private static final long LIFETIME = Times.MINUTE;

  /** Changes this close together are one, since a host asks three times, a second apart. */
  private static final long TOGETHER = 2 * Times.SECOND;

  /**
   * A stretch of time in which ARP's way stayed the same.
   *
   * @param way the same for any two with the same entries
   * @param first the first of the changes that led to it; null for the oldest
   * @param last the last of them
   */
  private record Stretch(
      long way, @Nullable StateRecord first, @Nullable StateRecord last, long end) {}

  private NeighbourCaches() {}

  /** The first way that ARP had during a span, and that the probes have never had to try. */
  static List<Answer.Unseen> untried(
      Scope scope, Probes probes, Scope.Span span, CaveatRecords caveats) {
    long from = span.since() - Durations.DEFAULT_WINDOW;
    List<StateRecord> entries = caveats.discovery(new Scope.Span(from, span.until()));
    List<Stretch> stretches =
        stretches(
            RestartRemovals.addTo(entries, scope.history(), span.until()), from, span.until());
    for (Stretch stretch : stretches) {
      StateRecord change = stretch.last();
      if (change != null
          && stretch.end() >= span.since()
          && stretches.stream()
              .filter(same -> same.way() == stretch.way() && wasTried(scope, probes, same))
              .noneMatch(same -> same.equals(stretch) || worked(scope, probes, same))) {
        return List.of(
            new Answer.Unseen(
                List.of(change.device()),
                "whether ARP works since its way changed at %s, as the probes' hosts had no need of it"
                    .formatted(Times.format(change.time())),
                stretch.end() == span.until()
                    ? "ask again a minute after that"
                    : "ask about the time after the next change"));
      }
    }
    return List.of();
  }

  /**
   * The switches off the pair's way that passed ARP on, and have stopped reporting. Once the
   * probes' hosts have had to ask again, such a switch no longer matters.
   */
  static List<MissingEvidence> silent(Scope scope, Scope.Span span, CaveatRecords caveats) {
    long until = span.until();
    return caveats.discoveryElsewhere(new Scope.Span(until, until)).stream()
        .map(StateRecord::device)
        .distinct()
        .filter(device -> scope.history().mark(device) < until)
        .filter(device -> scope.history().mark(device) > until - LIFETIME)
        .map(device -> MissingEvidence.of(device, Reason.LAGGING, scope.history().mark(device)))
        .toList();
  }

  private static List<Stretch> stretches(List<StateRecord> records, long from, long until) {
    List<Stretch> stretches = new ArrayList<>();
    Map<List<Object>, Long> held = new HashMap<>();
    long way = 0;
    StateRecord first = null;
    StateRecord last = null;
    for (StateRecord record : records) {
      long entry =
          record.op().adds()
              ? Hashing.murmur3_128().hashString(record.device() + record.tuple(), UTF_8).asLong()
              : 0;
      long before =
          requireNonNullElse(held.put(List.of(record.device(), record.tuple().key()), entry), 0L);
      // A restart records them all again.
      if (entry != before && record.time() > from) {
        if (last == null || record.time() - last.time() >= TOGETHER) {
          stretches.add(new Stretch(way, first, last, record.time()));
          first = record;
        }
        last = record;
      }
      way += entry - before;
    }
    stretches.add(new Stretch(way, first, last, until));
    return stretches;
  }

  private static boolean wasTried(Scope scope, Probes probes, Stretch stretch) {
    StateRecord first = stretch.first();
    StateRecord last = stretch.last();
    if (first == null || last == null) {
      // With no entries at all, the records had not begun.
      return stretch.way() != 0;
    }
    return stretch.end() - last.time() >= LIFETIME || !wereSent(scope, probes, first.time());
  }

  /** Whether a probe arrived in a stretch after its hosts had had to ask. */
  private static boolean worked(Scope scope, Probes probes, Stretch stretch) {
    StateRecord first = stretch.first();
    StateRecord last = stretch.last();
    long asked =
        first == null || last == null
            ? stretch.end() - LIFETIME
            : last.time() + (wereSent(scope, probes, first.time()) ? LIFETIME : 0);
    Read.Traffic since = new Read.Traffic(probes.receiver(), scope.pair(), asked, stretch.end());
    return scope.history().<Counts.PairRow>read(List.of(since)).getFirst().items().stream()
        .anyMatch(row -> row.to() > asked && row.to() <= stretch.end() && row.packets() > 0);
  }

  /**
   * Lost probes may well have known their neighbours. Only hosts that sent none have asked since.
   */
  private static boolean wereSent(Scope scope, Probes probes, long time) {
    Read.Traffic before = new Read.Traffic(probes.sender(), scope.pair(), time - LIFETIME, time);
    return scope.history().<Counts.PairRow>read(List.of(before)).getFirst().items().stream()
        .anyMatch(row -> row.to() <= time && row.packets() > 0);
  }
}
