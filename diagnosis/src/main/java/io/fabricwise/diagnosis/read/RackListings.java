package io.fabricwise.diagnosis.read;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Ints;
import io.fabricwise.diagnosis.read.Inventory.Rack;
import io.fabricwise.diagnosis.trace.Endpoint;
import io.fabricwise.diagnosis.trace.Endpoint.Attachment;
import io.fabricwise.diagnosis.trace.Probe;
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
import io.fabricwise.rules.forwarding.EntryCheck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes racks of some {@code rack} tuples, with what the rest of the inventory says of them: their
 * further switches, and the racks inside and around them.
 */
final class RackListings {
  /** For more racks than this, one read of them all is cheaper than one for each. */
  private static final int FEW = 16;

  private static final Set<String> FIELDS = Set.of("rack", "prefix", "switch");

  private final History history;
  private final long since;
  private final long until;
  private final Remarks remarks;
  private final List<KeyFilter> wanted;
  private final List<List<Listed>> found = new ArrayList<>();
  private final List<Coverage> coverages = new ArrayList<>();
  private final TreeMap<Prefix, List<Listed>> byPrefix = new TreeMap<>();
  private final ListMultimap<Tuple.Key, StateRecord> versions;
  private final SetMultimap<List<Object>, Tuple.Key> spellings = LinkedHashMultimap.create();
  private final ListMultimap<String, Listed> attachments;

  /**
   * Takes the results of selects of {@code rack} over a span, with their filters. With {@code
   * searchAll}, it also finds the attachments that are miswritten, which costs a read of them all.
   */
  RackListings(
      History history,
      long since,
      long until,
      List<KeyFilter> wanted,
      List<Result<StateRecord>> results,
      boolean searchAll) {
    this.history = history;
    this.since = since;
    this.until = until;
    this.wanted = wanted;
    remarks = new Remarks(history);
    for (int i = 0; i < wanted.size(); i++) {
      coverages.add(results.get(i).coverage());
      found.add(holding(wanted.get(i).overlapping("prefix"), racks(results.get(i), since)));
    }

    long earliest = Inventory.earliestLookBack(since);
    List<Read.Select> reads = new ArrayList<>();
    filters(rack -> KeyFilter.ALL.overlaps("prefix", prefix(rack)))
        .forEach(filter -> reads.add(Inventory.select(Relations.RACK, filter, earliest, until)));
    int rackReads = reads.size();
    // Only a read of them all finds one whose key lacks the rack.
    filters(searchAll ? _ -> KeyFilter.ALL : RackListings::byNumber)
        .forEach(
            filter -> reads.add(Inventory.select(Relations.ATTACHMENT, filter, earliest, until)));
    List<Result<StateRecord>> more = reads.isEmpty() ? List.of() : history.read(reads);
    more.forEach(result -> coverages.add(result.coverage()));

    List<Result<StateRecord>> near = more.subList(0, rackReads);
    near.stream()
        .flatMap(result -> racks(result, earliest).stream())
        .distinct()
        .forEach(rack -> byPrefix.computeIfAbsent(prefix(rack), _ -> new ArrayList<>()).add(rack));
    versions =
        Multimaps.index(
            near.stream().flatMap(result -> result.items().stream()).distinct().iterator(),
            record -> record.tuple().key());
    versions.values().stream()
        .filter(version -> version.op().adds())
        .forEach(version -> spellings.put(place(version.tuple()), version.tuple().key()));
    attachments =
        Multimaps.index(
            more.stream()
                .skip(rackReads)
                .flatMap(result -> Listed.in(result, earliest, until).stream())
                .filter(each -> each.tuple().find("rack") != null)
                .iterator(),
            RackListings::number);
  }

  private List<Listed> racks(Result<StateRecord> result, long from) {
    List<Listed> byKey = Listed.unbroken(Listed.in(result, from, until), it -> it.tuple().key());
    // A prefix that is written with a host's address, as 10.0.2.1/24, makes another key.
    return Listed.unbroken(byKey, it -> place(it.tuple()));
  }

