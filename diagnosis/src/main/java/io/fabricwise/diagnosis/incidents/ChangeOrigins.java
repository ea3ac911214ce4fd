package io.fabricwise.diagnosis.incidents;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Spellings;
import io.fabricwise.diagnosis.read.SwitchChange;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the base changes that set off some changes of switches' tables. */
final class ChangeOrigins {
  /** Few, so that a question's reads never wait long behind these. */
  private static final int READS_AT_ONCE = 512;

  private record Edit(String device, String file, int line, long time) {}

  private ChangeOrigins() {}

  /** Equal for the records of one edit of a line, and for one deploy on all of an app's devices. */
  static Object nameOf(StateRecord origin) {
    return switch (origin.source()) {
      case Source.Line line -> new Edit(origin.device(), line.file(), line.line(), origin.time());
      case Source.Deploy deploy -> deploy;
      case null, default -> origin.id();
    };
  }

  static Object nameOf(RootCause cause) {
    return switch (cause) {
      case RootCause.Config line ->
          new Edit(line.vertex().device(), line.file(), line.line(), Times.of(line.time()));
      case RootCause.Controller bug -> new Source.Deploy(bug.app(), bug.version());
      case RootCause.Event _, RootCause.Entry _ -> cause.vertex();
    };
  }

  /** One for each change, in order. */
  static List<Ancestry.Link> of(History plain, List<SwitchChange> changes) {
    History history = new Spellings(plain);
    List<Ancestry.Link> own = new ArrayList<>(changes.size());
    for (List<SwitchChange> some : Lists.partition(changes, READS_AT_ONCE)) {
      List<Result<StateRecord>> found = history.read(Lists.transform(some, ChangeOrigins::select));
      for (int i = 0; i < some.size(); i++) {
        own.add(recordOf(some.get(i), found.get(i)));
      }
    }
    Map<RecordId, Ancestry.Link> origins = new HashMap<>();
    Ancestry ancestry = new Ancestry(history);
    Multimaps.asMap(Multimaps.index(Ancestry.found(own), ChangeOrigins::citations))
        .values()
        .forEach(alike -> climb(ancestry, alike, origins));
    return own.stream()
        .map(it -> it instanceof Ancestry.Link.To(StateRecord to) ? origins.get(to.id()) : it)
        .toList();
  }

  private static Object citations(StateRecord record) {
    List<Cause> causes = record.causes();
    return causes.isEmpty() ? record.id() : causes;
  }

  /** A key's versions follow each other, so what the first and the last cite, all between do. */
  private static void climb(
      Ancestry ancestry, List<StateRecord> alike, Map<RecordId, Ancestry.Link> origins) {
    List<StateRecord> sorted =
        alike.stream().sorted(Comparator.comparingLong(StateRecord::time)).toList();
    Map<RecordId, Ancestry.Link> outer =
        Origins.byRecord(ancestry, List.of(sorted.getFirst(), sorted.getLast()));
    if (outer.values().stream().distinct().count() == 1) {
      alike.forEach(record -> origins.put(record.id(), outer.values().iterator().next()));
    } else {
      origins.putAll(Origins.byRecord(ancestry, alike));
    }
  }

  private static Ancestry.Link recordOf(SwitchChange change, Result<StateRecord> found) {
    return found.items().reversed().stream()
        .filter(record -> record.time() == change.time())
        .findFirst()
        .<Ancestry.Link>map(Ancestry.Link.To::new)
        .orElseGet(
            () ->
                new Ancestry.Link.Broken(
                    new Missing(
                        change.device(),
                        found
                            .coverage()
                            .unknownDuring(change.time(), change.time())
                            .orElse(Reason.UNRECORDED))));
  }

  private static Read.Select select(SwitchChange change) {
    Tuple.Key key = change.entry().tuple().key();
    return new Read.Select(
        change.device(), key.relation(), KeyFilter.exactly(key), change.time() - 1, change.time());
  }
}
