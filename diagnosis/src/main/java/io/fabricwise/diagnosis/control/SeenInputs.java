package io.fabricwise.diagnosis.control;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.StateRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out which inputs one key's record had seen.
 *
 * <p>It had seen what it cites, and what {@link Statements} cover. It had not seen what set off its
 * next version. Between those bounds, any {@link InputView} under which the rules give the recorded
 * tuple may be the true one. If there is none, the record breaks the rules.
 */
public final class SeenInputs {
  private static final int MAX_VIEWS = 128;

  private final ControlHistory past;
  private final BatchedReads reads;
  private final DeviceKey place;
  private final List<Rulebook.Named> rules;
  private final @Nullable Fact recorded;

  /** Set once it is enough for the rules to give an entry that forwards alike. */
  private boolean roughly;

  /** One read that a rule made. */
  private record Lookup(InputView.Channel channel, Query query) {}

  /** One version that a view may leave out or take in. */
  private record Move(InputView.Channel channel, StateRecord version) {

    /**
     * What comes from another device is heard of after an app's own tuples, and the new after the
     * old.
     */
    static final Comparator<Move> LAST_HEARD =
        Comparator.comparing((Move move) -> move.channel.app().equals(move.channel.device()))
            .thenComparing(Move::version, StateRecord.ORDER.reversed());
  }

  /**
   * @param rules those that may derive the key
   */
  public SeenInputs(ControlHistory past, DeviceKey place, List<Rulebook.Named> rules) {
    this.past = past;
    this.reads = past.reads();
    this.place = place;
    this.rules = rules.stream().filter(rule -> rule.mayDerive(reads, place.query())).toList();
    recorded = past.asked(place);
  }

  /** The view that leaves out least, or null if the record breaks the rules. */
  public @Nullable InputView latest() {
    InputView newest = newest();
    if (agrees(newest, new LinkedHashSet<>())) {
      return newest;
    }
    InputView found = search(newest, lowerBounds(), newest);
    return found == null && readsTies(newest) ? betweenTies(newest) : found;
  }

  /**
   * No view shows the state between two inputs that have one stamp, so a record that follows from
   * it proves nothing against its app.
   */
  private InputView betweenTies(InputView newest) {
    roughly = SwitchRelations.isWritten(place.key().relation()) && recorded != null;
    InputView alike = roughly ? search(newest, lowerBounds(), newest) : null;
    if (alike == null) {
      past.deviations().unordered(place.device());
    }
    return Objects.requireNonNullElse(alike, newest);
  }

  /**
   * The view that leaves out most of what came after a time. It agrees with the record if any does.
   */
  public InputView until(long time) {
    ToLongFunction<InputView.Channel> lower = lowerBounds();
    InputView latest = Objects.requireNonNullElse(latest(), InputView.at(past.time()));
    InputView heard = past.heardAt(place, time);
    InputView oldest =
        InputView.of(
            channel ->
                Math.min(
                    latest.time(channel),
                    Math.max(lower.applyAsLong(channel), heard.time(channel))));
    return Objects.requireNonNullElse(search(oldest, oldest::time, latest), oldest);
  }

  /** The least that the key had seen by a time, whatever its last version shows. */
  public InputView beforeItsLast(long time) {
    Map<InputView.Channel, Long> cited = new HashMap<>();
    reads.<StateRecord>each(
        lastVersions().stream().skip(1).toList(), version -> noteCited(version, cited));
    InputView heard = past.heardAt(place, time);
    return InputView.of(channel -> Math.max(heard.time(channel), cited.getOrDefault(channel, 0L)));
  }

  /** Moves one channel at a time over its versions, nearest views first. */
  private @Nullable InputView search(
      InputView start, ToLongFunction<InputView.Channel> lower, InputView upper) {
    boolean back = start.equals(upper);
    Deque<InputView> open = new ArrayDeque<>(List.of(start));
    Set<Map<InputView.Channel, Long>> tried = new HashSet<>();
    while (!open.isEmpty()) {
      if (tried.size() > MAX_VIEWS) {
        // Inputs that change this often prove nothing against the app.
        return upper;
      }
      InputView view = open.remove();
      Set<Lookup> lookups = new LinkedHashSet<>();
      if (agrees(view, lookups)) {
        return view;
      }
      List<Move> moves = new ArrayList<>();
      versions(lookups, lower)
          .forEach(
              (channel, versions) -> {
                long at = view.time(channel);
                (back
                        ? versions.reversed().stream().filter(each -> each.time() <= at)
                        : versions.stream()
                            .filter(each -> at < each.time() && each.time() <= upper.time(channel)))
                    .findFirst()
                    .ifPresent(version -> moves.add(new Move(channel, version)));
              });
      moves.sort(back ? Move.LAST_HEARD : Move.LAST_HEARD.reversed());
      for (Move move : moves) {
        InputView next =
            back
                ? view.before(move.channel(), move.version())
                : view.after(move.channel(), move.version());
        if (tried.add(next.moves())) {
          open.add(next);
        }
      }
    }
    return null;
  }

