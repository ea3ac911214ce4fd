package io.fabricwise.diagnosis.incidents;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one series of requests has found, by group of pairs. A pair is asked about again only if its
 * own inputs have changed, or it is {@linkplain Judged#isDue due}. Not thread-safe.
 */
final class KeptFindings {
  private static final int MOST_PAIRS = 200_000;

  /** One group's pairs. A request whose time is up leaves them for the next to go on from. */
  static final class Group {
    private final Map<Integer, Judged> pairs = new HashMap<>();
    final Replays replays = new Replays();

    /** Holds once it is worth judging again in any case, since some of that was put off. */
    Predicate<Inquiry> canGoOn = _ -> false;

    private List<?> standing = List.of();
    private Inquiry.@Nullable Verdicts verdicts;

    Judged judged(int pair, IntFunction<Judged> judge) {
      return pairs.computeIfAbsent(pair, judge::apply);
    }

    /** It must have been judged. */
    Judged of(int pair) {
      return requireNonNull(pairs.get(pair));
    }
  }

  private final Cache<Object, Group> groups =
      Caffeine.newBuilder()
          .maximumWeight(MOST_PAIRS)
          .weigher((Object _, Group it) -> 20 + it.pairs.size())
          .expireAfterAccess(Duration.ofMinutes(15))
          .executor(Runnable::run)
          .build();

  /**
   * A group's verdicts, which {@code judge} gives anew if any part of them no longer holds.
   *
   * @param standing differs whenever the inputs of any of its pairs may
   */
  Inquiry.Verdicts of(
      Object name,
      List<?> standing,
      IntFunction<Judged.Inputs> inputs,
      Inquiry inquiry,
      Function<Group, Inquiry.Verdicts> judge) {
    Group group = groups.get(name, _ -> new Group());
    Inquiry.Verdicts known = group.verdicts;
    boolean moved = !standing.equals(group.standing);
    // A group that takes several requests would never be finished if its first pairs fell due.
    boolean forgot =
        group
            .pairs
            .entrySet()
            .removeIf(
                it ->
                    (moved && !inputs.apply(it.getKey()).equals(it.getValue().inputs()))
                        || inquiry.isAltered(it.getKey(), it.getValue())
                        || (known != null && inquiry.isDue(it.getValue())));
    if (known != null && !moved && !forgot && !group.canGoOn.test(inquiry)) {
      return known;
    }
    group.standing = standing;
    group.verdicts = null;
    group.canGoOn = _ -> false;
    try {
      Inquiry.Verdicts found = judge.apply(group);
      group.pairs.keySet().retainAll(found.asked());
      group.verdicts = found;
      return found;
    } finally {
      groups.put(name, group);
    }
  }
}
