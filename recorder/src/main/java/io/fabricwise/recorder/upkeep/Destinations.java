package io.fabricwise.recorder.upkeep;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Lists;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.ClusterHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the addresses that packets between racks can be sent to: the racks' own, and what
 * switches rewrite those to. A table entry for any other address bears on no question, unless a
 * rule reads it.
 *
 * @param bounds for each family that is in use, a prefix that holds them all
 * @param premises the relations that declared rules may read
 */
record Destinations(List<Prefix> bounds, Set<String> premises) {

  static final Destinations ANY = new Destinations(List.of(Prefix.ANY_V4, Prefix.ANY_V6), Set.of());

  private static final int SELECTS_AT_ONCE = 128;

  /** Finds functions too, which only keeps more, and needs no declarations as the parser does. */
  private static final Pattern ATOM = Pattern.compile("(\\w+)\\s*\\(");

  /** As of any time that is still recorded. With no racks, nothing is ruled out. */
  static Destinations read(ClusterHistory history, List<String> devices) throws IOException {
    try {
      return search(history, devices);
    } catch (TooManyEntries _) {
      return ANY;
    }
  }

  private static Destinations search(ClusterHistory history, List<String> devices)
      throws IOException {
    Read.Select racks =
        new Read.Select(
            Relations.INVENTORY_DEVICE, Relations.RACK, KeyFilter.ALL, 0, history.now());
    Destinations found =
        new Destinations(List.of(), premises(history, devices))
            .with(history, List.of(racks), "prefix");
    if (found.bounds.isEmpty()) {
      return ANY;
    }
    for (Destinations searched = null; !found.equals(searched); ) {
      searched = found;
      found = found.with(history, found.rewrites(devices, history.now()), "to");
    }
    return found;
  }

  private static Set<String> premises(ClusterHistory history, List<String> devices)
      throws IOException {
    long now = history.now();
    List<Read.Select> rules =
        devices.stream()
            .map(device -> new Read.Select(device, Relations.RULE, KeyFilter.ALL, 0, now))
            .toList();
    Set<String> premises = new HashSet<>();
    readAll(
        history,
        rules,
        rule -> {
          String text = Objects.toString(rule.tuple().find("text"), "");
          ATOM.matcher(text.substring(text.indexOf(":-") + 1))
              .results()
              .forEach(atom -> premises.add(atom.group(1)));
        });
    return premises;
  }

  private List<Read.Select> rewrites(List<String> devices, long now) {
    List<Read.Select> selects = new ArrayList<>();
    for (Prefix bound : bounds) {
      KeyFilter filter = KeyFilter.ALL.overlaps(Forgotten.FIELD, bound);
      for (String device : devices) {
        selects.add(new Read.Select(device, Relations.REWRITE, filter, 0, now));
        selects.add(new Read.Select(device, Relations.FLOW, filter, 0, now));
      }
    }
    return selects;
  }

  /** Also holds the addresses in one field of all that the selects find. */
  private Destinations with(ClusterHistory history, List<Read.Select> selects, String field)
      throws IOException {
    List<Prefix> wider = new ArrayList<>(bounds);
    readAll(
        history,
        selects,
        record -> {
          Prefix prefix = prefixOf(record.tuple().find(field));
          // A flow that leaves the destination alone says so with a length of 0.
          if (prefix != null
              && (prefix.length() > 0 || !record.tuple().relation().equals(Relations.FLOW))) {
            // A rack may be listed long after its routes, and is then most likely in the others'
            // block.
            widen(wider, Forgotten.blockOf(prefix));
          }
        });
    return new Destinations(wider, premises);
  }

