package io.fabricwise.diagnosis.control;

import com.google.common.base.Suppliers;
import io.fabricwise.model.StateRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one key's own records show of the inputs that it had seen at a moment. That is the same in
 * every replay, so each part is worked out once.
 */
public final class KeyEvidence {
  /** A version on its way to an app's rules. */
  record Input(InputView.Channel channel, StateRecord version) {}

  private final ControlHistory past;
  private final BatchedReads reads;
  private final DeviceKey place;
  private final Supplier<@Nullable Fact> asked;
  private final Supplier<@Nullable StateRecord> last;
  private final Supplier<List<StateRecord>> lastTwo = Suppliers.memoize(this::findLastTwo);
  private final Supplier<Map<InputView.Channel, Long>> cited;
  private final Supplier<Map<InputView.Channel, Long>> citedBefore;
  private final Supplier<Optional<Input>> unseen = Suppliers.memoize(this::findUnseen);

  KeyEvidence(ControlHistory past, DeviceKey place) {
    this.past = past;
    this.place = place;
    reads = past.reads();
    asked = Suppliers.<@Nullable Fact>memoize(() -> past.asked(place));
    last = Suppliers.<@Nullable StateRecord>memoize(() -> past.lastVersion(place));
    cited = Suppliers.memoize(() -> citedBy(lastTwo.get()));
    citedBefore = Suppliers.memoize(() -> citedBy(lastTwo.get().stream().skip(1).toList()));
  }

  /** See {@link ControlHistory#asked}. */
  @Nullable Fact asked() {
    return asked.get();
  }

  /** See {@link ControlHistory#lastVersion}. */
  public @Nullable StateRecord lastVersion() {
    return last.get();
  }

  /** Through when it had seen each channel. */
  Map<InputView.Channel, Long> cited() {
    return cited.get();
  }

  /** The same, before its last version. */
  Map<InputView.Channel, Long> citedBeforeItsLast() {
    return citedBefore.get();
  }

  /** The input that had been recorded by the moment, and that set off its next version. */
  Optional<Input> unseen() {
    return unseen.get();
  }

  /** A removal cites little, and a key never unsees, so the version before its last counts too. */
  private List<StateRecord> findLastTwo() {
    StateRecord latest = asked() == null ? lastVersion() : past.recordOf(asked());
    StateRecord before = latest != null ? past.previous(latest) : null;
    return Stream.of(latest, before).filter(Objects::nonNull).toList();
  }

  private Map<InputView.Channel, Long> citedBy(List<StateRecord> versions) {
    Map<InputView.Channel, Long> times = new HashMap<>();
    reads.<StateRecord>each(versions, version -> noteCited(version, times));
    return times;
  }

  /**
   * A cause that is cited by key stands for the newest version. Only the first is sure to have been
   * seen.
   */
  private void noteCited(StateRecord version, Map<InputView.Channel, Long> times) {
    Rulebook.Named maker = past.rulebook().makerOf(version, place);
    if (maker == null) {
      return;
    }
    for (StateRecord cause : reads.causes(version)) {
      StateRecord seen =
          version.causes().contains(cause.id())
              ? cause
              : reads.versions(cause, past.time()).stream().findFirst().orElse(cause);
      InputView.Channel channel = InputView.Channel.of(maker.app().device(), cause);
      // Where clocks differ, a cause may be dated before what set it off.
      long time = past.triggers(seen).stream().mapToLong(StateRecord::time).max().orElseThrow();
      times.merge(channel, Math.max(seen.time(), Math.min(time, past.time())), Math::max);
    }
  }

  private Optional<Input> findUnseen() {
    StateRecord next = past.nextVersion(place);
    Rulebook.Named maker = next == null ? null : past.rulebook().ruleOf(next);
    StateRecord trigger = next == null ? null : past.trigger(next);
    if (maker == null || trigger == null || trigger.time() > past.time()) {
      return Optional.empty();
    }
    // A deploy reaches a key by way of the text that it gave the rule.
    StateRecord input = past.describesApp(trigger) ? maker.texts().getLast().record() : trigger;
    return Optional.of(new Input(InputView.Channel.of(maker.app().device(), input), trigger));
  }
}
