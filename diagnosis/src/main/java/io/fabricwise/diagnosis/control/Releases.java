package io.fabricwise.diagnosis.control;

import static java.util.Collections.disjoint;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.fabricwise.model.Relations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How the deploys that changed rules build on each other. Taking one out from under those that
 * build on it leaves a program that never was, with faults and cures of its own. Safe to share.
 */
public final class Releases {
  /** Oldest first. */
  private final List<Release> all;

  private final Map<Change, List<Change.Deploy>> builtOn = new ConcurrentHashMap<>();

  /** The rules that one deploy changed, as they were on one side of it. */
  private static final class Side {
    final Multiset<String> heads = HashMultiset.create();
    final SetMultimap<String, String> headsByPremise = HashMultimap.create();
    final Set<String> bodies = new HashSet<>();

    void add(@Nullable DeclaredRule rule) {
      if (rule == null) {
        return;
      }
      String head = rule.head().name();
      heads.add(head);
      bodies.add(head + rule.body());
      rule.compiled().atoms().forEach(atom -> headsByPremise.put(atom.declaration().name(), head));
      if (head.equals(Relations.ROUTE) || head.equals(Relations.FLOW)) {
        // The switch joins these, by the group's name.
        headsByPremise.put(Relations.MEMBER, head);
      }
    }
  }

  private record Release(Change.Deploy deploy, Set<Rulebook.Named> rules, Side before, Side after) {
    boolean isOfSameApp(Release other) {
      return deploy.app().equals(other.deploy.app());
    }

    /** The relations that it leaves with fewer rules. */
    Set<String> thinned() {
      return Multisets.difference(before.heads, after.heads).elementSet();
    }

    boolean startsOrStopsReading(String relation) {
      return !before.headsByPremise.get(relation).equals(after.headsByPremise.get(relation));
    }

    /** Whether a rule of this one may do the work of a rule that the other removed. */
    boolean takesOverFrom(Release other) {
      return isOfSameApp(other)
          ? !disjoint(after.heads, other.thinned())
          : !disjoint(
              Sets.difference(after.bodies, before.bodies),
              Sets.difference(other.before.bodies, other.after.bodies));
    }

    boolean buildsOn(Release earlier) {
      return follows(earlier)
          && (!disjoint(rules, earlier.rules)
              || earlier.after.heads.stream().anyMatch(this::startsOrStopsReading)
              || after.heads.stream().anyMatch(earlier::startsOrStopsReading)
              || !disjoint(thinned(), earlier.before.headsByPremise.keySet()));
    }

    boolean editsAPremiseOf(Release earlier) {
      return follows(earlier) && !disjoint(before.heads, earlier.before.headsByPremise.keySet());
    }

    boolean follows(Release earlier) {
      return isOfSameApp(earlier) && Change.ORDER.compare(earlier.deploy, deploy) < 0;
    }
  }

  Releases(Collection<Rulebook.Named> rules) {
    Map<Change.Deploy, Release> byDeploy = new HashMap<>();
    for (Rulebook.Named rule : rules) {
      DeclaredRule before = null;
      for (App.Text text : rule.texts()) {
        if (text.deploy() != null) {
          Release release =
              byDeploy.computeIfAbsent(
                  text.deploy(), it -> new Release(it, new HashSet<>(), new Side(), new Side()));
          release.rules().add(rule);
          release.before().add(before);
          release.after().add(text.rule());
        }
        before = text.rule();
      }
    }
    all =
        byDeploy.values().stream()
            .sorted(Comparator.comparing(Release::deploy, Change.ORDER))
            .toList();
  }

  /**
   * The later deploys that an undo of this change has to take with it. None if they changed only
   * its own rules, whose later texts go anyway.
   */
  public List<Change.Deploy> builtOn(Change change) {
    return change instanceof Change.Deploy
        ? builtOn.computeIfAbsent(change, this::dependants)
        : List.of();
  }

  private List<Change.Deploy> dependants(Change change) {
    List<Release> left = new ArrayList<>(from(change));
    if (left.isEmpty()) {
      return List.of();
    }
    Release first = left.removeFirst();
    List<Release> gone = new ArrayList<>(List.of(first));
    for (int i = 0; i < gone.size(); i++) {
      Release undone = gone.get(i);
      // An edit above the suspect may be a second bug. Above one that was only taken along, it may
      // finish what that one began.
      boolean takenAlong = i > 0;
      List<Release> next =
          left.stream()
              .filter(
                  each ->
                      each.buildsOn(undone)
                          || each.takesOverFrom(undone)
                          || undone.takesOverFrom(each)
                          || (takenAlong && each.editsAPremiseOf(undone)))
              .toList();
      gone.addAll(next);
      left.removeAll(Set.copyOf(next));
    }
    return gone.stream().allMatch(each -> first.rules().containsAll(each.rules()))
        ? List.of()
        : gone.stream().skip(1).map(Release::deploy).sorted(Change.ORDER).toList();
  }

  /** The earlier deploys whose work a change may carry on, as under another rule's name. */
  public List<Change.Deploy> beneath(Change change) {
    return change instanceof Change.Deploy deploy
        ? all.stream().map(Release::deploy).filter(each -> builtOn(each).contains(deploy)).toList()
        : List.of();
  }

  /** The deploys that have moved a change's rules to other apps, out of its own app's reach. */
  public List<Change.Deploy> heirs(Change change) {
    List<Change.Deploy> along = builtOn(change);
    List<Release> gone = all.stream().filter(each -> along.contains(each.deploy())).toList();
    return gone.stream()
        .filter(each -> !each.isOfSameApp(from(change).getFirst()))
        .filter(
            each -> gone.stream().anyMatch(it -> !each.isOfSameApp(it) && each.takesOverFrom(it)))
        .map(Release::deploy)
        .toList();
  }

  /** Undoing these leaves the app with the whole version that a deploy brought. */
  public List<Change> after(Change deploy) {
    List<Release> since = from(deploy);
    return since.stream()
        .filter(each -> each.follows(since.getFirst()))
        .<Change>map(Release::deploy)
        .toList();
  }

  private List<Release> from(Change change) {
    return all.stream().dropWhile(each -> !each.deploy().equals(change)).toList();
  }
}
