package io.fabricwise.diagnosis.control;

import io.fabricwise.diagnosis.control.KeyEvidence.Input;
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
import java.util.function.Function;
import java.util.function.ToLongFunction;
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

  /**
   * What comes from another device is heard of after an app's own tuples, and the new after the
   * old.
   */
  private static final Comparator<Input> LAST_HEARD =
      Comparator.comparing((Input input) -> input.channel().app().equals(input.channel().device()))
          .thenComparing(Input::version, StateRecord.ORDER.reversed());

  private final ControlHistory past;
  private final BatchedReads reads;
  private final DeviceKey place;
  private final List<Rulebook.Named> rules;
  private final List<String> apps;
  private final @Nullable Fact recorded;
  private final Likeness likeness;

  /** Set once it is enough for the rules to give an entry that forwards alike. */
  private boolean roughly;

  /** One read that a rule made. */
  private record Lookup(InputView.Channel channel, Query query) {}

  /** Through when a key had seen each channel for certain. */
  private record LowerBounds(Map<String, Long> stated, Map<InputView.Channel, Long> cited) {}

  /**
   * @param rules those that may derive the key
   */
  public SeenInputs(ControlHistory past, DeviceKey place, List<Rulebook.Named> rules) {
    this(past, place, rules, Likeness.NONE);
  }

  /**
   * @param likeness is told all that the views owe to the key's being on this switch
   */
  public SeenInputs(
      ControlHistory past, DeviceKey place, List<Rulebook.Named> rules, Likeness likeness) {
    this.past = past;
    this.reads = past.reads();
    this.place = place;
    this.likeness = likeness;
    this.rules = rules.stream().filter(rule -> rule.mayDerive(reads, place.query())).toList();
    apps = rules.stream().map(rule -> rule.app().device()).distinct().toList();
    likeness.require(device -> Fact.tupleOf(past.evidence(place.on(device)).asked()));
    recorded = past.evidence(place).asked();
  }

  /** What the key shows, and the same key must on a switch that is alike. */
  private <T> T own(Function<DeviceKey, T> trait) {
    likeness.require(device -> trait.apply(place.on(device)));
    return trait.apply(place);
  }

  /** The view that leaves out least, or null if the record breaks the rules. */
  public @Nullable InputView latest() {
    InputView newest = newest();
    if (agrees(newest, new LinkedHashSet<>())) {
      return newest;
    }
    likeness.giveUp();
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
    InputView heard = heardAt(time);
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
    InputView heard = heardAt(time);
    Map<InputView.Channel, Long> cited =
        own(key -> later(past.evidence(key).citedBeforeItsLast(), heard::time));
    return InputView.of(channel -> Math.max(heard.time(channel), cited.getOrDefault(channel, 0L)));
  }

  private InputView heardAt(long time) {
    apps.forEach(app -> likeness.require(device -> Statements.on(past, app, place.on(device))));
    return past.heardAt(place, time);
  }

  /**
   * The citations that say more than the statements. Each switch also cites its own line of the
   * inventory, which says nothing.
   */
  private Map<InputView.Channel, Long> later(
      Map<InputView.Channel, Long> cited, ToLongFunction<InputView.Channel> stated) {
    Map<InputView.Channel, Long> later = HashMap.newHashMap(2);
    cited.forEach(
        (channel, time) -> {
          if (apps.contains(channel.app()) && time > stated.applyAsLong(channel)) {
            later.put(channel, time);
          }
        });
    return later;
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
      likeness.giveUp();
      List<Input> moves = new ArrayList<>();
      versions(lookups, lower)
          .forEach(
              (channel, versions) -> {
                long at = view.time(channel);
                (back
                        ? versions.reversed().stream().filter(each -> each.time() <= at)
                        : versions.stream()
                            .filter(each -> at < each.time() && each.time() <= upper.time(channel)))
                    .findFirst()
                    .ifPresent(version -> moves.add(new Input(channel, version)));
              });
      moves.sort(back ? LAST_HEARD : LAST_HEARD.reversed());
      for (Input move : moves) {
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
                seen.readBy(app)
                    .noting(
                        query -> {
                          if (query.device() != null) {
                            lookups.add(new Lookup(InputView.Channel.of(app, query), query));
                          }
                        }));
    List<DeclaredRule> texts = Rulebook.inForce(view.known(rules));
    Derivation derived = Derivation.at(reads, texts, place, likeness.watching(watched));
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
    LowerBounds bounds = own(this::lowerBoundsOf);
    return channel ->
        Math.max(
            bounds.stated().getOrDefault(channel.app(), past.time()),
            bounds.cited().getOrDefault(channel, 0L));
  }

  private LowerBounds lowerBoundsOf(DeviceKey key) {
    Map<String, Long> stated = HashMap.newHashMap(2);
    KeyEvidence evidence = past.evidence(key);
    reads.both(
        () ->
            reads.<Rulebook.Named>each(
                rules,
                rule -> {
                  String app = rule.app().device();
                  stated.put(app, Statements.on(past, app, key).through());
                }),
        evidence::cited);
    return new LowerBounds(
        stated,
        later(evidence.cited(), channel -> stated.getOrDefault(channel.app(), past.time())));
  }

  private InputView newest() {
    InputView all = InputView.at(past.time());
    return past.deviations().isSlow()
        ? own(key -> past.evidence(key).unseen())
            .map(unseen -> all.before(unseen.channel(), unseen.version()))
            .orElse(all)
        : all;
  }
}
