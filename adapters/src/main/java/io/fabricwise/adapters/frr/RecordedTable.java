package io.fabricwise.adapters.frr;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fabricwise.adapters.Caveats;
import io.fabricwise.adapters.frr.Expected.Firing;
import io.fabricwise.adapters.frr.HeldChanges.Heard;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's records of a router's table. An entry, or its removal, cites the rules' firing
 * if that says the same, and nothing otherwise. It is recorded again if that comes later.
 */
final class RecordedTable {
  private static final long AT_ONCE_MICROS = TimeUnit.MICROSECONDS.convert(Fabric.QUIET) / 2;

  /** A record that is due. */
  record Write(Tuple tuple, boolean adds, @Nullable Firing firing, boolean changesTable) {}

  /** A removal that nothing explains is remembered, in case an explanation follows. */
  private record Written(Tuple tuple, boolean adds, @Nullable Firing firing) {}

  final HeldChanges held = new HeldChanges();

  /** The time of its last {@code applied} statement. */
  long appliedThrough;

  private final Device device;
  private final LongSupplier clock;
  private final Map<Prefix, Map<Tuple.Key, Written>> written = new HashMap<>();
  private final ListMultimap<Prefix, Tuple> diversions = ArrayListMultimap.create();

  /** What a route was for a while, as long as no record has followed that. */
  private final Map<Prefix, String> skipped = new HashMap<>();

  /** The latest date of a listing, or of an entry's record. */
  private long latest;

  RecordedTable(Device device, LongSupplier clock) {
    this.device = device;
    this.clock = clock;
  }

  /** Records are sorted by their dates, so a change must not be dated before an earlier one. */
  long dateOfListing(long listedAt) {
    return noted(listedAt);
  }

  /** Says how much earlier than their date the changes of a listing may have been made. */
  void listed(long at, long previous) {
    Tuple listing = Tuple.of(Relations.LISTING, Map.of(), Map.of("previous", previous));
    held.write(at, time -> device.insertAt(time, listing, Source.CLOCK));
  }

  private long noted(long time) {
    latest = Math.max(latest, time);
    return latest;
  }

  /** Records a base tuple as of now. */
  void state(Tuple tuple, Source source) {
    held.write(clock.getAsLong(), time -> device.insertAt(time, tuple, source));
  }

  /** Records a firing as of now. */
  void derive(Firing firing) {
    derive(clock.getAsLong(), firing, firing.tuple());
  }

  private void derive(long at, Firing firing, Tuple shown) {
    held.write(
        at,
        time -> {
          if (firing.adds()) {
            device.deriveAt(time, shown, firing.rule(), firing.causes());
          } else {
            device.underiveAt(time, shown, firing.rule(), firing.causes());
          }
        });
  }

  private void withoutOrigin(long at, Tuple tuple, boolean adds) {
    held.write(
        at,
        time -> {
          if (adds) {
            device.insertAt(time, tuple, null);
          } else {
            device.deleteAt(time, tuple, null);
          }
        });
  }

  private long timeOf(Prefix prefix, ToLongFunction<Heard> which) {
    Heard heard = held.of(prefix);
    return heard == null ? clock.getAsLong() : which.applyAsLong(heard);
  }

  void divert(Prefix prefix, List<Tuple> now) {
    List<Tuple> before = diversions.replaceValues(prefix, now);
    now.stream()
        .filter(each -> !before.contains(each))
        .forEach(each -> withoutOrigin(timeOf(prefix, Heard::first), each, true));
    before.stream()
        .filter(each -> !now.contains(each))
        .filter(each -> now.stream().noneMatch(other -> other.key().equals(each.key())))
        .forEach(each -> withoutOrigin(noted(clock.getAsLong()), each, false));
  }

  /** Additions come first, so that no moment without a route is recorded that never was. */
  List<Write> due(Prefix prefix, List<Tuple> entries, Expected expected) {
    Map<Tuple.Key, Written> rest = new LinkedHashMap<>(written.getOrDefault(prefix, Map.of()));
    List<Write> due = new ArrayList<>();
    boolean usurped = false;
    for (Tuple entry : entries) {
      Written last = rest.remove(entry.key());
      Firing firing = expected.entries.get(entry.key());
      boolean explained = firing != null && firing.adds() && firing.tuple().equals(entry);
      usurped = entries.size() == 1 && !explained;
      boolean changes = last == null || !last.adds() || !last.tuple().equals(entry);
      // An entry that the router keeps after the rules gave it up still has its old origin.
      if (last == null || changes || (explained && last.firing() == null)) {
        due.add(new Write(entry, true, explained ? firing : null, changes));
      }
    }
    // A route sorts after its members, and must go before them.
    for (Tuple.Key key : rest.keySet().stream().sorted().toList().reversed()) {
      Written last = rest.get(key);
      Firing firing = expected.entries.get(key);
      boolean explained = firing != null && !firing.adds();
      // A group that no route uses stays, so that undoing the route's change alone restores it.
      boolean idle = key.relation().equals(Relations.MEMBER) && entries.size() < 2;
      if (last != null
          && (explained
              ? !usurped && !Objects.equals(firing, last.firing())
              : last.adds() && !idle)) {
        due.add(new Write(last.tuple(), false, explained ? firing : null, last.adds()));
      }
    }
    return due;
  }

