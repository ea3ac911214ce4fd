package io.fabricwise.diagnosis.blame;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.replay.App;
import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.DeclaredRule;
import io.fabricwise.diagnosis.replay.Derivation;
import io.fabricwise.diagnosis.replay.Distrust.Bug;
import io.fabricwise.diagnosis.replay.Fact;
import io.fabricwise.diagnosis.replay.Forwarding;
import io.fabricwise.diagnosis.replay.Moment;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Place;
import io.fabricwise.diagnosis.replay.Query;
import io.fabricwise.diagnosis.replay.Reads;
import io.fabricwise.diagnosis.replay.Rulebook;
import io.fabricwise.diagnosis.replay.State;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides whether a key shows an app breaking a rule that it declares, and since which version. */
final class Bugs {
  private static final int MAX_MOMENTS = 32;

  /** How far apart an app may record the tuples of one relation that one change gives. */
  private static final long ONE_STEP = Past.CONVERGENCE / 10;

  private static final Set<String> PRESENCE = Set.of("");

  private final Past past;
  private final Reads reads;
  private final Map<Place, Optional<Bug>> judged = new HashMap<>();
  private final Set<Bug> witnessed = new HashSet<>();
  private final Set<String> undecided = new TreeSet<>();

  Bugs(Past past) {
    this.past = past;
    this.reads = past.reads();
  }

  /** Empty if the record follows the rules, is only catching up with them, or is not all there. */
  Optional<Bug> at(Place place) {
    Optional<Bug> bug = judged.get(place);
    if (bug == null) {
      bug = Optional.ofNullable(judge(place));
      judged.put(place, bug);
      bug.ifPresent(found -> past.distrust().found(place, found));
    }
    return bug;
  }

  /**
   * The bug, if a deploy set this record off and yet left its rule's text alone. That shows it even
   * if the inputs have changed since, so that the key now agrees with the rules again.
   */
  Optional<Bug> behind(StateRecord record, Rulebook.Named rule) {
    Change.Deploy deploy =
        rule.app().deploys().stream()
            .filter(each -> record.causes().indexOf(each.record().id()) == 0)
            .findFirst()
            .orElse(null);
    DeclaredRule text = rule.current();
    if (deploy == null
        || text == null
        || text.keeps()
        || rule.app().isFirst(deploy)
        || rule.deploys().contains(deploy)
        || !past.restatements(record).getFirst().id().equals(record.id())) {
      return Optional.empty();
    }
    Place place = Place.of(record);
    Fact actual = record.op().adds() ? Fact.of(record) : null;
    Set<Query> inputs = new LinkedHashSet<>();
    Derivation expected = expected(List.of(rule.app()), place, moment(record.time()), inputs);
    if (Derivation.agrees(expected, actual) || !isKnown(place, rule.app(), inputs)) {
      return Optional.empty();
    }
    Bug bug = new Bug(rule, deploy);
    witnessed.add(bug);
    past.distrust().found(place, bug);
    if (!isRolledBack(rule, deploy)) {
      note(bug, expected, actual);
    }
    return Optional.of(bug);
  }

  /**
   * The bug, if a record that has since been replaced broke its rule when it was made. Only a full
   * table remembers that, by refusing a route that the bug had moved.
   */
  Optional<Bug> once(StateRecord record, Rulebook.Named rule) {
    App app = rule.app();
    Change.Deploy deploy = app.deployAt(record.time());
    DeclaredRule text = rule.current();
    if (!record.op().adds()
        || deploy == null
        || app.isFirst(deploy)
        || text == null
        || text.keeps()) {
      return Optional.empty();
    }
    Place place = Place.of(record);
    Fact actual = Fact.of(record);
    if (record.tuple().equals(Fact.tupleOf(past.moment().at(place)))) {
      return Optional.empty();
    }
    Collection<App> apps =
        Forwarding.isWritten(place.key().relation()) ? List.of(app) : past.rulebook().apps();
    Moment then = moment(record.time());
    Set<Query> inputs = new LinkedHashSet<>();
    if (Derivation.agrees(expected(apps, place, then, inputs), actual)
        || isCatchingUp(apps, place, actual, inputs, then)
        || !isKnown(place, app, inputs)) {
      return Optional.empty();
    }
    Bug bug = new Bug(rule, deploy);
    past.distrust().found(place, bug);
    return Optional.of(bug);
  }

