package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.FilterHistory.END;
import static io.fabricwise.diagnosis.TinyFabric.instant;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.FilterHistory.Drop;
import io.fabricwise.diagnosis.FilterHistory.Edit;
import io.fabricwise.diagnosis.FilterHistory.Kind;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.packet.Outcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists what is false in a complete answer about a {@link FilterHistory}, from a second on. */
final class FilterJudge {
  private final FilterHistory history;
  private final int since;

  /** Without counts, any packet may be in use. */
  private final List<Kind> used;

  FilterJudge(FilterHistory history, int since) {
    this.history = history;
    this.since = since;
    used =
        history.load.keySet().stream()
            .filter(kind -> !history.counted || history.load.get(kind) > 0)
            .toList();
  }

  List<String> faultsOf(Answer answer) {
    List<String> faults = new ArrayList<>();
    if (!answer.complete()) {
      return faults;
    }
    Loss loss = answer.loss();
    List<Loss> all =
        Stream.concat(Stream.ofNullable(loss), answer.context().earlier().stream()).toList();
    for (Kind kind : used) {
      if (steps()
          .anyMatch(
              at -> isLost(kind, at) && all.stream().noneMatch(each -> has(each, kind, at)))) {
        faults.add("unlisted: " + kind);
      }
    }
    if (loss == null) {
      return faults;
    } else if (!answer.verdict().namesCauses()) {
      return List.of("unexplained");
    }
    int moment = moment(loss);
    List<Kind> hit = used.stream().filter(kind -> covers(loss, kind)).toList();
    if (hit.isEmpty()
        && (loss.evidence() == Loss.Evidence.OBSERVED
            || !loss.headers().toString().contains("/32"))) {
      boolean drops = steps().anyMatch(at -> used.stream().anyMatch(kind -> isLost(kind, at)));
      faults.add(drops ? "idle-beside-drops" : "idle");
    }
    List<Kind> broken = used.stream().filter(kind -> brokeAt(kind, END) > 0).toList();
    int newest = broken.stream().mapToInt(kind -> brokeAt(kind, END)).max().orElse(0);
    if (!broken.isEmpty() && loss.ended() != null) {
      faults.add("over: " + broken);
    } else if (!broken.isEmpty() && hit.stream().noneMatch(kind -> brokeAt(kind, END) == newest)) {
      faults.add("not-newest: " + broken);
    }
    if (answer.verdict() == Verdict.NEVER_WORKED
        && hit.stream().anyMatch(kind -> brokeAt(kind, moment) > 0)) {
      faults.add("once-worked");
    }
    faults.addAll(faultsOf(loss));
    answer
        .context()
        .earlier()
        .forEach(each -> faultsOf(each).forEach(it -> faults.add("earlier-" + it)));
    faults.addAll(faultsOfCauses(answer, hit, moment));
    if (!isCounted(loss, moment)) {
      faults.add("counted: " + loss.share());
    }
    // A newer fault may hide an older one, which is then described as it was before.
    answer.context().earlier().stream()
        .filter(each -> IntStream.rangeClosed(0, moment(each)).noneMatch(at -> isCounted(each, at)))
        .forEach(each -> faults.add("earlier-counted: " + each.share()));
    return faults;
  }

  private List<String> faultsOf(Loss loss) {
    List<String> faults = new ArrayList<>();
    List<Kind> listed = history.load.keySet().stream().filter(kind -> covers(loss, kind)).toList();
    int moment = moment(loss);
    if (listed.stream().anyMatch(kind -> !isLost(kind, moment))) {
      faults.add("headers");
    }
    if (loss.ended() != null
        && listed.stream().noneMatch(kind -> lost(kind, moment + 1) < lost(kind, moment))) {
      faults.add("ended");
    }
    int began = loss.began() == null ? 0 : second(loss.began());
    if (began > 0
        && history.load.keySet().stream()
            .noneMatch(kind -> lost(kind, began) > lost(kind, began - 1))) {
      faults.add("began");
    }
    List<Kind> hit = listed.stream().filter(used::contains).toList();
    if (!hit.isEmpty()
        && loss.grew() == null
        && IntStream.range(began, moment)
            .anyMatch(at -> used.stream().noneMatch(kind -> isLost(kind, at)))) {
      faults.add("began-early");
    }
    return faults;
  }

  /** An observed share is that of the packets which it dropped, or its bounds hold that. */
  private boolean isCounted(Loss loss, int second) {
    if (loss.evidence() != Loss.Evidence.OBSERVED) {
      return true;
    }
    double least = loss.shareBounds() == null ? loss.share() : loss.shareBounds().least();
    BiPredicate<Kind, Drop> there = (_, drop) -> loss.at().contains(drop.device());
    BiPredicate<Kind, Drop> alike = (_, drop) -> drop.outcome() == loss.symptom();
    BiPredicate<Kind, Drop> own = (kind, drop) -> cameWith(loss, droppedSince(kind, drop, second));
    // It may have several symptoms, or another loss may have one at the same switch.
    return Stream.of(there.and(alike), there, there.or(own.and(alike.negate())))
        .map(its -> dropped(loss, its, second) / (double) history.sent())
        .anyMatch(share -> share > 0 && least - 0.01 <= share && share <= loss.share() + 0.01);
  }

