package io.fabricwise.diagnosis.lists;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.read.Beginnings;
import io.fabricwise.model.Glob;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The devices that may have recorded a change, and how each is read. No index finds config lines,
 * so a device is read record by record. In a large history that is too much for switches and
 * controllers, and the inventory's word is taken that the lines are in its repositories.
 */
final class Writers {
  /** Up to both of these, a history is small, and every device is read. */
  static final int MAX_DEVICES = 200;

  static final long MAX_RECORDS = 200_000;

  private final History history;
  private final long since;
  private final long until;
  private final SortedMap<String, Coverage> coverage = new TreeMap<>();
  private final Map<String, Long> retiredAt = new TreeMap<>();
  private final Set<String> everListed = new HashSet<>();
  private final SortedSet<String> repositories;
  private final SortedSet<String> controlPlane = new TreeSet<>();
  private final NavigableSet<String> readWhole = new TreeSet<>();
  private final SortedSet<String> apps = new TreeSet<>();
  private final boolean small;
  private final Optional<String> leftOut;

  /** The devices that match {@code wanted} are read whole, whatever they are. */
  Writers(History history, List<String> devices, String wanted, long since, long until) {
    this.history = history;
    this.since = Math.min(since, until);
    this.until = until;
    repositories = listed(Relations.REPOSITORY);
    controlPlane.addAll(listed(Relations.CONTROLLER));
    controlPlane.addAll(listed(Relations.MONITOR));
    readCoverage(repositories);
    readCoverage(controlPlane);
    if (devices.size() <= MAX_DEVICES) {
      readCoverage(devices);
    }
    small = devices.size() <= MAX_DEVICES && records() <= MAX_RECORDS;
    readWhole.addAll(small ? devices : withoutARole(devices));
    readWhole.addAll(repositories);
    List<String> named =
        devices.stream().filter(each -> Glob.matches(wanted, each)).sorted().toList();
    named.stream().limit(MAX_DEVICES).forEach(readWhole::add);
    leftOut = named.stream().filter(each -> !readWhole.contains(each)).findFirst();
    readCoverage(readWhole);
  }

  /** As in a diagnosis, a window's end is pulled back to the mark of a device a little behind. */
  static long pullBack(long end, Coverage coverage, long now) {
    long mark = coverage.completeThrough();
    return mark >= now - Lagging.AFTER_MICROS ? Math.min(end, mark) : end;
  }

  /** Whether its replica may have missed an incarnation, and could not ask its peers. */
  static boolean mayLackLives(Coverage coverage, long since) {
    long from = Math.max(since, coverage.expiredBefore());
    return coverage.unknownDuring(from, from).equals(Optional.of(Reason.UNREACHABLE));
  }

  boolean readsAll() {
    return small;
  }

  /** The first of the wanted devices that were too many to read, if any were. */
  Optional<String> leftOut() {
    return leftOut;
  }

  boolean hasRepository() {
    return !repositories.isEmpty();
  }

  /** The controllers' apps, at any time. */
  SortedSet<String> apps() {
    return apps;
  }

  SortedSet<String> readWhole() {
    return readWhole;
  }

  /** The controllers and monitors of which only the deploys and events are read. */
  List<String> readByRelation() {
    return controlPlane.stream().filter(device -> !readWhole.contains(device)).toList();
  }

  Coverage coverage(String device) {
    return requireNonNull(coverage.get(device));
  }

  /** With the incarnations outside the window too, which a replica may have missed. */
  Coverage coverageEver(String device) {
    List<Coverage.Life> lives = coverage(device).lives();
    if (lives.isEmpty() || lives.getLast().incarnation() == lives.size()) {
      return coverage(device);
    }
    long last = lives.getLast().began();
    return history
        .read(new Read.Select(device, Relations.RETIRED, KeyFilter.ALL, 0, last))
        .coverage();
  }