  /** Whether some input that may be unseen has several versions with one stamp. */
  private boolean readsTies(InputView newest) {
    Set<Lookup> lookups = new LinkedHashSet<>();
    agrees(newest, lookups);
    ToLongFunction<InputView.Channel> lower = lowerBounds();
    return versions(lookups, channel -> lower.applyAsLong(channel) - 1).values().stream()
        .anyMatch(
            versions ->
                versions.stream()
                        .map(each -> List.of(each.time(), each.tuple().key()))
                        .distinct()
                        .count()
                    < versions.size());
  }

  private boolean agrees(InputView view, Set<Lookup> lookups) {
    State seen = view.over(time -> past.at(time).state());
    State watched =
        State.perApp(
            app ->
                query -> {
                  if (query.device() != null) {
                    lookups.add(new Lookup(InputView.Channel.of(app, query), query));
                  }
                  return seen.readBy(app).select(query);
                });
    List<DeclaredRule> texts = Rulebook.inForce(view.known(rules));
    Derivation derived = Derivation.at(reads, texts, place, watched);
    return roughly
        ? derived != null && SwitchRelations.alike(derived.fact().tuple(), Fact.tupleOf(recorded))
        : Derivation.agrees(derived, recorded);
  }

  /** For each channel, the inputs and rule texts that came after its lower bound, oldest first. */
  private Map<InputView.Channel, NavigableSet<StateRecord>> versions(
      Set<Lookup> lookups, ToLongFunction<InputView.Channel> lower) {
    Map<InputView.Channel, NavigableSet<StateRecord>> versions = new LinkedHashMap<>();

    BiConsumer<InputView.Channel, StateRecord> add =
        (channel, version) -> {
          if (version.time() > lower.applyAsLong(channel)) {
            versions.computeIfAbsent(channel, _ -> new TreeSet<>(StateRecord.ORDER)).add(version);
          }
        };
    reads.<Lookup>each(
        lookups,
        lookup ->
            past.state()
                .versions(lookup.query(), lower.applyAsLong(lookup.channel()), false)
                .forEach(version -> add.accept(lookup.channel(), version)));
    for (Rulebook.Named rule : rules) {
      String app = rule.app().device();
      rule.texts()
          .forEach(text -> add.accept(InputView.Channel.of(app, text.record()), text.record()));
    }
    return versions;
  }

  private ToLongFunction<InputView.Channel> lowerBounds() {
    Map<String, Long> stated = new HashMap<>();
    Map<InputView.Channel, Long> cited = new HashMap<>();
    reads.both(
        () ->
            reads.<Rulebook.Named>each(
                rules,
                rule -> {
                  String app = rule.app().device();
                  stated.put(app, Statements.on(past, app, place).through());
                }),
        () -> reads.<StateRecord>each(lastVersions(), version -> noteCited(version, cited)));
    return channel ->
        Math.max(stated.getOrDefault(channel.app(), past.time()), cited.getOrDefault(channel, 0L));
  }

  /** A removal cites little, and a key never unsees, so the version before its last counts too. */
  private List<StateRecord> lastVersions() {
    StateRecord last = recorded == null ? past.lastVersion(place) : past.recordOf(recorded);
    StateRecord before = last != null ? past.previous(last) : null;
    return Stream.of(last, before).filter(Objects::nonNull).toList();
  }

  /**
   * A cause that is cited by key stands for the newest version. Only the first is sure to have been
   * seen.
   */
  private void noteCited(StateRecord version, Map<InputView.Channel, Long> cited) {
    Rulebook.Named maker = past.rulebook().makerOf(version, place);
    for (StateRecord cause : maker == null ? List.<StateRecord>of() : reads.causes(version)) {
      StateRecord seen =
          version.causes().contains(cause.id())
              ? cause
              : reads.versions(cause, past.time()).stream().findFirst().orElse(cause);
      InputView.Channel channel = InputView.Channel.of(requireNonNull(maker).app().device(), cause);
      // Where clocks differ, a cause may be dated before what set it off.
      long time = past.triggers(seen).stream().mapToLong(StateRecord::time).max().orElseThrow();
      cited.merge(channel, Math.max(seen.time(), Math.min(time, past.time())), Math::max);
    }
  }

  private InputView newest() {
    StateRecord next = past.deviations().isSlow() ? past.nextVersion(place) : null;
    Rulebook.Named maker = next == null ? null : past.rulebook().ruleOf(next);
    StateRecord trigger = next == null ? null : past.trigger(next);
    InputView all = InputView.at(past.time());
    return maker == null || trigger == null || trigger.time() > past.time()
        ? all
        : all.before(InputView.Channel.of(maker.app().device(), asInput(trigger, maker)), trigger);
  }

  /** A deploy reaches a key by way of the text that it gave the rule. */
  private StateRecord asInput(StateRecord trigger, Rulebook.Named rule) {
    return past.describesApp(trigger) ? rule.texts().getLast().record() : trigger;
  }
}
