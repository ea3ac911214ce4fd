package io.fabricwise.cli.watch;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.answer.IncidentList;
import io.fabricwise.model.answer.IncidentList.Incident;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a receiver once of each incident's beginning, and once of its end. What it has told is kept
 * in a file, so a restart goes on where it stopped. Thread-safe.
 */
final class Announcer {
  private static final int FORMAT = 1;
  private static final Duration WINDOW = Duration.ofMinutes(15);

  /**
   * @param started incidents that had ended by then are no news
   * @param through the end of the last list that has been dealt with
   * @param told the last that was said of each incident, by id
   */
  record State(int watchFormat, Instant started, Instant through, Map<String, Incident> told) {}

  private final Receiver receiver;
  private final @Nullable Path file;
  private volatile @Nullable State state;

  /** The ids in each asker's last list. One node may see an incident before another does. */
  private final SetMultimap<Integer, String> listed = HashMultimap.create();

  /** With no file, it starts afresh each time. */
  Announcer(Receiver receiver, @Nullable Path file) throws IOException {
    this.receiver = receiver;
    this.file = file;
    if (file != null && Files.exists(file)) {
      state = Json.readStored(Files.readAllBytes(file), "watch_format", FORMAT, State.class);
    }
  }

  /** Where the next list must begin, if the default window may leave out what has not been seen. */
  Optional<Instant> since(Instant now) {
    return Optional.ofNullable(state)
        .map(State::through)
        .filter(through -> through.isBefore(now.minus(WINDOW.dividedBy(2))))
        .map(through -> through.minus(WINDOW));
  }

  /** A list that ends before the last one, as a slower node's does, is passed over. */
  synchronized void take(int asker, IncidentList list) throws IOException, InterruptedException {
    listed.replaceValues(asker, Lists.transform(list.incidents(), Incident::id));
    Instant until = list.window().until();
    State known = requireNonNullElse(state, new State(FORMAT, until, until, new TreeMap<>()));
    if (until.isBefore(known.through())) {
      return;
    }
    if (state == null) {
      save(known);
    }
    for (Incident incident : list.incidents()) {
      Incident told = known.told().get(incident.id());
      Instant quietSince = told == null ? known.started() : told.ended();
      Instant ended = incident.ended();
      boolean isNews = quietSince != null && (ended == null || ended.isAfter(quietSince));
      if (isNews) {
        tell(known, incident.endingAt(null));
      }
      if (ended != null && (isNews || quietSince == null)) {
        tell(known, incident);
      }
    }
    for (Incident told : List.copyOf(known.told().values())) {
      // Its loss has other causes now. An incomplete list may only have missed it.
      if (told.ended() == null && list.complete() && !listed.containsValue(told.id())) {
        tell(known, told.endingAt(until));
      }
    }
    known
        .told()
        .values()
        .removeIf(
            it -> it.ended() != null && it.ended().isBefore(until.minus(WINDOW.multipliedBy(2))));
    boolean cutShort = list.missing().stream().anyMatch(it -> it.reason() == Reason.TOO_LARGE);
    save(new State(FORMAT, known.started(), cutShort ? known.through() : until, known.told()));
  }

  /** Keeps the open alerts alive, also while the cluster does not answer. */
  synchronized void remind() throws IOException, InterruptedException {
    State known = state;
    if (known != null) {
      receiver.stillOpen(known.told().values().stream().filter(it -> it.ended() == null).toList());
    }
  }

  private void tell(State known, Incident incident) throws IOException, InterruptedException {
    receiver.send(incident);
    known.told().put(incident.id(), incident);
    save(known);
  }

  private void save(State now) throws IOException {
    state = now;
    if (file != null) {
      PrivateFiles.replace(file, Json.write(now));
    }
  }
}