  /**
   * Whether a bug first showed on new input, when an earlier version had declared no change. It may
   * have lain dormant since that one.
   */
  boolean mayBeOlder(Bug bug) {
    App app = bug.rule().app();
    return !witnessed.contains(bug)
        && app.deploys().stream()
            .filter(deploy -> !app.isFirst(deploy) && deploy.time() < bug.since().time())
            .filter(deploy -> deploy.earlier() == 0 && app.stillRuns(deploy))
            .anyMatch(deploy -> past.rulebook().changedBy(deploy).isEmpty())
        && judged.entrySet().stream()
            .filter(each -> each.getValue().equals(Optional.of(bug)))
            .map(Map.Entry::getKey)
            .sorted()
            .noneMatch(place -> reads.complete(() -> hadTheSameInputs(place, bug.since())));
  }

  /** Whether the version before a deploy had what the app now gets wrong, and got it right. */
  private boolean hadTheSameInputs(Place place, Change.Deploy deploy) {
    StateRecord record = past.recordOf(past.moment().at(place));
    return record == null
        ? moment(deploy.time() - 1).at(place) != null
        : reads.causes(past.restatements(record).getFirst()).stream()
            .allMatch(cause -> past.describesApp(cause) || cause.time() < deploy.time());
  }

  boolean isRolledBack(Rulebook.Named rule, Change.Deploy deploy) {
    return rule.app().deploys().stream()
        .anyMatch(later -> later.time() > deploy.time() && later.earlier() > 0);
  }

  private @Nullable Bug judge(Place place) {
    Fact actual = past.moment().at(place);
    StateRecord record = past.recordOf(actual);
    Rulebook.Named maker = record == null ? null : past.rulebook().ruleOf(record);
    if (actual != null && maker == null) {
      return null;
    }
    Collection<App> apps =
        maker != null && Forwarding.isWritten(place.key().relation())
            ? List.of(maker.app())
            : past.rulebook().apps();
    Set<Query> inputs = new LinkedHashSet<>();
    Derivation expected = expected(apps, place, past.moment(), inputs);
    if (Derivation.agrees(expected, actual)) {
      return null;
    }
    Rulebook.Named rule =
        maker == null || (expected != null && derives(maker, place, actual))
            ? past.rulebook().named(requireNonNull(expected).rule())
            : maker;
    if (rule.app().deploys().isEmpty()
        || (isCatchingUp(apps, place, actual, inputs, past.moment())
            && !hasActed(rule, place, inputs))
        || !isKnown(place, rule.app(), inputs)) {
      return null;
    }
    Bug bug = new Bug(rule, firstVersion(rule.app(), apps, place, difference(expected, actual)));
    note(bug, expected, actual);
    return bug;
  }

  private void note(Bug bug, @Nullable Derivation expected, @Nullable Fact actual) {
    if (actual == null) {
      past.distrust().omitted(bug, requireNonNull(expected).fact());
    } else {
      past.distrust().added(bug, actual);
    }
  }

  private boolean derives(Rulebook.Named named, Place place, @Nullable Fact actual) {
    DeclaredRule rule = named.current();
    return rule != null
        && Derivation.agrees(Derivation.at(reads, List.of(rule), place, past.moment()), actual);
  }

  private @Nullable Derivation expected(
      Collection<App> apps, Place place, Moment moment, Set<Query> inputs) {
    List<DeclaredRule> rules =
        apps.stream()
            .flatMap(app -> app.rulesAt(moment.time(), place.key().relation()).stream())
            .toList();
    State watched =
        query -> {
          inputs.add(query);
          return moment.select(query);
        };
    return Derivation.at(reads, rules, place, watched);
  }