  /** Drops that began before a loss, or after it last grew, are another's. */
  private static boolean cameWith(Loss loss, int second) {
    int began = loss.began() == null ? 0 : second(loss.began());
    return began <= second && second <= (loss.grew() == null ? began : second(loss.grew()));
  }

  private int droppedSince(Kind kind, Drop drop, int second) {
    int at = second / 10 * 10;
    while (at >= 0 && history.drops(kind, history.linesAt(at), at).contains(drop)) {
      at -= 10;
    }
    return at + 10;
  }

  private long dropped(Loss loss, BiPredicate<Kind, Drop> its, int second) {
    long dropped = 0;
    for (Kind kind : used.stream().filter(kind -> covers(loss, kind)).toList()) {
      for (Drop drop : history.drops(kind, history.linesAt(second), second)) {
        dropped += its.test(kind, drop) ? history.load.get(kind) / 2 : 0;
      }
    }
    return dropped;
  }

  private List<String> faultsOfCauses(Answer answer, List<Kind> hit, int moment) {
    List<String> faults = new ArrayList<>();
    Set<Edit> named = new LinkedHashSet<>();
    history.edits.stream()
        .filter(
            edit -> answer.causes().stream().anyMatch(cause -> cause.vertex().equals(edit.id())))
        .forEach(named::add);
    // Other loss may hide what an undo does, and is not the answer's concern.
    List<Edit> made = history.edits.stream().filter(edit -> edit.second() <= moment).toList();
    List<Kind> listed =
        history.load.keySet().stream().filter(kind -> covers(answer.loss(), kind)).toList();
    // Another spell's packets may meet this fault first.
    List<Kind> own =
        hit.stream()
            .filter(
                kind ->
                    answer.context().earlier().stream()
                        .noneMatch(other -> isOlder(other, answer.loss()) && covers(other, kind)))
            .toList();
    List<Kind> wanted = own.isEmpty() && hit.isEmpty() ? listed : own;
    if (wanted.isEmpty()) {
      return faults;
    } else if (!hit.isEmpty()
        && Sets.powerSet(named).stream().noneMatch(undone -> saves(wanted, moment, undone))) {
      faults.add("no-cure");
    } else if (!hit.isEmpty()
        && answer.relation() == CauseRelation.JOINT
        && named.stream().anyMatch(edit -> !saves(wanted, moment, List.of(edit)))) {
      faults.add("not-joint");
    } else if (!hit.isEmpty()
        && answer.relation() == CauseRelation.EACH_SUFFICIENT
        && named.stream()
            .anyMatch(
                edit -> isLastOfItsLine(edit, moment) && saves(listed, moment, List.of(edit)))) {
      faults.add("one-is-enough");
    }
    for (Edit edit : named) {
      // Counts do not say which of a switch's shut ports are in use, so any of them will do.
      if (listed.stream().noneMatch(kind -> helps(edit, suspects(moment), kind, moment))) {
        faults.add("innocent: " + edit);
      }
    }
    for (Edit edit : made) {
      if (!named.contains(edit)
          && isLastOfItsLine(edit, moment)
          && isPlain(edit, moment)
          && wanted.stream()
              .anyMatch(
                  kind ->
                      brokeAt(kind, moment) == edit.second()
                          && edit.second() > 0
                          && lost(kind, moment, List.of(edit)) == 0)) {
        faults.add("left-out: " + edit);
      }
    }
    return faults;
  }

  List<String> faultsOfLosses(LossList list) {
    long lost = IntStream.range(since, END).mapToLong(at -> packets(used, at, List.of())).sum();
    return list.complete() && history.counted && lostIn(list) != lost
        ? List.of("losses: %s for %s".formatted(lostIn(list), lost))
        : List.of();
  }

