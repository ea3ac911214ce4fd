package io.fabricwise.recorder.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backup that a cluster was restored from. Its source went on recording, and handed out ids
 * that are not in it. Every node keeps this in its data folder.
 *
 * @param backup tells one backup from another
 * @param takenAt it holds all that was acknowledged before this
 * @param leastIncarnation above every number that the source can have given to an agent
 * @param lengths for each device and incarnation, how many state records it holds
 * @param marks the same for the time through which it holds them
 * @param earlier the restores that the source itself went back to, oldest first
 * @param agreed the nodes have seen that they have one backup between them, and all of it. Until
 *     then this one takes no writes and gives no answers
 */
public record Origin(
    String backup,
    long takenAt,
    long restoredAt,
    long leastIncarnation,
    Map<String, Map<Long, Long>> lengths,
    Map<String, Map<Long, Long>> marks,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Break> earlier,
    boolean agreed) {
  private static final String FILE = "restored.json";

  /** A second, to a number that is the time in microseconds. */
  private static final long BETWEEN_AGENTS_NUMBERS = 1_000_000;

  /**
   * One restore, as far as it bears on the devices that its backup lacked.
   *
   * @param held the devices that the backup had
   */
  public record Break(
      long takenAt, long restoredAt, long leastIncarnation, SortedSet<String> held) {
    public Break holding(Collection<String> devices) {
      return new Break(takenAt, restoredAt, leastIncarnation, new TreeSet<>(devices));
    }
  }

  public Origin {
    // The first files had none.
    marks = Objects.requireNonNullElse(marks, Map.of());
    earlier = Objects.requireNonNullElse(earlier, List.of());
  }

  /** Null unless the folder is of a restored cluster. */
  public static @Nullable Origin read(Path data) throws IOException {
    if (!lacksChecksum(data)) {
      return checked(data)
          .read()
          .map(json -> Json.read(json.getBytes(UTF_8), Origin.class))
          .orElse(null);
    }
    Path file = data.resolve(FILE);
    try {
      return Json.read(Files.readAllBytes(file), Origin.class);
    } catch (BadInputException e) {
      throw new DamagedStoreException(file + " cannot be read: " + e.getMessage());
    }
  }

  /** Stores before format 6 hold the bare record. */
  private static boolean lacksChecksum(Path data) throws IOException {
    return Files.exists(file(data))
        && new String(Files.readAllBytes(file(data)), UTF_8).startsWith("{\"backup\"");
  }

  static void addChecksum(Path data) throws IOException {
    if (lacksChecksum(data)) {
      Objects.requireNonNull(read(data)).write(data);
    }
  }

  private static CheckedFile checked(Path data) {
    return new CheckedFile(file(data), 1);
  }

  static Path file(Path data) {
    return data.resolve(FILE);
  }

  public void write(Path data) throws IOException {
    checked(data).write(Json.write(this));
  }

  public Origin asAgreed() {
    return new Origin(backup, takenAt, restoredAt, leastIncarnation, lengths, marks, earlier, true);
  }

  /**
   * What two hosts that were restored from one backup, each by its own clock, both go by. The order
   * in which hosts meet does not matter.
   */
  public Origin with(Origin other) {
    Origin later = other.restoredAt > restoredAt ? other : this;
    if (!agreed || !other.agreed) {
      return agreed ? this : other.agreed ? other : later;
    }
    // Earlier releases let both serve, so an agent may have the number of either.
    Break last = later.breaks().getLast();
    List<Break> both =
        Stream.concat(breaks().stream(), other.breaks().stream())
            .filter(each -> !each.equals(last))
            .distinct()
            .sorted(Comparator.comparingLong(Break::takenAt).thenComparingLong(Break::restoredAt))
            .toList();
    return new Origin(
        backup, takenAt, later.restoredAt, later.leastIncarnation, lengths, marks, both, true);
  }

  /** The earlier restores and this one, which a backup of this cluster must pass on. */
  public List<Break> breaks() {
    return breaks(new TreeSet<>(lengths.keySet()));
  }

  /** The same, without their devices. */
  public List<Break> bareBreaks() {
    return breaks(ImmutableSortedSet.of()).stream().map(each -> each.holding(List.of())).toList();
  }

  private List<Break> breaks(SortedSet<String> held) {
    return Stream.concat(
            earlier.stream(), Stream.of(new Break(takenAt, restoredAt, leastIncarnation, held)))
        .toList();
  }

  /** Of the oldest backup that the cluster goes back to. Its writers may have yet to return. */
  public long firstTakenAt() {
    return earlier.stream().mapToLong(Break::takenAt).reduce(takenAt, Math::min);
  }

  /** False if the stream certainly began after the restore. */
  public boolean mayHold(StreamId stream) {
    return stream.incarnation() < leastIncarnation || lengthOf(stream) >= 0;
  }

  /** -1 if the backup lacks the stream. */
  public long lengthOf(StreamId stream) {
    return lengths.getOrDefault(stream.device(), Map.of()).getOrDefault(stream.incarnation(), -1L);
  }

  /**
   * The times, in order, in which a device that a backup lacked may have had incarnations that are
   * lost. For any other device, the space between two incarnations shows that.
   */
  public List<Coverage.Hole> unknownBefore(String device, Coverage.Life first) {
    return unknownBefore(device, first, List.of());
  }

  /** The same for a device that at these times is known to have been no part of the fabric yet. */
  List<Coverage.Hole> unknownBefore(String device, Coverage.Life first, List<Long> absentAt) {
    SortedSet<String> held =
        lengths.containsKey(device) ? ImmutableSortedSet.of(device) : ImmutableSortedSet.of();
    return unknownBefore(breaks(held), device, first, absentAt);
  }

  public static List<Coverage.Hole> unknownBefore(
      List<Break> restores, String device, Coverage.Life first) {
    return unknownBefore(restores, device, first, List.of());
  }

  private static List<Coverage.Hole> unknownBefore(
      List<Break> restores, String device, Coverage.Life first, List<Long> absentAt) {
    if (first.incarnation() == 1) {
      return List.of();
    }
    // An agent is given one of these very numbers, and records only the present. A writer that
    // numbers its own, as by the clock, may have loaded any past.
    boolean agent =
        restores.stream().anyMatch(each -> isAgents(first.incarnation(), each.leastIncarnation));
    RangeSet<Long> unknown = TreeRangeSet.create();
    for (Break each : restores) {
      if (!each.held.contains(device)) {
        long from = agent ? each.takenAt : 0;
        long to =
            absentAt.stream()
                .filter(time -> agent && time >= each.restoredAt)
                .reduce(first.began(), Math::min);
        unknown.add(Range.closedOpen(from, Math.max(from, to)));
      }
    }
    return unknown.asRanges().stream()
        .map(gap -> new Coverage.Hole(gap.lowerEndpoint(), gap.upperEndpoint(), Reason.GAP))
        .toList();
  }

  /**
   * When a device may have had incarnations that a restore has lost, between two that are held. It
   * lies within the gap between them, and begins later than that, so that it can be told apart.
   */
  public Optional<Coverage.Hole> unknownBetween(Coverage.Life one, Coverage.Life next) {
    if (next.incarnation() == one.incarnation() + 1) {
      return Optional.empty();
    }
    long afterItsOwnGap = Math.max(one.began(), one.completeThrough()) + 2;
    return bareBreaks().stream()
        .filter(each -> one.began() < each.restoredAt)
        .map(each -> Math.max(each.takenAt, afterItsOwnGap))
        .filter(from -> from < next.began())
        .min(Comparator.naturalOrder())
        .map(from -> new Coverage.Hole(from, next.began(), Reason.GAP));
  }

  private static boolean isAgents(long incarnation, long least) {
    return incarnation >= least && (incarnation - least) % BETWEEN_AGENTS_NUMBERS == 0;
  }

  /**
   * The highest number up to this one by which an agent is known for one: it ends in the same six
   * digits as {@link #leastIncarnation}. A number below that is of no use, and stays as it is.
   */
  public long agentsNumberUpTo(long incarnation) {
    return incarnation - Math.max(0, incarnation - leastIncarnation) % BETWEEN_AGENTS_NUMBERS;
  }

  /**
   * The record that follows the backup's last can only be a lost one, sent again, if it is as old.
   */
  public boolean mayReuse(StateRecord record) {
    return record.time() >= restoredAt && record.id().seq() == lengthOf(record.id().stream()) + 1;
  }

  /**
   * Whether the stream has gone beyond the backup, which only a writer that knew its end can do.
   */
  public boolean hasResumed(StreamId stream, Coverage.Life held) {
    Long mark = marks.getOrDefault(stream.device(), Map.of()).get(stream.incarnation());
    return held.lastSeq() > lengthOf(stream) || (mark != null && held.completeThrough() > mark);
  }
}
