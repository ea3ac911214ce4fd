package io.fabricwise.diagnosis.control;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.fabricwise.model.Relations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the deploys did to the rules, and which rule carries on which. Safe to share. */
public final class Releases {
  private final List<Rulebook.Named> rules;
  private final Map<Change.Deploy, Integer> order = new HashMap<>();
  private final ListMultimap<Rulebook.Named, RuleEdit> byRule = ArrayListMultimap.create();
  private final Map<Rulebook.Named, RuleForm> firstForms = new HashMap<>();

  /** For each relation, those that any version of its rules has read. */
  private final SetMultimap<String, String> madeOf = HashMultimap.create();

  /** Oldest first. */
  private final List<RuleEdit> edits;

  /** The rules with which apps began. They are undone only as the heirs of other apps' rules. */
  private final List<RuleEdit> firstTexts = new ArrayList<>();

  private final ListMultimap<RuleEdit, RuleEdit> successors = ArrayListMultimap.create();
  private final List<Rewrite> moves = new ArrayList<>();
  private final List<Rewrite> possibleMoves = new ArrayList<>();

  /** Possible moves to a younger rule that went in the same deploy, and that one's removal. */
  private final Map<Rewrite, RuleEdit> passingMoves = new LinkedHashMap<>();

  private final Map<Set<Handover>, EditGraph> graphs = new ConcurrentHashMap<>();
  private final Supplier<EditGraph> widest = Suppliers.memoize(() -> given(possibleHandovers()));

  /**
   * An edit that made one rule do the work of another, which was then removed.
   *
   * @param isSwap whether one deploy did both, and the two rules read the same relations
   */
  public record Handover(
      Change.RuleText removal, Change.RuleText taker, boolean isNewRule, boolean isSwap) {
    private Handover(Rewrite move) {
      this(
          move.from().text(),
          move.to().text(),
          move.to().adds(),
          move.from().release() == move.to().release()
              && requireNonNull(move.before())
                  .premises()
                  .equals(requireNonNull(move.after()).premises()));
    }
  }

  Releases(List<Rulebook.Named> rules) {
    this.rules = rules;
    rules.stream()
        .map(Rulebook.Named::app)
        .distinct()
        .flatMap(app -> app.deploys().stream())
        .sorted(Change.ORDER)
        .forEach(deploy -> order.putIfAbsent(deploy, order.size()));
    rules.forEach(this::addEdits);
    edits =
        rules.stream()
            .flatMap(rule -> byRule.get(rule).stream())
            .distinct()
            .sorted(Comparator.comparingInt(RuleEdit::release))
            .toList();
    Stream.concat(edits.stream().filter(RuleEdit::adds), firstTexts.stream())
        .forEach(this::findOriginals);
    List<RuleEdit> removals = new ArrayList<>(edits.stream().filter(RuleEdit::removes).toList());
    removals.forEach(this::findCopies);
    Set<RuleEdit> copied = ends(moves);
    removals.removeAll(copied);
    for (RuleEdit removal : removals) {
      for (Rewrite move : takers(removal, copied)) {
        if (goesOn(move.to(), removal.release())) {
          possibleMoves.add(move);
        } else if (move.to().adds() && move.to().release() > born(removal)) {
          removals.stream()
              .filter(
                  end -> end.release() == removal.release() && end.rule().equals(move.to().rule()))
              .forEach(end -> passingMoves.put(move, end));
        }
      }
    }
  }

  private void addEdits(Rulebook.Named rule) {
    RuleForm before = null;
    for (App.Text text : rule.texts()) {
      RuleForm after = RuleForm.of(text.rule());
      if (text.deploy() != null) {
        byRule.put(rule, edit(text.deploy(), rule, before, after));
      } else if (after != null) {
        firstForms.put(rule, after);
        if (rule.origin() != null) {
          firstTexts.add(edit(rule.origin(), rule, null, after));
        }
      }
      if (after != null) {
        madeOf.putAll(after.relation(), after.premises());
      }
      before = after;
    }
    List<RuleEdit> history = byRule.get(rule);
    Streams.forEachPair(history.stream(), history.stream().skip(1), successors::put);
  }

  private RuleEdit edit(
      Change.Deploy deploy,
      Rulebook.Named rule,
      @Nullable RuleForm before,
      @Nullable RuleForm after) {
    var text = new Change.RuleText(deploy, rule.name());
    return new RuleEdit(text, requireNonNull(order.get(deploy)), rule, before, after);
  }

  private void findOriginals(RuleEdit added) {
    edits.stream()
        .takeWhile(edit -> edit.release() <= added.release())
        .filter(edit -> Objects.equals(edit.after(), added.after()))
        .filter(
            edit ->
                nextEdit(edit.rule(), edit.release()).stream()
                    .allMatch(next -> next.release() >= added.release()))
        .forEach(original -> successors.put(original, added));
  }

  /** The rules under whose names a removed rule's text goes on. */
  private void findCopies(RuleEdit removal) {
    RuleForm gone = requireNonNull(removal.before());
    int born = born(removal);
    Stream.concat(edits.stream(), firstTexts.stream().filter(it -> !it.isOfSameApp(removal)))
        .filter(added -> added.adds() && added.release() > born && isCopy(added, removal))
        .forEach(added -> moves.add(new Rewrite(removal, added, gone, gone)));
  }

  /** The release that last added a removed rule, or -1. */
  private int born(RuleEdit removal) {
    return byRule.get(removal.rule()).stream()
        .filter(edit -> edit.adds() && edit.release() < removal.release())
        .mapToInt(RuleEdit::release)
        .max()
        .orElse(-1);
  }