  /** A change has at least the packets that it alone lost, and none that it had no part in. */
  List<String> faultsOfImpact(Edit edit, LossList list) {
    if (!list.complete()) {
      return List.of();
    }
    long least = 0;
    long most = 0;
    boolean breaks = false;
    for (int at = Math.max(since, edit.second()); at < END && isLastOfItsLine(edit, at); at++) {
      int second = at;
      List<Kind> own =
          used.stream()
              .filter(
                  kind ->
                      brokeAt(kind, second) == edit.second()
                          && lost(kind, second, List.of(edit)) == 0)
              .toList();
      breaks |= !own.isEmpty() && isPlain(edit, at);
      least += isPlain(edit, at) ? packets(own, at, List.of()) : 0;
    }
    boolean guilty = false;
    for (int at = Math.max(since, edit.second()); at < END; at++) {
      int second = at;
      FilterHistory.Line line = edit.after() == null ? edit.before() : edit.after();
      // A filter on some headers has at most what its own switch denies.
      boolean narrow = line.port() != 0 || line.host() != 0;
      for (Kind kind : used) {
        most +=
            history.load.get(kind)
                / 2
                * history.drops(kind, history.linesAt(second), second).stream()
                    .filter(drop -> !narrow || drop.equals(new Drop(line.on(), Outcome.ACL_DENY)))
                    .count();
      }
    }
    for (int at : steps().filter(step -> step >= edit.second()).toArray()) {
      guilty =
          guilty
              || history.load.keySet().stream()
                  .anyMatch(kind -> isLost(kind, at) && helps(edit, suspects(at), kind, at));
    }
    boolean listed = list.pairs().stream().anyMatch(pair -> pair.racks().equals(TinyFabric.PAIR));
    if (breaks && !listed) {
      return List.of("impact-missed: " + edit);
    } else if (history.counted && lostIn(list) < least - 2 * history.sent()) {
      return List.of("impact-low: %s has %s for %s".formatted(edit, lostIn(list), least));
    } else if (lostIn(list) > (guilty ? most : 0)) {
      return List.of("impact-high: %s has %s".formatted(edit, lostIn(list)));
    }
    return List.of();
  }

  /** The edits until a second that did more than add a permit. */
  private Set<Edit> suspects(int second) {
    Set<Edit> edits = new LinkedHashSet<>(history.edits);
    edits.removeIf(
        edit ->
            edit.second() > second
                || (edit.before() == null && edit.after().action().equals("permit")));
    return edits;
  }

  private static boolean isOlder(Loss one, Loss other) {
    return one.began() != null
        && other.began() != null
        && one.began().isBefore(other.began())
        && moment(one) >= moment(other);
  }

  private static long lostIn(LossList list) {
    return list.pairs().stream().mapToLong(LossList.Pair::lost).sum();
  }

  /** The window's first second, and each in which a line may have changed. */
  private IntStream steps() {
    return IntStream.range(since, END).filter(at -> at == since || at % 10 == 0);
  }

  /** Whether undoing it loses no packets that had arrived before it. */
  private boolean isPlain(Edit edit, int second) {
    return history.load.keySet().stream()
        .allMatch(
            kind ->
                lost(kind, second, List.of(edit)) <= lost(kind, second)
                    || IntStream.range(0, edit.second()).allMatch(at -> isLost(kind, at)));
  }

  private boolean isLastOfItsLine(Edit edit, int second) {
    return history.edits.stream()
        .noneMatch(
            other ->
                other.name().equals(edit.name())
                    && other.second() > edit.second()
                    && other.second() <= second);
  }

  /** Whether undoing it saves some of these packets, beside the undoing of any of the others. */
  private boolean helps(Edit edit, Set<Edit> others, Kind kind, int second) {
    return Sets.powerSet(Sets.difference(others, Set.of(edit))).stream()
        .anyMatch(
            undone ->
                lost(kind, second, Sets.union(undone, Set.of(edit))) < lost(kind, second, undone));
  }

  private boolean saves(List<Kind> kinds, int second, Collection<Edit> undone) {
    return kinds.stream().allMatch(kind -> lost(kind, second, undone) == 0);
  }

  /** Since when they have been lost at a second: 0 if they always were, and -1 if they are not. */
  private int brokeAt(Kind kind, int second) {
    int at = second / 10 * 10;
    while (at >= 0 && isLost(kind, at)) {
      at -= 10;
    }
    return isLost(kind, second) ? at + 10 : -1;
  }

  private long packets(List<Kind> kinds, int second, Collection<Edit> undone) {
    return kinds.stream()
        .mapToLong(kind -> history.load.get(kind) / 2L * lost(kind, second, undone))
        .sum();
  }

  private boolean isLost(Kind kind, int second) {
    return lost(kind, second) > 0;
  }

  private int lost(Kind kind, int second) {
    return lost(kind, second, List.of());
  }

  /** In halves. */
  private int lost(Kind kind, int second, Collection<Edit> undone) {
    return history.drops(kind, history.linesAt(second, undone), second).size();
  }

  /** Whether a loss can be that of these packets then. Its headers are only those of its end. */
  private static boolean has(Loss loss, Kind kind, int second) {
    return (loss.began() == null || second(loss.began()) <= second)
        && second <= moment(loss)
        && (second < END - 10 || covers(loss, kind));
  }

  private static boolean covers(Loss loss, Kind kind) {
    return loss.headers().isEmpty() || loss.headers().stream().anyMatch(each -> covers(each, kind));
  }

  private static boolean covers(String headers, Kind kind) {
    List<String> words = List.of(headers.split(",? ", -1));
    boolean named = words.contains(String.valueOf(kind.port()));
    return Prefix.parse(words.get(2)).contains(kind.address())
        && (words.size() == 3 || named != words.contains("but"));
  }

  private static int moment(Loss loss) {
    return loss.ended() == null ? END - 1 : second(loss.ended()) - 1;
  }

  static int second(Instant time) {
    return (int) ((Times.of(time) - Times.of(instant(0))) / Times.SECOND);
  }
}
