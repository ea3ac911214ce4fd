package io.fabricwise.diagnosis.compare;

import com.google.common.collect.Iterables;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Relations;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Aligns a failing path with a working one, from the packet onward. Two entries are equivalent if
 * they differ only because the packets or the switches do, and all the members of an ECMP group
 * are.
 */
public final class TreeComparison {
  /** In the order in which a switch consults them. */
  private static final List<String> STEPS =
      List.of(
          Relations.ACL,
          Relations.REWRITE,
          Relations.ROUTE,
          Relations.REJECTED,
          Relations.FLOW,
          Relations.MEMBER,
          Relations.PORT_DOWN,
          Relations.SWITCH_DOWN,
          Relations.ATTACHED,
          Relations.LINK);

  /**
   * A step at which one of the paths has an entry with no equivalent in the other.
   *
   * @param hop of the failing path
   */
  public record Divergence(
      Decision hop, String relation, @Nullable Entry failing, @Nullable Entry working) {}

  private TreeComparison() {}

  /** Every divergence, nearest the source first. */
  public static List<Divergence> align(Branch failing, Branch working) {
    List<Divergence> divergences = new ArrayList<>();
    for (int index = 0; index < failing.hops().size(); index++) {
      Decision hop = failing.hops().get(index);
      Decision other = counterpart(hop, index, working);
      List<Entry> ofHop = hop.entries();
      List<Entry> ofOther = other.entries();
      for (String relation : STEPS) {
        List<Entry> own = among(ofHop, relation);
        List<Entry> theirs = among(ofOther, relation);
        if (own.isEmpty() && theirs.isEmpty()) {
          continue;
        }
        boolean alike = hop.device().equals(other.device()) && hop.part().overlaps(other.part());
        Entry extra = unmatched(own, theirs, alike);
        Entry lacking = unmatched(theirs, own, alike);
        if (extra != null || (lacking != null && wasSought(hop, relation))) {
          divergences.add(new Divergence(hop, relation, extra, lacking));
        }
      }
    }
    return divergences;
  }

  /** The working path's hop at the same switch, or else as far from the source. */
  private static Decision counterpart(Decision hop, int index, Branch working) {
    return working.hops().stream()
        .filter(other -> other.device().equals(hop.device()))
        .findFirst()
        .orElse(working.hops().get(Math.min(index, working.hops().size() - 1)));
  }

  /** A permit does what no entry would, so it counts only where the packets are denied. */
  private static boolean wasSought(Decision hop, String relation) {
    return relation.equals(Relations.ACL)
        ? hop.outcome() == Outcome.ACL_DENY
        : hop.searches().stream().anyMatch(search -> search.relation().equals(relation));
  }

  private static List<Entry> among(List<Entry> entries, String relation) {
    List<Entry> found = new ArrayList<>(0);
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i).tuple().relation().equals(relation)) {
        found.add(entries.get(i));
      }
    }
    return found;
  }

  private static @Nullable Entry unmatched(List<Entry> own, List<Entry> others, boolean alike) {
    for (Entry entry : own) {
      if (others.isEmpty()
          ? !"permit".equals(field(entry, "action"))
          : !Iterables.any(others, other -> equivalent(entry, other, alike))) {
        return entry;
      }
    }
    return null;
  }

  /**
   * @param alike whether the same packets are at the same switch, and so should go the same way
   */
  private static boolean equivalent(Entry one, Entry other, boolean alike) {
    return agreeIn("table", one, other)
        && agreeIn("action", one, other)
        && (!alike || (agreeIn("via", one, other) && agreeIn("to", one, other)));
  }

  private static boolean agreeIn(String name, Entry one, Entry other) {
    return field(one, name).equals(field(other, name));
  }

  private static String field(Entry entry, String name) {
    return Objects.toString(entry.tuple().find(name), "");
  }
}
