package io.fabricwise.diagnosis.trace;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The many next hops to which switches send some headers in equal shares. The first is decided from
 * its tables, as the model. Of the others, each row of the model's {@link SwitchClass} is one
 * {@link Stop}, and the rest have their own.
 */
final class EcmpGroup {
  /** Fewer next hops are each decided alone. */
  static final int LEAST_SIZE = 8;

  /** Switches in a row that forward as the model does: those from {@code from} up to {@code to}. */
  record Row(EcmpGroup group, SwitchClass members, List<Decision> ofTheModel, int from, int to) {
    int size() {
      return to - from;
    }

    List<String> names() {
      return group.names.asList().subList(from, to);
    }

    List<Decision> decisionsOf(int member) {
      return members.decisionsOf(from + member, ofTheModel);
    }
  }

  final ImmutableSet<String> names;
  final Stop model;

  /** Other groups for the same headers, whose common switches may still be in rows. */
  final List<EcmpGroup> overlapping = new ArrayList<>(0);

  /** False if the switches have to be decided one by one. */
  boolean mayHaveRows;

  /** Whether it is split only after the next batch of reads. */
  boolean awaitsMembers;

  /** The number of the last search that came here. */
  int search;

  /** For each next hop; null until the model has been decided. It is replaced, never changed. */
  Stop @Nullable [] stops;

  /** The model's decisions that its rows were found with; null if it has no rows. */
  @Nullable List<Decision> rowsOf;

  /** The number of the tables that its rows hold for, or -1 if they hold no longer. */
  int source = -1;

  EcmpGroup(ImmutableSet<String> names, Stop model, boolean mayHaveRows) {
    this.names = names;
    this.model = model;
    this.mayHaveRows = mayHaveRows;
  }

  /** How many ways from one on forward the same headers in the same share. */
  @SuppressWarnings("ReferenceEquality") // A group's members are sent one object.
  static int widthAt(List<Decision> ways, int first) {
    Decision like = ways.get(first);
    int end = first;
    while (end < ways.size()
        && ways.get(end).outcome() == null
        && ways.get(end).leaving() == like.leaving()
        && ways.get(end).share() == like.share()) {
      end++;
    }
    return end - first;
  }

  HeaderSpace headers() {
    return model.arrival.headers();
  }

  boolean hasRows() {
    return rowsOf != null;
  }

  /** Whether {@link #stops} has to be found, with tables of this number. */
  @SuppressWarnings("ReferenceEquality") // A switch keeps its decisions until its tables change.
  boolean isOutOfDate(int tables) {
    return stops == null || (hasRows() && (source != tables || rowsOf != model.decided));
  }

  /**
   * Whether the others can follow the model's lead. Packets that end or are rewritten on a switch
   * make a branch of their own.
   */
  boolean hasPlainModel() {
    List<Decision> ways = model.decided;
    return ways != null
        && model.looks != null
        && model.on.portsDown.isEmpty()
        && !model.rewrites
        && ways.stream().allMatch(way -> way.outcome() == null);
  }

  /** Gives those from which a switch further on takes no packets. */
  void forEachRefused(Consumer<String> each) {
    for (Stop next : model.linked()) {
      TracedSwitch on = requireNonNull(next).on;
      if (on.death != null) {
        names.forEach(each);
      } else if (!on.portsDown.isEmpty()) {
        on.portsDown.keySet().stream().filter(names::contains).forEach(each);
      }
    }
  }
}