  /** Holds no more at a time than one request may. A record may be given twice. */
  private static void readAll(
      ClusterHistory history, List<Read.Select> selects, Consumer<StateRecord> take)
      throws IOException {
    for (List<Read.Select> some : Lists.partition(selects, SELECTS_AT_ONCE)) {
      List<Read.Select> tooLarge = readThoseThatFit(history, some, take);
      if (tooLarge.size() > 1) {
        for (List<Read.Select> half : Lists.partition(tooLarge, Math.ceilDiv(tooLarge.size(), 2))) {
          readAll(history, half, take);
        }
      } else if (some.size() > 1) {
        readAll(history, tooLarge, take);
      } else if (!tooLarge.isEmpty()) {
        Read.Select whole = tooLarge.getFirst();
        if (whole.until() - whole.since() < Times.SECOND) {
          throw new TooManyEntries();
        }
        long middle = (whole.since() + whole.until()) / 2;
        readAll(history, List.of(whole.during(whole.since(), middle)), take);
        readAll(history, List.of(whole.during(middle, whole.until())), take);
      }
    }
  }

  /** Returns the others. */
  private static List<Read.Select> readThoseThatFit(
      ClusterHistory history, List<Read.Select> selects, Consumer<StateRecord> take)
      throws IOException {
    List<Read.Select> tooLarge = new ArrayList<>();
    List<Result<StateRecord>> results = history.readCertain(selects);
    for (int i = 0; i < selects.size(); i++) {
      if (results.get(i).hasOverflowed()) {
        tooLarge.add(selects.get(i));
      } else if (!results.get(i).coverage().reachable()) {
        throw new IOException("cannot read where packets may be sent");
      }
      results.get(i).items().forEach(take);
    }
    return tooLarge;
  }

  /** One table holds more at one moment than can be read. */
  private static final class TooManyEntries extends IOException {
    private static final long serialVersionUID = 1;
  }

  private static void widen(List<Prefix> bounds, Prefix prefix) {
    for (int i = 0; i < bounds.size(); i++) {
      if (bounds.get(i).v6() == prefix.v6()) {
        bounds.set(i, hull(bounds.get(i), prefix));
        return;
      }
    }
    bounds.add(prefix);
  }

  /** The narrowest prefix that holds two of one family. */
  private static Prefix hull(Prefix one, Prefix other) {
    Prefix hull = one;
    while (!hull.contains(other)) {
      hull = hull.withLength(hull.length() - 1);
    }
    return hull;
  }

  /**
   * Adds an entry that is {@linkplain #excludes excluded} to the ranges. Every stub repeats them,
   * so they are merged wherever that takes in no rack: to one for each bit of the bounds at most.
   */
  void note(List<Forgotten.Range> ranges, String relation, Value value) {
    Prefix block = Forgotten.blockOf(requireNonNull(prefixOf(value)));
    for (int i = 0; i < ranges.size(); i++) {
      Forgotten.Range range = ranges.get(i);
      if (range.relation().equals(relation) && range.dst().v6() == block.v6()) {
        Prefix both = hull(range.dst(), block);
        if (bounds.stream().noneMatch(both::overlaps)) {
          ranges.set(i, new Forgotten.Range(relation, both));
          return;
        }
      }
    }
    ranges.add(new Forgotten.Range(relation, block));
  }

  /** Whether the value is a prefix that no rack's packets can have, and no rule may read it. */
  boolean excludes(String relation, @Nullable Value value) {
    Prefix prefix = prefixOf(value);
    return prefix != null
        && prefix.length() > 0
        && !premises.contains(relation)
        && bounds.stream().noneMatch(prefix::overlaps);
  }

  private static @Nullable Prefix prefixOf(@Nullable Value value) {
    return value == null ? null : KeyFilter.prefixOf(value);
  }

  @JsonProperty("bounds")
  List<String> boundsAsText() {
    return bounds.stream().map(Prefix::toString).toList();
  }

  @JsonCreator
  static Destinations fromJson(
      @JsonProperty("bounds") List<String> bounds, @JsonProperty("premises") Set<String> premises) {
    return new Destinations(bounds.stream().map(Prefix::parse).toList(), premises);
  }
}
