package io.fabricwise.diagnosis.read;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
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
import io.fabricwise.rules.forwarding.AddressSet;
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
  private final List<List<Listed>> found = new ArrayList<>();
  private final List<Coverage> coverages = new ArrayList<>();
  private final TreeMap<Prefix, List<Listed>> byPrefix = new TreeMap<>();
  private final ListMultimap<Tuple.Key, StateRecord> versions;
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
        .forEach(rack -> byPrefix.computeIfAbsent(prefix(rack), _ -> new ArrayList<>()).add(rack));
    versions =
        Multimaps.index(
            near.stream().flatMap(result -> result.items().stream()).distinct().iterator(),
            record -> record.tuple().key());
    attachments =
        Multimaps.index(
            more.stream()
                .skip(rackReads)
                .flatMap(result -> Listed.in(result, earliest, until, Tuple::equals).stream())
                .filter(each -> each.tuple().find("rack") != null)
                .iterator(),
            RackListings::number);
  }

  private List<Listed> racks(Result<StateRecord> result, long from) {
    return Listed.in(result, from, until, (one, other) -> tor(one).equals(tor(other)));
  }

  /** Of the racks that hold an address, not those with a shorter prefix than another. */
  private static List<Listed> holding(@Nullable Prefix address, List<Listed> racks) {
    if (address == null) {
      return racks;
    }
    List<Listed> holders = racks.stream().filter(rack -> prefix(rack).contains(address)).toList();
    return racks.stream()
        .filter(
            outer ->
                holders.stream()
                    .noneMatch(inner -> isInside(inner, outer) && inner.to() >= outer.to()))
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
    return found.stream()
        .map(
            listed ->
                listed.stream()
                    .flatMap(each -> rack(each).stream())
                    .sorted(Comparator.comparing(Rack::prefix).thenComparingLong(Rack::from))
                    .toList())
        .toList();
  }

  /** Empty if other racks have all its addresses. */
  private Optional<Rack> rack(Listed listed) {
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

    Endpoint.Further changing =
        new Endpoint.Further(
            new Probe(Relations.INVENTORY_DEVICE, Relations.ATTACHMENT, byNumber(listed)),
            switches,
            Math.max(listed.from(), coverages.getFirst().began()) + Durations.PULL_BACK);
    return AddressSet.of(prefix)
        .without(inside(listed))
        .map(
            addresses ->
                new Rack(
                    Ints.saturatedCast(listed.tuple().number("rack")),
                    prefix,
                    new Endpoint(
                        addresses,
                        around(listed),
                        List.copyOf(throughout),
                        Optional.of(changing).filter(_ -> !further.isEmpty())),
                    listed.from(),
                    listed.to(),
                    List.copyOf(doubts)));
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

  private List<Prefix> inside(Listed rack) {
    return byPrefix.tailMap(prefix(rack), false).entrySet().stream()
        .takeWhile(each -> prefix(rack).contains(each.getKey()))
        .flatMap(each -> each.getValue().stream())
        .filter(other -> isInside(other, rack) && isListedAtTheEndOf(rack, other))
        .map(RackListings::prefix)
        .toList();
  }

  private List<Prefix> around(Listed rack) {
    return IntStream.range(0, prefix(rack).length())
        .mapToObj(prefix(rack)::withLength)
        .filter(
            wider ->
                byPrefix.getOrDefault(wider, List.of()).stream()
                    .anyMatch(other -> isInside(rack, other) && isListedAtTheEndOf(rack, other)))
        .toList();
  }

  private boolean isListedAtTheEndOf(Listed rack, Listed other) {
    long end = Math.min(until, rack.to() - 1);
    return other.from() <= end && end < other.to();
  }

  /** Whether it is another rack, with a part of this one's prefix. */
  private static boolean isInside(Listed inner, Listed outer) {
    return prefix(outer).contains(prefix(inner))
        && !prefix(outer).equals(prefix(inner))
        && !outer.tuple().get("rack").equals(inner.tuple().get("rack"));
  }

  private static Prefix prefix(Listed rack) {
    return rack.tuple().prefix("prefix");
  }

  private static String tor(Tuple listing) {
    return listing.text("switch");
  }
}
