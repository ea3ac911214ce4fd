package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.EntryCheck;
import io.fabricwise.rules.forwarding.EntryFields;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Location;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** The entries that traces have met in some {@link RecordedTables}, and do not follow. */
final class UnusualEntries {
  private final TableHistory tables;
  private final Function<String, RecordedDevice> devices;
  private final HeaderSpace headers;
  private final List<Inventory.Rack> ends;
  private final Remarks remarks;
  private final long since;
  private final Set<String> withUnusual = new TreeSet<>();

  UnusualEntries(
      TableHistory tables,
      Function<String, RecordedDevice> devices,
      HeaderSpace headers,
      List<Inventory.Rack> ends,
      Remarks remarks,
      long since) {
    this.tables = tables;
    this.devices = devices;
    this.headers = headers;
    this.ends = ends;
    this.remarks = remarks;
    this.since = since;
  }

  void note(TableTimeline consulted) {
    if (consulted.hasUnusual()) {
      withUnusual.add(consulted.select().device());
    }
  }

  boolean isEmpty() {
    return withUnusual.isEmpty();
  }

  List<Unclear> unclear(Set<String> switches, long time) {
    if (withUnusual.isEmpty() && Iterables.all(ends, rack -> rack.doubts().isEmpty())) {
      return List.of();
    }
    Set<Unclear> found = new LinkedHashSet<>();
    ends.forEach(rack -> found.addAll(rack.doubts()));
    for (String name : List.copyOf(Sets.intersection(withUnusual, switches))) {
      if (unusualAt(name, time).anyMatch(UnusualEntries::isInAnotherVrf)) {
        readWaysIn(name);
        sourceInAnotherVrf(name, time).ifPresent(found::add);
      }
      unusualAt(name, time)
          .filter(entry -> !isInAnotherVrf(entry) && !leadsElsewhere(entry.tuple(), switches))
          .forEach(entry -> unclear(entry).ifPresent(found::add));
    }
    return List.copyOf(found);
  }

  Multimap<String, String> otherVrfs(long from, long to) {
    Multimap<String, String> found = TreeMultimap.create();
    for (String name : withUnusual) {
      devices.apply(name).tables().stream()
          .flatMap(table -> table.unusualDuring(from, to))
          .filter(entry -> isInAnotherVrf(entry) && singlesOutPackets(entry.tuple()))
          .forEach(entry -> found.put(EntryFields.vrf(entry.tuple()), name));
    }
    return found;
  }

  private static boolean singlesOutPackets(Tuple entry) {
    if (!entry.relation().equals(Relations.ROUTE) || EntryCheck.problem(entry).isPresent()) {
      return !entry.relation().equals(Relations.MEMBER);
    }
    return entry.prefix("dst").length() > 0 || entry.text("action").equals("discard");
  }

  private Stream<Entry> unusualAt(String name, long time) {
    return devices.apply(name).tables().stream().flatMap(table -> table.unusualAt(time).stream());
  }

  private static boolean leadsElsewhere(Tuple entry, Set<String> switches) {
    return entry.relation().equals(Relations.LINK)
        && !switches.contains(String.valueOf(entry.find("peer")));
  }

  /** The rules read only the ways out of a switch, but the way in gives a packet its VRF. */
  private void readWaysIn(String device) {
    List<Probe> ways = new ArrayList<>(List.of(new Probe(device, Relations.LINK, KeyFilter.ALL)));
    if (!ends.isEmpty() && ends.getFirst().switches().contains(device)) {
      KeyFilter source = KeyFilter.ALL.overlaps("prefix", headers.src());
      ways.add(new Probe(device, Relations.ATTACHED, source));
      ways.add(new Probe(device, Relations.OUTLET, source));
    }
    var _ = tables.following(() -> since).read(ways);
  }

  private Optional<Unclear> unclear(Entry entry) {
    RecordId id = requireNonNull(entry.id());
    Tuple tuple = entry.tuple();
    return EntryCheck.problem(tuple)
        .map(why -> new Unclear(id, why))
        .or(() -> remarks.doubt(id, tuple.relation(), EntryCheck.unknownFields(tuple)));
  }

  private static boolean isInAnotherVrf(Entry entry) {
    return EntryFields.isOutside(Location.DEFAULT_VRF, entry.tuple());
  }

  /**
   * A switch takes the source's packets into the VRF in which it knows the source: that of its
   * longest subnet there, or without one, the only VRFs that have a route back.
   */
  private Optional<Unclear> sourceInAnotherVrf(String device, long time) {
    Probe probe = new Probe(device, Relations.ROUTE, KeyFilter.ALL.overlaps("dst", headers.src()));
    List<Entry> back =
        tables.at(time).read(List.of(probe)).getFirst().stream()
            .filter(route -> Relations.isMatchEntry(route.tuple().shape()))
            .toList();
    List<Entry> subnets =
        back.stream().filter(route -> route.tuple().text("action").equals("local")).toList();
    int longest = subnets.stream().mapToInt(UnusualEntries::length).max().orElse(0);
    List<Entry> nearest =
        subnets.isEmpty() ? back : subnets.stream().filter(it -> length(it) == longest).toList();
    return nearest.stream()
        .findFirst()
        .filter(_ -> nearest.stream().allMatch(UnusualEntries::isInAnotherVrf))
        .map(
            route ->
                new Unclear(
                    requireNonNull(route.id()),
                    "the source is in this VRF, and only the default VRF is traced"));
  }

  private static int length(Entry route) {
    return route.tuple().prefix("dst").length();
  }
}