  /** Of the racks that hold an address, not those that another keeps it from throughout. */
  private List<Listed> holding(@Nullable Prefix address, List<Listed> racks) {
    if (address == null) {
      return racks;
    }
    List<Listed> holders = racks.stream().filter(rack -> prefix(rack).contains(address)).toList();
    return racks.stream()
        .filter(
            outer ->
                holders.stream()
                    .noneMatch(inner -> isInside(inner, outer) && outlasts(inner, outer)))
        .toList();
  }

  private List<KeyFilter> filters(Function<Listed, KeyFilter> forOne) {
    List<KeyFilter> each = found.stream().flatMap(List::stream).map(forOne).distinct().toList();
    return each.size() > FEW ? List.of(KeyFilter.ALL) : each;
  }

  private static KeyFilter byNumber(Listed rack) {
    return KeyFilter.ALL.where("rack", rack.tuple().get("rack"));
  }

  /** As text, so that an attachment that has it in quotes is found too. */
  private static String number(Listed listed) {
    return listed.tuple().get("rack").toString();
  }

  /** What each of its reads vouched for. */
  List<Coverage> coverages() {
    return coverages;
  }

  /** For each filter, by prefix. */
  List<List<Rack>> racks() {
    return IntStream.range(0, wanted.size())
        .mapToObj(i -> racks(found.get(i), wanted.get(i).overlapping("prefix")))
        .toList();
  }

  private List<Rack> racks(List<Listed> listed, @Nullable Prefix address) {
    List<Listed> all = listed.stream().map(this::whole).toList();
    // A rack's number means nothing while it is unlisted, but its addresses are still sent to.
    return (address == null ? all : withUnlistedTimes(all, address))
        .stream()
            .flatMap(each -> parts(each, unlistedTimes(each, all)).stream())
            .filter(rack -> address == null || rack.endpoint().addresses().overlaps(address))
            .sorted(Comparator.comparing(Rack::prefix).thenComparingLong(Rack::from))
            .toList();
  }

  private List<Listed> withUnlistedTimes(List<Listed> inSpan, Prefix address) {
    Stream<Listed> earlier =
        byPrefix.values().stream()
            .flatMap(List::stream)
            .filter(each -> each.to() <= since && prefix(each).overlaps(address));
    return new UnlistedTimes(history, since)
        .fill(Stream.concat(earlier, inSpan.stream()).distinct().toList());
  }

  /** The part of its time that no listing of the rack with this prefix accounts for. */
  private RangeSet<Long> unlistedTimes(Listed filled, List<Listed> inSpan) {
    RangeSet<Long> times = TreeRangeSet.create();
    if (!inSpan.contains(filled)) {
      times.add(filled.span());
      Stream.concat(inSpan.stream(), byPrefix.getOrDefault(prefix(filled), List.of()).stream())
          .filter(
              each -> prefix(each).equals(prefix(filled)) && number(each).equals(number(filled)))
          .forEach(each -> times.remove(each.span()));
    }
    return times;
  }

  /** The span shows only when a listing was last recorded, and not when it began. */
  private Listed whole(Listed inSpan) {
    return byPrefix.getOrDefault(prefix(inSpan), List.of()).stream()
        .filter(each -> each.record().id().equals(inSpan.record().id()))
        .findFirst()
        .orElse(inSpan);
  }

