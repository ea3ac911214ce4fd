package io.fabricwise.diagnosis;

import static io.fabricwise.model.Checks.require;

import com.google.common.primitives.Ints;
import io.fabricwise.diagnosis.spell.Route;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fabric's description at one moment: its racks, and the devices that control and watch it. */
final class Inventory {
  private static final Pattern NUMBERED = Pattern.compile("(?i)(?:rack-?)?(\\d{1,9})");

  /** One of a rack's prefixes. */
  record Rack(int number, Prefix prefix, String tor) {}

  /** Two racks, with prefixes of one address family. */
  record Ends(Rack src, Rack dst) {
    RackPair pair() {
      return new RackPair(src.number(), dst.number());
    }
  }

  private final History history;
  private final long time;
  private final List<Result<StateRecord>> first;

  /** Reads the two racks and the lists of devices at once. */
  Inventory(History history, String src, String dst, long time) {
    this.history = history;
    this.time = time;
    first =
        history.read(
            List.of(
                racks(src, time),
                racks(dst, time),
                all(Relations.CONTROLLER, time),
                all(Relations.MONITOR, time),
                all(Relations.REPOSITORY, time)));
  }

  private static Read.Select all(String relation, long time) {
    return Read.Select.at(Relations.INVENTORY_DEVICE, relation, KeyFilter.ALL, time);
  }

  private static Read.Select racks(String typed, long time) {
    int number = number(typed);
    KeyFilter filter =
        number >= 0
            ? KeyFilter.ALL.where("rack", Value.of(number))
            : KeyFilter.ALL.overlaps(
                "prefix",
                Prefix.tryParse(typed.strip())
                    .orElseThrow(
                        () ->
                            new BadInputException(
                                "'"
                                    + typed
                                    + "' is not a rack: write 17, rack17, rack-17 or an address in it")));
    return Read.Select.at(Relations.INVENTORY_DEVICE, Relations.RACK, filter, time);
  }

  /** Every rack's prefixes, by its number, and the monitors. */
  record Roll(SortedMap<Integer, List<Rack>> racks, List<String> monitors, Coverage coverage) {
    /** Whether they are two listed racks with an address family in common. */
    boolean canAsk(RackPair pair) {
      return pair.src() != pair.dst()
          && firstEnds(
                  racks.getOrDefault(pair.src(), List.of()),
                  racks.getOrDefault(pair.dst(), List.of()))
              .isPresent();
    }
  }

  static Roll roll(History history, long time) {
    List<Result<StateRecord>> found =
        history.read(List.of(all(Relations.RACK, time), all(Relations.MONITOR, time)));
    return new Roll(
        racks(found.getFirst()).stream()
            .collect(Collectors.groupingBy(Rack::number, TreeMap::new, Collectors.toList())),
        devices(found.getLast()).toList(),
        found.getFirst().coverage());
  }

  /** The rack's number, or -1 if it is not named by one. */
  static int number(String typed) {
    Matcher numbered = NUMBERED.matcher(typed.strip());
    return numbered.matches() ? Integer.parseInt(numbered.group(1)) : -1;
  }

  Coverage coverage() {
    return first.getFirst().coverage();
  }

  boolean listsBothRacks() {
    return !first.get(0).items().isEmpty() && !first.get(1).items().isEmpty();
  }

  /** Refuses racks that are not listed. IPv4 is preferred where there is a choice. */
  Ends ends(String src, String dst) {
    return match(src, first.get(0), dst, first.get(1));
  }

  /** The ends of another flow. */
  Ends otherEnds(String src, String dst) {
    List<Result<StateRecord>> found = history.read(List.of(racks(src, time), racks(dst, time)));
    return match(src, found.get(0), dst, found.get(1));
  }

  private static Ends match(
      String src, Result<StateRecord> sources, String dst, Result<StateRecord> destinations) {
    List<Rack> to = one(dst, destinations);
    return firstEnds(one(src, sources), to)
        .orElseThrow(
            () -> new BadInputException(src + " and " + dst + " have no address family in common"));
  }

  private static Optional<Ends> firstEnds(List<Rack> sources, List<Rack> destinations) {
    return sources.stream()
        .flatMap(
            from ->
                destinations.stream()
                    .filter(rack -> rack.prefix().v6() == from.prefix().v6())
                    .map(rack -> new Ends(from, rack)))
        .findFirst();
  }

  private static List<Rack> one(String typed, Result<StateRecord> found) {
    List<Rack> racks = racks(found);
    require(!racks.isEmpty(), "the inventory lists no rack '%s'", typed);
    require(
        racks.stream().map(Rack::number).distinct().count() == 1,
        "'%s' is in more than one rack",
        typed);
    return racks;
  }

  private static List<Rack> racks(Result<StateRecord> found) {
    return found.items().stream()
        .map(StateRecord::tuple)
        .map(
            tuple ->
                new Rack(
                    Ints.saturatedCast(tuple.number("rack")),
                    tuple.prefix("prefix"),
                    tuple.text("switch")))
        .sorted(Comparator.comparing(Rack::prefix))
        .toList();
  }

  /** Those of these racks that exist, in the same order. */
  List<Rack> numbered(List<Integer> numbers) {
    List<Result<StateRecord>> found =
        history.read(numbers.stream().map(number -> racks(number.toString(), time)).toList());
    return found.stream().flatMap(result -> racks(result).stream()).toList();
  }

  Route route(Ends ends, HeaderSpace headers) {
    return new Route(ends.src().tor(), headers, devices(first.get(3)).toList());
  }

  List<Tuple> controllers() {
    return first.get(2).items().stream().map(StateRecord::tuple).sorted().toList();
  }

  /** The controllers, monitors and config repositories. */
  List<String> controlPlane() {
    return first.subList(2, 5).stream().flatMap(Inventory::devices).distinct().toList();
  }

  private static Stream<String> devices(Result<StateRecord> listed) {
    return listed.items().stream().map(record -> record.tuple().text("device")).sorted();
  }
}
