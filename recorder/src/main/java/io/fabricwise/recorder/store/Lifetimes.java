package io.fabricwise.recorder.store;

import io.fabricwise.model.Expired;
import io.fabricwise.model.Lifetime;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Spelling;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.LifetimeReads;
import io.fabricwise.model.history.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How long versions below the floor are known to have lasted. This cluster's stubs say which kept
 * version they replaced. Of what an export had lost, only its first line after the version can
 * tell. For one thread.
 */
final class Lifetimes {
  /** How many records may lie between a version and the line that speaks for it. */
  private static final int REACH = 1 << 16;

  private final StreamView view;
  private final StateReader reader;
  private final Allowance allowance;
  private final long horizon;

  /** What a recorded export says, and the time until which it had lost nothing. */
  private record Exported(long wholeThrough, List<Lifetime> lifetimes) {
    static final Exported NOTHING_LOST = new Exported(Long.MAX_VALUE, List.of());
  }

  private Lifetimes(StreamView view, long floor, Allowance allowance) {
    this.view = view;
    this.allowance = allowance;
    reader = new StateReader(view);
    long lastTime = reader.record(view.confirmed().length()).time();
    horizon = Math.min(floor - 1, Math.max(view.confirmed().mark().time(), lastTime - 1));
  }

  /** Answers {@link LifetimeReads#of}. */
  static List<StateRecord> read(List<StreamView> views, RecordId id, long floor, Allowance memory) {
    for (StreamView view : views) {
      if (view.stream().id().equals(id.stream())
          && id.seq() <= view.confirmed().length()
          && knowsWhatItSwept(view)) {
        StateRecord item = new Lifetimes(view, floor, memory).of(id.seq());
        return knowsWhatItSwept(view) ? List.of(item) : List.of();
      }
    }
    return List.of();
  }

  private static boolean knowsWhatItSwept(StreamView view) {
    return !view.stream().swept().isMixed()
        && !view.stream().swept().level().forgotten().unlisted();
  }

  private StateRecord of(long seq) {
    StateRecord subject = reader.record(seq);
    Exported exported = exportedFrom(seq);
    return LifetimeReads.item(
        subject,
        Expired.standsIn(subject)
            ? backFrom(seq - 1, Math.max(1, seq - REACH), exported)
            : backFrom(seq, seq, exported));
  }

  private Exported exportedFrom(long first) {
    if (view.stream().gaps().leftOut().isEmpty()) {
      return Exported.NOTHING_LOST;
    }
    long wholeThrough = 0;
    for (long seq = first; seq <= first + REACH; seq++) {
      if (seq > view.confirmed().length()) {
        return Exported.NOTHING_LOST;
      }
      StateRecord record = reader.record(seq);
      if (record.op() != Op.EXPIRED && Expired.standsIn(record)) {
        return new Exported(wholeThrough, Expired.lasted(record));
      }
      wholeThrough = record.time() - 1;
    }
    return new Exported(wholeThrough, List.of());
  }

  private List<Lifetime> backFrom(long last, long first, Exported exported) {
    List<Lifetime> found = new ArrayList<>();
    boolean joins = false;
    for (long seq = last; seq >= first && found.size() < Lifetime.MOST; seq--) {
      StateRecord version = reader.record(seq);
      if (Expired.standsIn(version)) {
        break;
      }
      Optional<Long> through = lasted(version, last, exported);
      if (through.isEmpty()) {
        continue;
      }
      if (joins && found.getLast().through() == through.get()) {
        found.add(new Lifetime(seq, found.removeLast().lastSeq(), through.get()));
      } else if (through.get() >= version.time()) {
        found.add(new Lifetime(seq, seq, through.get()));
      }
      joins = through.get() >= version.time();
    }
    return found.reversed();
  }

  /** Empty if any time is true of it: it is no version, or was replaced by the seq {@code last}. */
  private Optional<Long> lasted(StateRecord version, long last, Exported exported) {
    if (!version.op().changesState()) {
      return Optional.empty();
    }
    long seq = version.id().seq();
    // A sweep notes an end before it takes the next version, and drops it after it took this one.
    long end = view.stream().swept().endOf(seq);
    List<StateRecord> versions = versionsFrom(version);
    end = Math.min(end, view.stream().swept().endOf(seq));
    if (versions.isEmpty() || !versions.getFirst().id().equals(version.id())) {
      return Optional.of(0L);
    } else if (versions.size() > 1
        && end == Long.MAX_VALUE
        && versions.get(1).id().seq() <= last
        && versions.get(1).tuple().key().equals(version.tuple().key())) {
      return Optional.empty();
    } else if (versions.size() > 1) {
      end = Math.min(end, versions.get(1).time());
    }
    long vouched = Math.max(exported.wholeThrough(), Lifetime.through(exported.lifetimes(), seq));
    return Optional.of(Math.min(Math.min(horizon, vouched), end - 1));
  }

  private List<StateRecord> versionsFrom(StateRecord version) {
    Tuple.Key key = Spelling.plain(version.tuple()).key();
    Read.Select later =
        new Read.Select(
            version.device(),
            version.tuple().relation(),
            KeyFilter.exactly(key),
            version.time() - 1,
            horizon);
    try (Allowance scratch = allowance.part()) {
      return StateReader.select(List.of(view), later, Integer.MAX_VALUE, 0, scratch).stream()
          .filter(each -> each.id().seq() >= version.id().seq())
          .filter(each -> Spelling.plain(each.tuple()).key().equals(key))
          .limit(2)
          .toList();
    }
  }
}