  /** The addresses that it has all through the span, and those that it has for a part of it. */
  private List<Rack> parts(Listed listed, RangeSet<Long> unlistedTimes) {
    Prefix prefix = prefix(listed);
    List<Unclear> doubts = new ArrayList<>();
    List<Listed> further = new ArrayList<>();
    for (Listed each : attachments.get(number(listed))) {
      Optional<String> problem = problem(each.tuple(), prefix);
      if (problem.isPresent() && each.to() > since) {
        doubts.add(new Unclear(each.record().id(), problem.get()));
      } else if (problem.isEmpty() && Endpoint.attaches(each.tuple(), prefix)) {
        further.add(each);
      }
    }
    List<Listed> inSpan = further.stream().filter(each -> each.to() > since).toList();
    List<String> switches = inSpan.stream().map(each -> tor(each.tuple())).sorted().toList();

    List<Attachment> throughout = new ArrayList<>(List.of(Attachment.to(tor(listed.tuple()))));
    for (String former : stillAttached(listed)) {
      if (!switches.contains(former)) {
        throughout.add(Attachment.to(former));
        doubts.add(
            new Unclear(
                listed.record().id(),
                "it replaced a listing on %s, which still has the rack attached. If the rack is on both, record an attachment"
                    .formatted(former)));
      }
    }
    for (Listed each : Stream.concat(Stream.of(listed), inSpan.stream()).toList()) {
      List<String> unknown = EntryCheck.unknownFields(each.tuple(), FIELDS::contains);
      remarks.doubt(each.record().id(), each.tuple().relation(), unknown).ifPresent(doubts::add);
    }

    long writtenBy = Math.max(listed.from(), coverages.getFirst().began()) + Durations.PULL_BACK;
    Probe changing = new Probe(Relations.INVENTORY_DEVICE, Relations.ATTACHMENT, byNumber(listed));
    List<Prefix> enclosing = around(listed);
    List<StateRecord> moves = moves(listed);
    UnlistedRackLocator unlisted =
        new UnlistedRackLocator.Search(history, until, prefix, enclosing, moves, further)
            .during(unlistedTimes);
    return AddressTenure.of(listed, inside(listed), writtenBy).stream()
        .filter(part -> part.from() <= until && since < part.to())
        .map(
            part ->
                new Rack(
                    Ints.saturatedCast(listed.tuple().number("rack")),
                    prefix,
                    new Endpoint(
                        part.addresses(),
                        enclosing,
                        List.copyOf(throughout),
                        Optional.of(new Endpoint.Changing(changing, switches, writtenBy))
                            .filter(_ -> !further.isEmpty()),
                        moving(listed, moves),
                        straying(listed, unlisted)),
                    part.from(),
                    part.to(),
                    moves,
                    unlisted,
                    List.copyOf(doubts)))
        .toList();
  }

  /** A listing's first record, and each that gave it another switch. */
  private List<StateRecord> moves(Listed rack) {
    List<StateRecord> moves = new ArrayList<>();
    for (StateRecord version : records(rack)) {
      if (moves.isEmpty() || !tor(moves.getLast().tuple()).equals(tor(version.tuple()))) {
        moves.add(version);
      }
    }
    return moves;
  }

  /** Those that wrote a listing, in order, under each of the keys that it was joined from. */
  private List<StateRecord> records(Listed rack) {
    return spellings.get(place(rack.tuple())).stream()
        .flatMap(key -> versions.get(key).stream())
        .filter(version -> version.op().adds() && rack.overlaps(version.time(), version.time()))
        .sorted(StateRecord.ORDER)
        .toList();
  }

  /** What a {@code rack} tuple says, however its prefix is spelled. */
  static List<Object> place(Tuple rack) {
    return List.of(rack.get("rack").toString(), rack.prefix("prefix"), tor(rack));
  }

  private Optional<Endpoint.Changing> moving(Listed rack, List<StateRecord> moves) {
    if (moves.size() < 2) {
      return Optional.empty();
    }
    long before = moves.stream().skip(1).filter(move -> move.time() <= since).count();
    KeyFilter key = byNumber(rack).where("prefix", rack.tuple().get("prefix"));
    return Optional.of(
        new Endpoint.Changing(
            new Probe(Relations.INVENTORY_DEVICE, Relations.RACK, key),
            moves.stream().skip(before).map(move -> tor(move.tuple())).toList(),
            moves.getFirst().time()));
  }

