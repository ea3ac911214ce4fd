package io.fabricwise.diagnosis.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.loss.Losses;
import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.PairCounts;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** Loss that the tables predict, where the switch may well be forwarding all the same. */
final class UnprovenLoss {
  private UnprovenLoss() {}

  /** The doubts about a spell's last moment in the window. */
  static List<Answer.Unseen> of(
      Scope scope, LongFunction<CaveatRecords> caveatsAt, Losses losses, Spell spell) {
    long moment = spell.moment(losses.span().until());
    List<Answer.Unseen> doubts = new ArrayList<>();
    List<Leak> leaks = spell.at(moment);
    for (Leak leak : leaks) {
      doubts.addAll(
          RackWiring.unsureShare(
              device -> caveatsAt.apply(moment).hasUnseenParts(device),
              leak.path(),
              leak.branch(),
              moment));
      List<String> device = List.of(leak.branch().last().device());
      if (scope.counts().probesPass(leak, losses.countedUntil())) {
        doubts.add(
            new Answer.Unseen(
                device,
                "the loss itself, since the probes that could meet it all arrive",
                "if no probe is hashed to that path, give the probes more addresses"));
      } else if (isOneEndsGuess(scope, leak, moment)
          && !lostByItself(scope.counts(), leak, leaks, losses.countedUntil())) {
        doubts.add(
            new Answer.Unseen(
                device,
                "that the link to %s loses packets, since only one end takes it for dead"
                    .formatted(requireNonNull(Leak.death(leak.branch())).tuple().get("peer")),
                "see whether probes are lost, and whether both ends monitor the link"));
      }
    }
    List<Leak> uncounted =
        leaks.stream()
            .filter(leak -> scope.counts().lostTo(List.of(leak), losses.countedUntil()) == 0)
            .toList();
    if (!uncounted.isEmpty()) {
      CaveatRecords caveats = caveatsAt.apply(moment);
      Set<String> onTheWay =
          uncounted.stream()
              .flatMap(leak -> leak.branch().hops().stream())
              .map(Decision::device)
              .collect(Collectors.toSet());
      doubts.addAll(caveats.diverting(onTheWay, moment));
      for (Leak leak : uncounted) {
        doubts.addAll(
            RackWiring.doubts(caveats::hasUnseenParts, leak.path(), leak.branch(), moment));
      }
    }
    boolean observed = uncounted.size() < leaks.size();
    doubts.addAll(unevenShares(scope, leaks, moment, observed));
    return doubts.stream().distinct().toList();
  }

  /** Probes do not say where they were lost, so they prove a leak only until another joins it. */
  private static boolean lostByItself(PairCounts counts, Leak leak, List<Leak> all, long until) {
    long alone =
        all.stream()
            .filter(other -> counts.areProbes() && !other.site().equals(leak.site()))
            .mapToLong(other -> PairCounts.closedBy(other.from()))
            .reduce(until, Math::min);
    return alone > leak.from()
        && counts.lostTo(List.of(leak), alone) > 0
        && !counts.probesPass(leak, alone);
  }

  /** A trace gives each member of a group the same share, which matters if only some lose. */
  private static List<Answer.Unseen> unevenShares(
      Scope scope, List<Leak> leaks, long moment, boolean observed) {
    List<PathHistory> partial =
        leaks.stream()
            .map(Leak::path)
            .distinct()
            .filter(path -> path.at(moment).lostShare() < 1 - 1e-9)
            .toList();
    Set<Decision> hops = Sets.newIdentityHashSet();
    Set<Read.Select> reads = new LinkedHashSet<>();

    for (Leak leak : leaks) {
      for (Decision hop :
          partial.contains(leak.path()) ? leak.branch().hops() : List.<Decision>of()) {
        for (Entry entry : hops.add(hop) ? hop.entries() : List.<Entry>of()) {
          if (entry.id() != null && entry.tuple().relation().equals(Relations.MEMBER)) {
            KeyFilter group = KeyFilter.ALL.where("group", entry.tuple().get("group"));
            reads.add(Read.Select.at(entry.id().device(), Relations.UNEVEN, group, moment));
          }
        }
      }
    }
    return scope.history().<StateRecord>read(List.copyOf(reads)).stream()
        .flatMap(result -> result.items().stream())
        .filter(uneven -> !(observed && isUnchecked(uneven)))
        .map(UnprovenLoss::describe)
        .toList();
  }

  private static boolean isUnchecked(StateRecord uneven) {
    return uneven.tuple().find(Relations.UNCHECKED) != null;
  }

  private static Answer.Unseen describe(StateRecord uneven) {
    String part =
        isUnchecked(uneven)
            ? "whether it uses every next hop of group %s, which is older than its records"
            : "the share that is lost, since the next hops of group %s have different weights";
    return new Answer.Unseen(
        List.of(uneven.device()),
        part.formatted(uneven.tuple().get("group")),
        "go by the probes' counts");
  }

  /** A monitor such as BFD also finds a sound link dead, if the far end does not run it. */
  private static boolean isOneEndsGuess(Scope scope, Leak leak, long moment) {
    Entry death = Leak.death(leak.branch());
    if (death == null) {
      return false;
    }
    Tuple.Key back = Tuple.Key.of(Relations.PORT_DOWN, Map.of("peer", leak.site().device()));
    Read.Select farEnd =
        Read.Select.at(leak.site().detail(), back.relation(), KeyFilter.exactly(back), moment);
    // The port may have been shut or brought up since the leak began.
    Read.Select nearEnd =
        Read.Select.at(
            leak.site().device(), back.relation(), KeyFilter.exactly(death.tuple().key()), moment);
    List<Result<StateRecord>> ends = scope.history().read(List.of(farEnd, nearEnd));
    return ends.getFirst().items().isEmpty()
        && ends.getLast().items().stream()
            .anyMatch(port -> port.tuple().find(Relations.INFERRED) != null);
  }
}