  /** The next hops of the recorded route, if that is BGP's, which cite nothing. */
  List<String> underivedBgpPeers(Prefix prefix) {
    List<Written> held =
        written.getOrDefault(prefix, Map.of()).values().stream().filter(Written::adds).toList();
    return held.stream().noneMatch(each -> Value.of("bgp").equals(each.tuple().find("protocol")))
        ? List.of()
        : held.stream()
            .filter(each -> each.firing() == null)
            .filter(each -> each.tuple().relation().equals(Relations.MEMBER))
            .map(each -> each.tuple().text("next"))
            .sorted()
            .toList();
  }

  /** Notes a state that waits for an explanation, unless it only lacks some of the next hops. */
  void hold(Prefix prefix, List<Tuple> entries, List<Write> due) {
    boolean diverts =
        due.stream()
            .anyMatch(
                write ->
                    write.changesTable()
                        && (write.adds() || write.tuple().relation().equals(Relations.ROUTE)));
    if (diverts) {
      skipped.put(
          prefix,
          entries.isEmpty()
              ? "absent"
              : entries.getLast().text("action") + " by " + entries.getLast().text("protocol"));
    }
  }

  /**
   * Says that a change was undone before it could be recorded.
   *
   * @param selective whether it may have spared the probes
   */
  void admitSkipped(Prefix prefix, boolean selective) {
    String state = skipped.remove(prefix);
    boolean routed =
        written.getOrDefault(prefix, Map.of()).values().stream().anyMatch(Written::adds);
    // A withdrawn route comes and goes while BGP hunts for other paths.
    if (state != null && (routed || selective)) {
      String text =
          "the route to %s was %s for a moment, which is not recorded".formatted(prefix, state);
      Tuple caveat =
          selective
              ? Caveats.selective(text, text, Map.of("prefix", prefix))
              : Caveats.unmodelled(text, text);
      withoutOrigin(timeOf(prefix, Heard::first), caveat, true);
      withoutOrigin(timeOf(prefix, Heard::last), caveat, false);
    }
  }

  /**
   * When a change that has waited is dated: when it was heard, or when it was explained if that was
   * at about the same time, as with a file that is seen a moment after it was applied.
   */
  long timeOfChange(Prefix prefix, List<Write> due) {
    long heard = timeOf(prefix, Heard::last);
    return due.stream()
        .flatMap(write -> Stream.ofNullable(write.firing()))
        .mapToLong(Firing::time)
        .filter(time -> time - heard < AT_ONCE_MICROS)
        .reduce(heard, Math::max);
  }

  /** Says that what is recorded of the time since a change was heard does not yet explain it. */
  void admitWait(Prefix prefix) {
    Heard heard = held.of(prefix);
    if (heard != null) {
      Tuple unsettled = Tuple.of(Relations.UNSETTLED, Map.of("dst", prefix), Map.of());
      held.write(heard.last(), time -> device.insertAt(time, unsettled, Source.CLOCK));
      held.write(clock.getAsLong(), time -> device.deleteAt(time, unsettled, Source.CLOCK));
    }
  }

  /**
   * Records the write as {@code shown}, which may have remarks that the entry has not. No record
   * may come before its causes, so an explanation that is later than the time is a second record.
   */
  void record(Prefix prefix, Write write, Tuple shown, long time) {
    Firing firing = write.firing();
    noted(time);
    if (firing == null) {
      withoutOrigin(time, shown, write.adds());
    } else if (firing.time() > time) {
      withoutOrigin(time, shown, write.adds());
      derive(noted(clock.getAsLong()), firing, shown);
    } else {
      derive(time, firing, shown);
    }
    if (write.changesTable()) {
      skipped.remove(prefix);
    }
    Map<Tuple.Key, Written> entries = written.computeIfAbsent(prefix, _ -> new HashMap<>());
    entries.put(write.tuple().key(), new Written(write.tuple(), write.adds(), write.firing()));
  }

  /** Forgets the removals that the rules have nothing more to say about. */
  void tidy(Prefix prefix, Expected expected) {
    Map<Tuple.Key, Written> entries = written.getOrDefault(prefix, new HashMap<>());
    expected
        .entries
        .entrySet()
        .removeIf(each -> !each.getValue().adds() && !isHeld(entries.get(each.getKey())));
    entries
        .entrySet()
        .removeIf(each -> !each.getValue().adds() && !expected.entries.containsKey(each.getKey()));
    if (entries.isEmpty()) {
      written.remove(prefix);
    }
  }

  private static boolean isHeld(@Nullable Written last) {
    return last != null && last.adds();
  }
}