  private Optional<Endpoint.Changing> straying(Listed rack, UnlistedRackLocator unlisted) {
    if (unlisted.stays().isEmpty()) {
      return Optional.empty();
    }
    KeyFilter key = byNumber(rack).where("prefix", prefix(rack));
    return Optional.of(
        new Endpoint.Changing(
            new Probe(Relations.INVENTORY_DEVICE, UnlistedRackLocator.RELATION, key),
            unlisted.switchesFrom(since),
            0));
  }

  /** Why an attachment that may be for some of these addresses cannot be followed. */
  private static Optional<String> problem(Tuple attachment, Prefix addresses) {
    Value only = attachment.find("prefix");
    Prefix part = only == null ? addresses : KeyFilter.prefixOf(only);
    if (part == null) {
      return Optional.of("its field 'prefix' is no prefix");
    } else if (!part.overlaps(addresses)) {
      return Optional.empty();
    } else if (!part.contains(addresses)) {
      return Optional.of("it is for a part of %s. List the parts as prefixes".formatted(addresses));
    } else if (!attachment.keyFields().containsKey("rack")) {
      return Optional.of("its field 'rack' is not in its key");
    } else if (attachment.get("rack") instanceof Value.Text) {
      return Optional.of("its field 'rack' is no number");
    }
    return attachment.find("switch") == null
        ? Optional.of("it has no field 'switch'")
        : Optional.empty();
  }

  /**
   * The switches of the listings that this one replaced, if they go on saying that they have the
   * rack. Whoever wrote them may have meant a further switch, and not a move.
   */
  private List<String> stillAttached(Listed rack) {
    if (rack.to() <= until) {
      return List.of();
    }
    long life = rack.record().id().incarnation();
    return versions.get(rack.tuple().key()).reversed().stream()
        .takeWhile(version -> version.op().adds() && version.id().incarnation() == life)
        .map(version -> tor(version.tuple()))
        .distinct()
        .filter(device -> !device.equals(tor(rack.tuple())) && hasAttached(device, prefix(rack)))
        .toList();
  }

  private boolean hasAttached(String device, Prefix prefix) {
    KeyFilter filter = KeyFilter.ALL.where("prefix", prefix);
    Result<StateRecord> own =
        history.read(Read.Select.at(device, Relations.ATTACHED, filter, until));
    return !own.coverage().reachable()
        || (!own.items().isEmpty() && own.coverage().completeThrough() >= since);
  }

  /** The listings of other racks that have some of its prefix at some time of the span. */
  private List<Listed> inside(Listed rack) {
    return byPrefix.tailMap(prefix(rack), false).entrySet().stream()
        .takeWhile(each -> prefix(rack).contains(each.getKey()))
        .flatMap(each -> each.getValue().stream())
        .filter(other -> isInside(other, rack))
        .filter(other -> other.overlaps(Math.max(since, rack.from()), rack.to() - 1))
        .toList();
  }

  private List<Prefix> around(Listed rack) {
    if (byPrefix.lowerKey(prefix(rack)) == null) {
      return List.of();
    }
    return IntStream.range(0, prefix(rack).length())
        .mapToObj(prefix(rack)::withLength)
        .filter(
            wider ->
                byPrefix.getOrDefault(wider, List.of()).stream()
                    .anyMatch(
                        other ->
                            isInside(rack, other)
                                && other.overlaps(Math.max(since, rack.from()), rack.to() - 1)))
        .toList();
  }

  /** Whether one is listed at each moment of the span at which the other is. */
  private boolean outlasts(Listed one, Listed other) {
    return one.from() <= Math.max(since, other.from()) && other.to() <= one.to();
  }

  /** Whether it is another rack, with a part of this one's prefix. */
  static boolean isInside(Listed inner, Listed outer) {
    return prefix(outer).contains(prefix(inner))
        && !prefix(outer).equals(prefix(inner))
        && !outer.tuple().get("rack").equals(inner.tuple().get("rack"));
  }

  static Prefix prefix(Listed rack) {
    return rack.tuple().prefix("prefix");
  }

  static String tor(Tuple listing) {
    return listing.text("switch");
  }
}