  /** Two apps are not deployed at once, and each may put the entries in a place of its own. */
  private boolean isCopy(RuleEdit added, RuleEdit removal) {
    RuleForm gone = requireNonNull(removal.before());
    boolean sameApp = added.isOfSameApp(removal);
    return (!sameApp || added.release() <= removal.release())
        && Stream.of(removal.release() - 1, removal.release())
            .map(release -> formAfter(Math.max(added.release(), release), added.rule()))
            .anyMatch(heir -> heir != null && (sameApp ? heir.equals(gone) : heir.actsLike(gone)));
  }

  private List<Rewrite> takers(RuleEdit removal, Set<RuleEdit> copied) {
    RuleForm gone = requireNonNull(removal.before());
    return edits.stream()
        .filter(edit -> edit.isOfSameApp(removal) && edit.release() <= removal.release())
        .filter(edit -> edit.after() != null && edit.after().mayDoTheWorkOf(gone))
        .filter(edit -> !Objects.equals(edit.before(), edit.after()) && !copied.contains(edit))
        .filter(edit -> !edit.text().rule().equals(removal.text().rule()))
        .map(edit -> new Rewrite(removal, edit))
        .toList();
  }

  /** Whether an edited rule is still there after a release, under any name. */
  private boolean goesOn(RuleEdit edit, int release) {
    return formAfter(release, edit.rule()) != null
        || moves.stream()
            .filter(move -> move.from().rule().equals(edit.rule()))
            .anyMatch(move -> move.to().release() > edit.release() && goesOn(move.to(), release));
  }

  private @Nullable RuleForm formAfter(int release, Rulebook.Named rule) {
    RuleForm form = firstForms.get(rule);
    for (RuleEdit edit : byRule.get(rule)) {
      form = edit.release() <= release ? edit.after() : form;
    }
    return form;
  }

  /** Whether any rule reads a relation, once a release is out. */
  boolean isRead(String relation, int release) {
    return rules.stream()
        .map(rule -> formAfter(release, rule))
        .anyMatch(form -> form != null && form.premises().contains(relation));
  }

  private static Set<RuleEdit> ends(List<Rewrite> rewrites) {
    Set<RuleEdit> ends = new HashSet<>();
    rewrites.forEach(each -> ends.addAll(List.of(each.from(), each.to())));
    return ends;
  }

  /** The handovers that the texts allow and do not show, by removal and then by taker's age. */
  public List<Handover> possibleHandovers() {
    return possibleMoves.stream().map(Handover::new).toList();
  }

  /**
   * The handovers to rules that one deploy removed along with their originals.
   *
   * @param didTheSame for two removals, whether their rules did the same work
   */
  public List<Handover> toRemovedCopies(BiPredicate<Change.RuleText, Change.RuleText> didTheSame) {
    return passingMoves.entrySet().stream()
        .filter(move -> didTheSame.test(move.getKey().from().text(), move.getValue().text()))
        .map(move -> new Handover(move.getKey()))
        .toList();
  }

  /** Whether the two rules have ever drawn on a common relation, also by way of helpers. */
  public boolean shareAnInput(Handover handover) {
    return !Collections.disjoint(inputs(handover.removal()), inputs(handover.taker()));
  }

  private Set<String> inputs(Change.RuleText text) {
    List<String> read =
        edits.stream()
            .filter(edit -> edit.text().equals(text))
            .flatMap(edit -> new Rewrite(edit, edit).premises().stream())
            .filter(relation -> !relation.equals(Relations.MEMBER))
            .toList();
    return ImmutableSet.copyOf(Traverser.<String>forGraph(madeOf::get).breadthFirst(read));
  }

  /** How the edits rest on each other, if these of the possible handovers took place. */
  public EditGraph given(Collection<Handover> handovers) {
    return graphs.computeIfAbsent(Set.copyOf(handovers), this::graph);
  }

  private EditGraph graph(Set<Handover> handovers) {
    List<Rewrite> rewrites = new ArrayList<>(moves);
    Stream.concat(possibleMoves.stream(), passingMoves.keySet().stream())
        .filter(it -> handovers.contains(new Handover(it)))
        .forEach(rewrites::add);
    Set<RuleEdit> moved = ends(rewrites);
    edits.stream()
        .map(edit -> new Rewrite(edit, edit))
        .filter(own -> own.replaces() || !moved.contains(own.to()))
        .forEach(rewrites::add);
    return new EditGraph(this, rewrites);
  }

  List<RuleEdit> edits() {
    return edits;
  }

  /** The edits that start from the text which this one gave: its rule's next, and any copy. */
  List<RuleEdit> successors(RuleEdit edit) {
    return successors.get(edit);
  }

  Optional<RuleEdit> nextEdit(Rulebook.Named rule, int release) {
    return byRule.get(rule).stream().filter(edit -> edit.release() > release).findFirst();
  }

  /** The earlier deploys whose work a rule's text may carry on from other rules. */
  public List<Change.Deploy> beneath(Change.RuleText text) {
    return widest.get().beneath(text);
  }

  /** Undoing these leaves the app with the whole version that a deploy brought. */
  public List<Change.RuleText> after(Change.Deploy deploy) {
    int release = order.getOrDefault(deploy, Integer.MAX_VALUE);
    return edits.stream()
        .filter(edit -> edit.release() > release && edit.text().deploy().app().equals(deploy.app()))
        .map(RuleEdit::text)
        .toList();
  }
}
