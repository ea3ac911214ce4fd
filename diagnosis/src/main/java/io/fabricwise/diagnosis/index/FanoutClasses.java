package io.fabricwise.diagnosis.index;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.fabricwise.diagnosis.trace.Counterparts;
import io.fabricwise.diagnosis.trace.Fanout;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.EntryCheck;
import io.fabricwise.rules.forwarding.Exit;
import io.fabricwise.rules.forwarding.Joined;
import io.fabricwise.rules.forwarding.Location;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where exits lead, kept once for all the switches that have the same members, links and ports. A
 * class says nothing of any switch, so no record can outdate it: each use checks the switch's own
 * tables against it. Thread-safe.
 */
final class FanoutClasses {
  private static final int BYTES_PER_LOOK = 400;

  /** Switches with the same members differ only if a link is missing or a port is down. */
  private static final int MOST_VARIANTS = 4;

  /**
   * What some looks find on a switch for as long as a fanout is to hold; null if that is not known.
   */
  interface SteadyTables extends Function<List<Probe>, @Nullable List<List<Entry>>> {}

  /** An exit, and what its first look finds: mostly a group's members. */
  private record Members(Exit exit, List<Tuple> tuples) {}

  /**
   * @param laterLooks all that is read after the first look, each once
   * @param readBy for each of the model's own looks, its place among the first and those
   */
  private record FanoutClass(
      Fanout model, List<Probe> laterLooks, int[] readBy, Counterparts entries) {}

  private final Interner<List<Probe>> sharedLooks = Interners.newWeakInterner();
  private final ClassCache<Exit, List<Probe>> firstLooks;
  private final ClassCache<Members, List<FanoutClass>> classes;

  FanoutClasses(Budget budget) {
    firstLooks = new ClassCache<>(budget);
    classes = new ClassCache<>(budget);
  }

  /** Null unless all that the rules look at is steady, and none of it is unusual. */
  @Nullable Fanout of(String device, Exit exit, SteadyTables tables) {
    List<Probe> firstLook = firstLooks.get(exit);
    if (firstLook != null) {
      List<List<Entry>> first = tables.apply(firstLook);
      if (first == null) {
        return null;
      }
      for (FanoutClass known : variants(members(exit, first))) {
        List<List<Entry>> later = tables.apply(known.laterLooks);
        List<List<Entry>> own = later == null ? null : new Joined<>(first, later);
        if (own != null && known.entries.areIn(own)) {
          return known.model.with(known.entries, own, known.readBy);
        }
      }
    }
    return run(device, exit, tables);
  }

  private List<FanoutClass> variants(Members members) {
    return Objects.requireNonNullElse(classes.get(members), List.of());
  }

  private static Members members(Exit exit, List<List<Entry>> found) {
    List<Tuple> tuples = new ArrayList<>(found.getFirst().size());
    found.getFirst().forEach(entry -> tuples.add(entry.tuple()));
    return new Members(exit, tuples);
  }

  private @Nullable Fanout run(String device, Exit exit, SteadyTables tables) {
    Map<Probe, List<Entry>> read = new LinkedHashMap<>();
    List<Probe> unfit = new ArrayList<>();
    Function<Probe, List<Entry>> steady =
        look -> {
          List<List<Entry>> found = unfit.isEmpty() ? tables.apply(List.of(look)) : null;
          if (found == null
              || found.getFirst().stream().anyMatch(it -> EntryCheck.isUnusual(it.tuple()))) {
            unfit.add(look);
            return List.of();
          }
          return found.getFirst();
        };
    Fanout fanout =
        Fanout.of(
            Location.of(device),
            exit,
            (relation, filter) ->
                read.computeIfAbsent(Fanout.Look.asRead(relation, filter), steady));
    for (Probe look : List.copyOf(read.keySet())) {
      look.mistyped().stream()
          .filter(other -> !read.computeIfAbsent(other, steady).isEmpty())
          .forEach(unfit::add);
    }
    if (!unfit.isEmpty()) {
      return null;
    } else if (!read.isEmpty()) {
      keep(fanout, List.copyOf(read.keySet()), List.copyOf(read.values()));
    }
    return fanout;
  }

  private void keep(Fanout model, List<Probe> looks, List<List<Entry>> found) {
    int[] readBy = model.looks().stream().mapToInt(look -> looks.indexOf(look.asRead())).toArray();
    List<Probe> later = sharedLooks.intern(List.copyOf(looks.subList(1, looks.size())));
    Members members = members(model.exit(), found);
    List<FanoutClass> variants =
        Stream.concat(
                Stream.of(new FanoutClass(model, later, readBy, new Counterparts(found))),
                variants(members).stream())
            .limit(MOST_VARIANTS)
            .toList();
    long looksKept = variants.stream().mapToLong(it -> it.readBy.length + 1L).sum();
    classes.put(members, variants, BYTES_PER_LOOK * looksKept);
    firstLooks.put(model.exit(), List.of(looks.getFirst()), BYTES_PER_LOOK);
  }
}
