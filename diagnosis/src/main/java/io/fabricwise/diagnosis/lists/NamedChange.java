package io.fabricwise.diagnosis.lists;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.answer.Window;
import io.fabricwise.model.api.ChangeList;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A change as a user names it: FILE:LINE, or a record's id. */
final class NamedChange {
  /** Lines have no index, so one is looked for this many pages back. */
  private static final int MAX_PAGES = 4;

  /** Both halves of an edit, and what came before them. */
  private static final int LATEST_RECORDS = 3;

  /**
   * @param removed when the line that was named went. A removal lasts until it is put back.
   */
  record Life(Window window, OptionalLong removed) {}

  private final String text;
  private final @Nullable RecordId id;

  private final Restatements restatements;

  NamedChange(String text, Restatements restatements) {
    this.text = text;
    this.restatements = restatements;
    id = text.matches(".+:\\d+") ? null : RecordId.parse(text);
  }

  /** A cause goes by one of its records, and a user may name any. */
  boolean is(RootCause cause) {
    if (id != null) {
      return cause.vertex().equals(id)
          || restatements.sameChange(id).stream()
              .anyMatch(
                  record ->
                      record.id().equals(cause.vertex()) || isByAnotherProcess(record, cause));
    }
    return cause instanceof RootCause.Config named
        && (isAt(named.file(), named.line())
            || restatements.sameChange(cause.vertex()).stream()
                .anyMatch(
                    record ->
                        record.source() instanceof Source.Line line
                            && isAt(line.file(), line.line())));
  }

  /** Whether a base record is one of this change's. */
  boolean is(StateRecord origin) {
    return id != null
        ? restatements.sameChange(id).stream()
            .anyMatch(
                own ->
                    own.id().equals(origin.id())
                        || (own.source() instanceof Source.Deploy deploy
                            && deploy.equals(origin.source())))
        : origin.source() instanceof Source.Line line && is(RootCause.Config.of(origin, line));
  }

  /** The device of this deploy, if it is one of some that an answer takes on trust. */
  Optional<String> among(List<Answer.Untried> untried) {
    if (id == null || untried.isEmpty()) {
      return Optional.empty();
    }
    return restatements.sameChange(id).stream()
        .filter(
            record ->
                untried.stream()
                    .anyMatch(
                        each ->
                            new Source.Deploy(each.app(), each.version()).equals(record.source())))
        .map(StateRecord::device)
        .findFirst();
  }

  private static boolean isByAnotherProcess(StateRecord record, RootCause cause) {
    return cause instanceof RootCause.Controller deploy
        && !record.device().equals(cause.vertex().device())
        && new Source.Deploy(deploy.app(), deploy.version()).equals(record.source());
  }

  private boolean isAt(String file, int line) {
    return ("/" + file + ":" + line).endsWith("/" + text);
  }

  /**
   * When it can have caused loss: from when it was made until it was undone, or now. For a line
   * that is its latest edit, and the one before. Refuses a change that is not recorded.
   *
   * @param lookBack how much to cover of a line's life that may be as long as the records
   */
  Known<Optional<Life>> life(History history, List<String> devices, long lookBack) {
    Known<List<RecordId>> latest = id != null ? Known.fully(List.of(id)) : latest(history, devices);
    if (latest.value().isEmpty()) {
      return new Known<>(Optional.empty(), latest.lacks());
    }
    Ancestry.Link link =
        new Ancestry(history).records(List.of(latest.value().getLast())).getFirst();
    return switch (link) {
      case Ancestry.Link.To(StateRecord record) ->
          life(
              history,
              restatements.sameChange(record.id()).stream().findFirst().orElse(record),
              latest.value(),
              lookBack);
      case Ancestry.Link.Broken(Missing why) -> {
        require(
            why.reason() == Reason.EXPIRED
                || why.reason() == Reason.UNREACHABLE
                || isBehind(history, why.device()),
            "no record %s is known",
            text);
        yield new Known<>(Optional.empty(), List.of(MissingEvidence.of(why)));
      }
    };
  }

  private Known<Optional<Life>> life(
      History history, StateRecord change, List<RecordId> latest, long lookBack) {
    require(
        change.causes().isEmpty() || change.op().isBase(),
        "%s is no change, but follows from one: 'explain' shows which",
        text);
    Result<StateRecord> found =
        history.read(Read.Select.versions(change.device(), change.tuple().key(), change.time()));
    long since = id == null ? editBefore(history, change, latest, lookBack) : change.time();
    long until = Math.max(change.time(), history.now());
    for (StateRecord version : restatements.changesOfKey(change)) {
      if (version.time() > change.time() && version.op().adds() != change.op().adds()) {
        until = Math.min(until, version.time());
      }
    }
    // A line that was there from the start is mostly of interest for what was done to it since.
    boolean original = since <= found.coverage().began() + Durations.TRANSIENT;
    Window window = Window.of(original ? Math.max(since, change.time() - lookBack) : since, until);
    boolean isRemovedLine = id == null && !change.op().adds();
    return Known.fully(
        Optional.of(
            new Life(
                window, isRemovedLine ? OptionalLong.of(change.time()) : OptionalLong.empty())));
  }

  /**
   * An edit may remove one key and add another, and a removed line's number goes to the next line.
   *
   * @param latest the last records with the line's number, in order
   */
  private long editBefore(
      History history, StateRecord change, List<RecordId> latest, long lookBack) {
    List<StateRecord> halves = new ArrayList<>(restatements.sameChange(change.id()));
    halves.add(change);
    Ancestry.found(new Ancestry(history).records(latest)).reversed().stream()
        .filter(record -> !halves.contains(record))
        .findFirst()
        .filter(record -> !record.op().adds() && !record.tuple().key().equals(change.tuple().key()))
        .ifPresent(halves::add);
    long since = change.time();
    for (StateRecord half : halves) {
      long made = Math.min(change.time(), half.time());
      // Adapters record every edit so, and the text before may have been sound for months.
      long earliest = half.tuple().key().equals(change.tuple().key()) ? 0 : made - lookBack;
      since =
          restatements.changesOfKey(half).reversed().stream()
              .mapToLong(StateRecord::time)
              .filter(time -> time < made)
              .limit(1)
              .map(time -> Math.max(time, earliest))
              .reduce(since, Math::min);
    }
    return since;
  }

  private static boolean isBehind(History history, String device) {
    long mark = new Marks(history).mark(device);
    return mark > 0 && mark < history.now() - Durations.PULL_BACK;
  }

  private Known<List<RecordId>> latest(History history, List<String> devices) {
    String next = null;
    for (int page = 1; ; page++) {
      ChangeList found =
          new ChangeSearch(history, devices)
              .withRestatements()
              .find(ChangeFilter.file(text), Instant.EPOCH, null, next, LATEST_RECORDS);
      next = found.next();
      if (!found.records().isEmpty()) {
        return Known.fully(found.records().stream().map(Vertex::id).toList());
      } else if (next == null || page == MAX_PAGES) {
        require(!found.complete(), "no line %s is recorded: 'changes' lists those that are", text);
        return new Known<>(List.of(), found.missing().stream().map(MissingEvidence::of).toList());
      }
    }
  }
}
