package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.trace.Counterparts;
import io.fabricwise.diagnosis.trace.Fanout;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.SwitchClass;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.EntryCheck;
import io.fabricwise.rules.forwarding.Joined;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The classes of switches whose tables are alike, and stay the same all through a span. A class
 * serves every moment and every replay of the question.
 *
 * <p>Only the looks by address are made on each switch. The others are into its wiring, and the
 * index keeps which switches are wired alike.
 */
final class SteadyClasses {
  private record Asked(List<String> switches, List<Probe> looks) {}

  private final Function<String, RecordedDevice> devices;
  private final long since;
  private final long until;
  private final Map<List<String>, List<RecordedDevice>> groups = new HashMap<>();
  private final Map<Asked, Optional<SwitchClass>> known = new HashMap<>();

  /**
   * @param devices each with the index's copy, if that will do
   */
  SteadyClasses(Function<String, RecordedDevice> devices, long since, long until) {
    this.devices = devices;
    this.since = since;
    this.until = until;
  }

  /** Those of which nothing is known yet, if the index has the first. Their homes may be late. */
  List<String> unread(List<String> switches) {
    return groups.containsKey(switches) || devices.apply(switches.getFirst()).indexed == null
        ? List.of()
        : devicesOf(switches).stream()
            .filter(it -> it.coverage == null)
            .map(it -> it.name)
            .toList();
  }

  private List<RecordedDevice> devicesOf(List<String> switches) {
    return groups.computeIfAbsent(switches, _ -> switches.stream().map(devices).toList());
  }

  /** That of the first switch; null if its own tables change. */
  @Nullable SwitchClass of(List<String> switches, List<Probe> looks) {
    return known
        .computeIfAbsent(
            new Asked(switches, looks), _ -> Optional.ofNullable(find(switches, looks)))
        .orElse(null);
  }

  private @Nullable SwitchClass find(List<String> switches, List<Probe> looks) {
    List<Probe> byAddress = looks.stream().filter(it -> it.filter().hasOverlaps()).toList();
    List<Probe> wiring = looks.stream().filter(it -> !it.filter().hasOverlaps()).toList();
    RecordedDevice first = devices.apply(switches.getFirst());
    // Past its mark, what it held as the span began may have changed since it was decided (W4200).
    if (first.indexed == null || first.indexed.coverage().completeThrough() < since) {
      return null;
    }
    List<List<Entry>> model = held(first, byAddress, wiring, null);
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
    // The first may have been wired anew since it was read.
    List<List<Entry>> ofFirst = held(first, byAddress, wiring, wired.getFirst());
    boolean isKept = ofFirst != null && entries.areIn(ofFirst, looks.size());
    List<@Nullable List<List<Entry>>> held = new ArrayList<>(switches.size());
    for (int i = 0; i < all.size(); i++) {
      List<List<Entry>> kept = isKept ? wired.get(i) : null;
      List<List<Entry>> own = held(all.get(i), byAddress, wiring, kept);
      int compared = kept == null ? looks.size() : byAddress.size();
      held.add(own != null && entries.areIn(own, compared) ? own : null);
    }
    return new SwitchClass(entries, switches, held);
  }

  private List<@Nullable List<List<Entry>>> wiredAlike(
      List<RecordedDevice> all, List<Probe> wiring) {
    List<TableIndex.@Nullable Device> copies = new ArrayList<>(all.size());
    all.forEach(it -> copies.add(it.indexed == null ? null : it.indexed.tables()));
    return requireNonNull(copies.getFirst()).wiredAlike(copies, wiring, since);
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
      // A look for nothing shows that the copy is still of the same incarnation.
      if (own != null && all.get(i).steady(List.of(), since, until) != null) {
        all.get(i).adopt(Lists.transform(lenders, lender -> lender.apply(own)));
      }
    }
  }

  /** What both kinds of look find on a switch, in turn; null unless that is steady. */
  private @Nullable List<List<Entry>> held(
      RecordedDevice device,
      List<Probe> byAddress,
      List<Probe> wiring,
      @Nullable List<List<Entry>> keptWiring) {
    List<List<Entry>> found = device.steady(byAddress, since, until);
    List<List<Entry>> wired =
        found == null || keptWiring != null ? keptWiring : device.steady(wiring, since, until);
    return found == null || wired == null ? null : new Joined<>(found, wired);
  }
}
