package io.fabricwise.model.history;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the removed entries of which a sweep has left no trace on one device. Of any other key
 * the last version stays, so finding none shows that it never existed. Here it does not.
 *
 * @param ranges in order, and none inside another
 * @param unlisted a sweep did not say what it forgot, as release 0.1.0 did not
 * @param dated the reader was told when kept versions were replaced by swept ones, so a select that
 *     asks for removals opens with the very version that was current, or with none
 * @param sweeps when the floor rose, oldest first
 * @param spent the incarnations whose streams a replica may have freed
 * @param spared what the floor covers only because of exports, oldest first
 */
public record Forgotten(
    List<Range> ranges,
    boolean unlisted,
    boolean dated,
    List<Sweep> sweeps,
    Incarnations spent,
    List<WholePast> spared) {
  /** The key field that holds the addresses which an entry is for. */
  public static final String FIELD = "dst";

  public static final Forgotten NOTHING = new Forgotten(List.of(), false);
  public static final Forgotten UNLISTED = new Forgotten(List.of(), true);

  public static final Forgotten DATED =
      new Forgotten(List.of(), false, true, List.of(), Incarnations.NONE, List.of());

  private static final Set<String> DESCRIBE_APPS =
      Set.of(Relations.DEPLOY, Relations.RULE, Relations.DECLARATION);

  private static final int BLOCK_BITS_V4 = 8;
  private static final int BLOCK_BITS_V6 = 16;
  private static final String UNLISTED_WORD = "?";
  private static final String DATED_WORD = "dated";
  private static final String SWEEP_SIGN = "@";

  /** Twice as many as come while a record is kept. */
  private static final int MOST_SWEEPS = 16;

  /** A relation's entries whose addresses lie inside a prefix. */
  public record Range(String relation, Prefix dst) {
    public boolean contains(Range other) {
      return relation.equals(other.relation) && dst.contains(other.dst);
    }

    @Override
    public String toString() {
      return URLEncoder.encode(relation, UTF_8) + "=" + dst;
    }
  }

  /** Until this time the floor was no higher. */
  public record Sweep(long at, long floorBefore) {
    @Override
    public String toString() {
      return floorBefore + SWEEP_SIGN + at;
    }
  }

  public Forgotten {
    sweeps = latest(sweeps);
    spared = List.copyOf(spared);
    List<Range> given = ranges;
    ranges =
        given.stream()
            .filter(
                range ->
                    given.stream()
                        .noneMatch(other -> !other.equals(range) && other.contains(range)))
            .distinct()
            .sorted(Comparator.comparing(Range::toString))
            .toList();
  }

  public Forgotten(List<Range> ranges, boolean unlisted) {
    this(ranges, unlisted, false, List.of(), Incarnations.NONE, List.of());
  }

  /** Earlier sweeps count as part of the oldest that is kept, which errs towards a lower floor. */
  private static List<Sweep> latest(List<Sweep> all) {
    if (all.size() < 2) {
      return List.copyOf(all);
    }
    SortedMap<Long, Long> floors = new TreeMap<>();
    all.forEach(sweep -> floors.merge(sweep.at(), sweep.floorBefore(), Math::min));
    while (floors.size() > MOST_SWEEPS) {
      long floor = requireNonNull(floors.remove(floors.firstKey()));
      floors.merge(floors.firstKey(), floor, Math::min);
    }
    return floors.entrySet().stream()
        .map(each -> new Sweep(each.getKey(), each.getValue()))
        .toList();
  }

  public static Forgotten sweep(long at, long floorBefore) {
    return new Forgotten(
        List.of(), false, false, List.of(new Sweep(at, floorBefore)), Incarnations.NONE, List.of());
  }

  public static Forgotten spent(Map<Long, Long> lengths) {
    return new Forgotten(List.of(), false, false, List.of(), Incarnations.of(lengths), List.of());
  }

  /** Any absent incarnation below this number may have been freed. */
  public static Forgotten spentBelow(long incarnation) {
    return new Forgotten(
        List.of(),
        false,
        false,
        List.of(),
        new Incarnations(ImmutableSortedMap.of(), incarnation),
        List.of());
  }

  public Forgotten sparing(List<WholePast> pasts) {
    return new Forgotten(ranges, unlisted, dated, sweeps, spent, pasts);
  }

  /** Whether it is equal but for the times of the sweeps, which are each replica's own. */
  @SuppressWarnings("ReferenceEquality") // Reads from memory share one.
  public boolean isAlike(Forgotten other) {
    return this == other
        || (unlisted == other.unlisted
            && dated == other.dated
            && ranges.equals(other.ranges)
            && spent.equals(other.spent)
            && spared.equals(other.spared));
  }

  /** Whether a sweep from this time on may have left no trace of a removal. */
  public boolean mayHaveGrownSince(long time) {
    return !ranges.isEmpty() && sweeps.stream().anyMatch(sweep -> sweep.at() >= time);
  }

  /** The lowest that the floor, which is now as given, may have been at a time. */
  public long floorAt(long time, long floor) {
    return sweeps.stream()
        .filter(sweep -> sweep.at() > time)
        .mapToLong(Sweep::floorBefore)
        .reduce(floor, Math::min);
  }

  /** Whether a version that is found for a time before the floor is the one of that time. */
  public boolean keepsVersionsExact() {
    return dated && !unlisted;
  }

  /** Whether this may be an entry of the kind that is forgotten once it has been removed. */
  public boolean mayInclude(Tuple entry) {
    Value value = entry.find(FIELD);
    Prefix dst = value == null ? null : KeyFilter.prefixOf(value);
    return dst != null
        && (unlisted
            || ranges.stream().anyMatch(range -> range.contains(new Range(entry.relation(), dst))));
  }

  /** Whether a sweep keeps every version of such a key, since each can be named as a cause. */
  public static boolean sparesEveryVersion(String relation, @Nullable Source source) {
    return (source != null && !(source instanceof Source.Clock))
        || DESCRIBE_APPS.contains(relation);
  }

  /** The unit in which addresses are spared or forgotten. A sweep spares every rack's block. */
  public static Prefix blockOf(Prefix prefix) {
    return prefix.withLength(
        Math.min(prefix.length(), prefix.v6() ? BLOCK_BITS_V6 : BLOCK_BITS_V4));
  }

  public Forgotten plus(Forgotten other) {
    if (equals(other) || other.equals(NOTHING)) {
      return this;
    }
    return equals(NOTHING)
        ? other
        : new Forgotten(
            Stream.concat(ranges.stream(), other.ranges.stream()).toList(),
            unlisted || other.unlisted,
            dated || other.dated,
            Stream.concat(sweeps.stream(), other.sweeps.stream()).toList(),
            spent.plus(other.spent),
            spared.stream().filter(other.spared::contains).toList());
  }

  /** Whether the select asks for removals, and one that it would have found may be in a range. */
  public boolean mayHide(Read.Select select) {
    if (!select.withRemoved()) {
      return false;
    }
    Prefix wanted = destinationOf(select);
    return ranges.stream()
        .anyMatch(
            range ->
                range.relation.equals(select.relation())
                    && (wanted == null || range.dst.overlaps(wanted)));
  }

  /** The addresses that a select is confined to, if it is. */
  public static @Nullable Prefix destinationOf(Read.Select select) {
    Value exact = select.filter().equal(FIELD);
    return exact != null ? KeyFilter.prefixOf(exact) : select.filter().overlapping(FIELD);
  }

  /** Reads what {@link #toString} wrote. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Forgotten parse(String text) {
    if (text.isEmpty()) {
      return NOTHING;
    }
    List<String> words = new ArrayList<>(Splitter.on(' ').splitToList(text));
    boolean unlisted = words.remove(UNLISTED_WORD);
    boolean dated = words.remove(DATED_WORD);
    List<String> spent = words.stream().filter(Incarnations::isWord).toList();
    words.removeAll(spent);
    List<WholePast> spared =
        words.stream().filter(WholePast::isWord).map(WholePast::parse).toList();
    words.removeIf(WholePast::isWord);
    Map<Boolean, List<String>> isSweep =
        words.stream().collect(Collectors.partitioningBy(word -> word.contains(SWEEP_SIGN)));
    return new Forgotten(
        requireNonNull(isSweep.get(false)).stream().map(Forgotten::range).toList(),
        unlisted,
        dated,
        requireNonNull(isSweep.get(true)).stream().map(Forgotten::sweep).toList(),
        Incarnations.parse(spent),
        spared);
  }

  private static Sweep sweep(String word) {
    require(word.matches("\\d{1,18}" + SWEEP_SIGN + "\\d{1,18}"), "'%s' is no sweep", word);
    int sign = word.indexOf(SWEEP_SIGN);
    return new Sweep(
        Long.parseLong(word.substring(sign + 1)), Long.parseLong(word.substring(0, sign)));
  }

  private static Range range(String word) {
    int equals = word.indexOf('=');
    require(equals > 0, "'%s' is no range of forgotten entries", word);
    try {
      return new Range(
          URLDecoder.decode(word.substring(0, equals), UTF_8),
          Prefix.parse(word.substring(equals + 1)));
    } catch (IllegalArgumentException malformed) {
      throw new BadInputException("'" + word + "' is no range of forgotten entries", malformed);
    }
  }

  /** The stored form, such as {@code acl=100.0.0.0/8 route=192.0.0.0/4}. */
  @JsonValue
  @Override
  public String toString() {
    List<String> words = new ArrayList<>();
    if (unlisted) {
      words.add(UNLISTED_WORD);
    }
    if (dated) {
      words.add(DATED_WORD);
    }
    ranges.forEach(range -> words.add(range.toString()));
    sweeps.forEach(sweep -> words.add(sweep.toString()));
    words.addAll(spent.words());
    spared.forEach(past -> words.add(past.word()));
    return String.join(" ", words);
  }
}
