package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.trace.Counterparts;
import io.fabricwise.diagnosis.trace.Fanout;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.SwitchClass;
import io.fabricwise.model.Relations;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.EntryCheck;
import io.fabricwise.rules.forwarding.Joined;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The classes of switches whose tables are alike, and stay the same from some moment to the end of
 * a span. It does not matter whether those came from the index or the store. Most classes hold all
 * through the span, and so serve every moment and every replay of the question.
 *
 * <p>Only the looks by address are made on each switch that the index holds. The others are into
 * its wiring, and the index keeps which switches are wired alike.
 */
final class SwitchClasses {
  /** What has been read over the span. */
  interface Tables {
    /** With the index's copy, if that will do. */
    RecordedDevice device(String name);

    /** Null if that takes a read. */
    @Nullable TableTimeline timeline(RecordedDevice device, Probe look);

    /** From now on its changes count as the span's. */
    void consult(TableTimeline table);

    /** How often the store has been read. */
    int batches();
  }

  private record Asked(List<String> switches, List<Probe> looks) {}

  private final Tables tables;
  private final long since;
  private final Map<List<String>, List<RecordedDevice>> groups = new HashMap<>();
  private final Map<Asked, Search> known = new HashMap<>();

  SwitchClasses(Tables tables, long since) {
    this.tables = tables;
    this.since = since;
  }

  /** Those of which nothing is known yet, if the index has the first. Their homes may be late. */
  List<String> unread(List<String> switches) {
    return groups.containsKey(switches) || tables.device(switches.getFirst()).indexed == null
        ? List.of()
        : devicesOf(switches).stream()
            .filter(it -> it.coverage == null)
            .map(it -> it.name)
            .toList();
  }

  private List<RecordedDevice> devicesOf(List<String> switches) {
    return groups.computeIfAbsent(switches, _ -> switches.stream().map(tables::device).toList());
  }

  /** That of the first switch at a moment; null if its own tables change later. */
  @Nullable SwitchClass of(List<String> switches, List<Probe> looks, long time) {
    Asked asked = new Asked(switches, looks);
    Search search = known.get(asked);
    if (search == null || !search.serves(time)) {
      search = new Search(switches, looks, time);
      known.put(asked, search);
    }
    return search.found;
  }

  /** For one class, at one moment. */
  private final class Search {
    private final List<Probe> byAddress;
    private final List<Probe> wiring;
    private final long time;
    private final int batches = tables.batches();

    /** Those of the switch that is being looked at. */
    private final List<TableTimeline> timelines = new ArrayList<>();

    private long holdsFrom = Long.MIN_VALUE;

    /** When all the switches that were left out for a later change have had their last. */
    private long othersSettle = Long.MIN_VALUE;

    private boolean lackedARead;
    final @Nullable SwitchClass found;

    Search(List<String> switches, List<Probe> looks, long time) {
      byAddress = looks.stream().filter(it -> it.filter().hasOverlaps()).toList();
      wiring = looks.stream().filter(it -> !it.filter().hasOverlaps()).toList();
      this.time = time;
      found = find(switches);
    }

    /** Whether what it found holds at another moment, and a new search would hardly find more. */
    boolean serves(long other) {
      return holdsFrom <= other
          && (othersSettle <= time || other < othersSettle)
          && (!lackedARead || batches == tables.batches());
    }

    private @Nullable SwitchClass find(List<String> switches) {
      RecordedDevice first = tables.device(switches.getFirst());
      // Past its mark, what it held as the span began may have changed since it was decided
      // (W4200).
      if (first.indexed != null && first.indexed.coverage().completeThrough() < since) {
        return null;
      }
      List<List<Entry>> model = held(first, null);
      if (model == null) {
        lendFanouts(switches, wiring);
        return null;
      }
      // An answer names each switch with an entry that is not understood.
      if (model.stream().flatMap(List::stream).anyMatch(it -> EntryCheck.isUnusual(it.tuple()))) {
        return null;
      }
      List<RecordedDevice> all = devicesOf(switches);
      List<@Nullable List<List<Entry>>> wired = wiredAlike(all, wiring);
      Counterparts entries = new Counterparts(model);
      int looks = model.size();
      // The first may have been wired anew since it was read.
      List<List<Entry>> ofFirst = held(first, wired.getFirst());
      boolean isKept = ofFirst != null && entries.areIn(ofFirst, looks);
      List<@Nullable List<List<Entry>>> held = new ArrayList<>(switches.size());
      for (int i = 0; i < all.size(); i++) {
        List<List<Entry>> kept = isKept ? wired.get(i) : null;
        List<List<Entry>> own = held(all.get(i), kept);
        boolean isMember =
            own != null && entries.areIn(own, kept == null ? looks : byAddress.size());
        held.add(isMember ? own : null);
        for (int j = 0; isMember && j < timelines.size(); j++) {
          // As if it had been decided alone.
          tables.consult(timelines.get(j));
          holdsFrom = Math.max(holdsFrom, timelines.get(j).settledFrom());
        }
      }
      return new SwitchClass(entries, switches, held);
    }