  void readCoverageAgain(String device) {
    Result<StateRecord> again =
        history.read(Read.Select.at(device, Relations.RETIRED, KeyFilter.ALL, until));
    coverage.merge(device, again.coverage(), Coverage::lesser);
  }

  /** The devices that the inventory names as sources of changes. */
  SortedSet<String> listed() {
    SortedSet<String> all = new TreeSet<>(repositories);
    all.addAll(controlPlane);
    return all;
  }

  /** The first moment from the window's start on at which one of them may have been recording. */
  long recordedFrom() {
    return coverage.values().stream()
        .mapToLong(each -> Beginnings.firstFrom(each, since))
        .min()
        .orElseThrow();
  }

  /** Whether it had been retired or taken off the inventory, so that its silence hides nothing. */
  boolean wasGoneAt(String device, long time) {
    return retiredAt.getOrDefault(device, Long.MAX_VALUE) <= time
        || (everListed.contains(device)
            && !repositories.contains(device)
            && !controlPlane.contains(device));
  }

  /** Those with this role at any time in the window. */
  private SortedSet<String> listed(String role) {
    Read.Select always = new Read.Select(Relations.INVENTORY_DEVICE, role, KeyFilter.ALL, 1, until);
    Result<StateRecord> all = history.read(always);
    coverage.put(Relations.INVENTORY_DEVICE, all.coverage());
    all.items().forEach(record -> everListed.add(record.tuple().text("device")));
    all.items().stream()
        .flatMap(record -> Stream.ofNullable(record.tuple().find("app")))
        .forEach(app -> apps.add(app.toString()));
    SortedSet<String> devices = new TreeSet<>();
    for (StateRecord record : always.during(since, until).among(all.items(), all.coverage())) {
      devices.add(record.tuple().text("device"));
    }
    return devices;
  }

  /** All but the controllers, the monitors and the switches, which are known by racks and links. */
  private List<String> withoutARole(List<String> devices) {
    Set<String> known = new HashSet<>(controlPlane);
    known.add(Relations.INVENTORY_DEVICE);
    history
        .read(Read.Select.at(Relations.INVENTORY_DEVICE, Relations.RACK, KeyFilter.ALL, until))
        .items()
        .forEach(rack -> known.add(rack.tuple().text("switch")));
    List<String> others = new ArrayList<>();
    select(
            devices.stream().filter(device -> !known.contains(device)).toList(),
            Relations.LINK,
            until)
        .forEach(
            (device, links) -> {
              if (links.items().isEmpty()) {
                others.add(device);
              }
            });
    return others;
  }

  private long records() {
    return coverage.values().stream()
        .flatMap(each -> each.lives().stream())
        .mapToLong(Coverage.Life::lastSeq)
        .sum();
  }

  /** A replica asks its peers for the incarnations that it missed only if a read reaches them. */
  private void readCoverage(Collection<String> devices) {
    select(
            devices.stream().filter(each -> !coverage.containsKey(each)).toList(),
            Relations.RETIRED,
            since)
        .forEach(
            (device, retirement) -> {
              coverage.put(device, retirement.coverage());
              Read.Select.at(device, Relations.RETIRED, KeyFilter.ALL, until)
                  .among(retirement.items(), retirement.coverage())
                  .stream()
                  .filter(record -> Retirements.isSureAt(record, retirement.coverage(), until))
                  .forEach(record -> retiredAt.put(device, record.time()));
            });
  }

  private Map<String, Result<StateRecord>> select(
      List<String> devices, String relation, long from) {
    List<Result<StateRecord>> results =
        history.read(
            devices.stream()
                .map(device -> new Read.Select(device, relation, KeyFilter.ALL, from, until))
                .toList());
    Map<String, Result<StateRecord>> byDevice = new TreeMap<>();
    for (int i = 0; i < devices.size(); i++) {
      byDevice.put(devices.get(i), results.get(i));
    }
    return byDevice;
  }
}