  /** Whether the rules asked for exactly what is recorded, at some moment just before. */
  private boolean isCatchingUp(
      Collection<App> apps, Place place, @Nullable Fact actual, Set<Query> inputs, Moment now) {
    long since = now.time() - Past.CONVERGENCE;
    if (Derivation.agrees(expected(apps, place, moment(since), inputs), actual)
        && wasAlreadySo(place, actual, since)) {
      return true;
    }
    NavigableSet<Long> changes = new TreeSet<>();
    reads.<Query>each(
        List.copyOf(inputs),
        query -> now.versions(query, since, false).forEach(version -> changes.add(version.time())));
    apps.stream()
        .flatMap(app -> app.texts().values().stream().flatMap(List::stream))
        .forEach(text -> changes.add(text.record().time()));
    Set<Boolean> agreed = new HashSet<>();
    reads.<Long>each(
        changes.tailSet(since, false).reversed().stream().limit(MAX_MOMENTS).toList(),
        time ->
            agreed.add(
                Derivation.agrees(
                    expected(apps, place, moment(time - 1), new HashSet<>()), actual)));
    return agreed.contains(true);
  }

  /**
   * Whether an app that was redeployed has long since acted, in the same relation, on the latest
   * change to the key's inputs. It then needs no more time.
   */
  private boolean hasActed(Rulebook.Named rule, Place place, Set<Query> inputs) {
    String relation = place.key().relation();
    if (rule.app().deploys().size() == 1 || Forwarding.RELATIONS.contains(relation)) {
      return false;
    }
    long since = past.time() - Past.CONVERGENCE;
    NavigableSet<StateRecord> changes = new TreeSet<>(StateRecord.ORDER);
    List<StateRecord> written = new ArrayList<>();
    reads.both(
        () ->
            reads.<Query>each(
                List.copyOf(inputs),
                query -> changes.addAll(past.moment().versions(query, since, false))),
        () ->
            written.addAll(
                past.moment()
                    .versions(new Query(place.device(), relation, KeyFilter.ALL), since, false)));
    return !changes.isEmpty()
        && written.stream()
            .filter(record -> record.time() >= changes.getLast().time())
            .filter(record -> changes.stream().anyMatch(c -> record.causes().contains(c.id())))
            .filter(record -> record.time() + ONE_STEP <= past.time())
            .map(past.rulebook()::ruleOf)
            .anyMatch(other -> other != null && other.app().equals(rule.app()));
  }

  private boolean wasAlreadySo(Place place, @Nullable Fact actual, long since) {
    return Objects.equals(Fact.tupleOf(moment(since).at(place)), Fact.tupleOf(actual));
  }

  private boolean isKnown(Place place, App owner, Set<Query> inputs) {
    Set<String> devices = new TreeSet<>(List.of(place.device(), owner.device()));
    for (Query query : inputs) {
      if (query.device() == null) {
        return false;
      }
      devices.add(query.device());
    }
    List<Missing> unknown = past.moment().unknown(devices, past.time());
    unknown.forEach(missing -> undecided.add(missing.device()));
    return unknown.isEmpty();
  }

  /** The devices without whose state a key that breaks the rules could not be called a bug. */
  Set<String> undecided() {
    return undecided;
  }

  /** Goes back over the deploys for as long as the key was already wrong in the same way. */
  private Change.Deploy firstVersion(
      App app, Collection<App> apps, Place place, Set<String> difference) {
    List<Change.Deploy> deploys = app.deploys();
    int index = deploys.size() - 1;
    for (; index > 0; index--) {
      Moment before = moment(deploys.get(index).time() - 1);
      reads.both(() -> before.at(place), () -> expected(apps, place, before, new HashSet<>()));
      Set<String> then =
          difference(expected(apps, place, before, new HashSet<>()), before.at(place));
      if (Collections.disjoint(then, difference) || isOfOtherApp(before.at(place), app)) {
        break;
      }
    }
    return deploys.get(index);
  }

  private boolean isOfOtherApp(@Nullable Fact fact, App app) {
    StateRecord record = past.recordOf(fact);
    Rulebook.Named maker = record == null ? null : past.rulebook().ruleOf(record);
    return maker != null && !maker.app().equals(app);
  }

  private static Set<String> difference(@Nullable Derivation expected, @Nullable Fact actual) {
    if (expected != null && actual != null) {
      return expected.differences(actual);
    }
    return expected == null && actual == null ? Set.of() : PRESENCE;
  }

  private Moment moment(long time) {
    return new Moment(reads, time, null);
  }
}