    /** What both kinds of look find on a switch, in turn; null if that changes later. */
    private @Nullable List<List<Entry>> held(
        RecordedDevice device, @Nullable List<List<Entry>> keptWiring) {
      timelines.clear();
      List<List<Entry>> found = device.steady(byAddress);
      if (found == null && (keptWiring == null || device.isStillIndexed())) {
        found = settled(device, byAddress);
      }
      List<List<Entry>> wired = keptWiring;
      if (found != null && wired == null) {
        wired = device.steady(wiring);
        wired = wired != null ? wired : settled(device, wiring);
      }
      return found == null || wired == null ? null : new Joined<>(found, wired);
    }

    private @Nullable List<List<Entry>> settled(RecordedDevice device, List<Probe> looks) {

      List<List<Entry>> all = new ArrayList<>(looks.size());
      for (Probe look : looks) {
        List<Entry> entries =
            device.lacks(look.relation(), look.filter()) ? List.of() : settled(device, look);
        if (entries == null) {
          return null;
        }
        all.add(entries);
      }
      return all;
    }

    private @Nullable List<Entry> settled(RecordedDevice device, Probe look) {
      List<Entry> routes = device.steady(look.relation(), look.filter());
      TableTimeline table = routes == null ? tables.timeline(device, look) : null;
      if (table == null) {
        lackedARead |= routes == null;
        return routes;
      }
      long settled = table.settledFrom();
      // The index goes on past the mark, so a later change may have come since it was decided.
      if (table.hasUnusual() || settled > requireNonNull(device.coverage).completeThrough()) {
        return null;
      } else if (settled > time) {
        othersSettle = Math.max(othersSettle, settled);
        return null;
      }
      timelines.add(table);
      return look.relation().equals(Relations.ROUTE) ? table.withoutIdsAt(time) : table.at(time);
    }
  }

  /** See {@link TableIndex.Device#wiredAlike}. That is of the last incarnations. */
  private List<@Nullable List<List<Entry>>> wiredAlike(
      List<RecordedDevice> all, List<Probe> wiring) {
    List<TableIndex.@Nullable Device> copies = new ArrayList<>(all.size());
    all.forEach(
        it -> copies.add(it.indexed != null && it.isUnbroken() ? it.indexed.tables() : null));
    TableIndex.Device first = copies.getFirst();
    return first == null
        ? Collections.nCopies(all.size(), null)
        : first.wiredAlike(copies, wiring, since);
  }

  /**
   * Switches whose routes change are decided one by one, but those wired alike share their exits.
   */
  private void lendFanouts(List<String> switches, List<Probe> wiring) {
    List<RecordedDevice> all = devicesOf(switches);
    List<Fanout> fanouts = all.getFirst().steadyFanouts();
    List<@Nullable List<List<Entry>>> wired =
        fanouts.isEmpty() ? List.of() : wiredAlike(all, wiring);
    List<List<Entry>> model = wired.isEmpty() ? null : wired.getFirst();
    if (model == null) {
      return;
    }
    Counterparts entries = new Counterparts(model);
    List<Function<List<List<Entry>>, Fanout>> lenders = new ArrayList<>();
    for (Fanout fanout : fanouts) {
      int[] readBy = fanout.placesAmong(wiring, model);
      if (readBy != null) {
        lenders.add(own -> fanout.with(entries, own, readBy));
      }
    }
    for (int i = 1; i < all.size(); i++) {
      List<List<Entry>> own = wired.get(i);
      if (own != null && all.get(i).isStillIndexed()) {
        all.get(i).adopt(Lists.transform(lenders, lender -> lender.apply(own)));
      }
    }
  }
}
