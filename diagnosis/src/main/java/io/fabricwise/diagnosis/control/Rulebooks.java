package io.fabricwise.diagnosis.control;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fabricwise.diagnosis.read.Cut;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.DeviceMemory;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the apps' declared rules, and keeps them compiled from one question to the next. */
public final class Rulebooks {
  static final List<String> RELATIONS =
      List.of(Relations.DEPLOY, Relations.DECLARATION, Relations.RULE);
  private static final int MAX_RECORDS = 100_000;
  private static final int MAX_APPS = 1_000;

  private final Cache<Said, App> apps =
      Caffeine.newBuilder()
          .maximumWeight(MAX_RECORDS)
          .<Said, App>weigher((said, _) -> 1 + said.records().size())
          .build();
  private final Cache<List<App>, Rulebook> books = Caffeine.newBuilder().maximumSize(64).build();

  private final Cache<Earlier, Rulebook> earlier = Caffeine.newBuilder().maximumSize(64).build();
  private final Cache<String, Running> running =
      Caffeine.newBuilder().maximumSize(MAX_APPS).executor(Runnable::run).build();

  private record Earlier(Rulebook book, long lastChanged) {}

  /** What an app has said, for every moment from a time on until it says more. */
  private record Running(App app, long since, Coverage past) {}

  /** Keyed by content, since the same ids mean other things in another history. */
  private record Said(String device, String app, List<StateRecord> records) {
    @Override
    public int hashCode() {
      return records.isEmpty()
          ? device.hashCode()
          : Objects.hash(records.getLast().id(), records.getLast().time(), records.size());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Said said
          && device.equals(said.device)
          && app.equals(said.app)
          && records.equals(said.records);
    }
  }

  /**
   * @param controllers the app of each controller device
   */
  public Rulebook read(BatchedReads reads, RecordedState moment, Map<String, String> controllers) {
    List<App> all = new ArrayList<>();
    reads.<String>each(
        new TreeSet<>(controllers.keySet()),
        device -> {
          String name = requireNonNull(controllers.get(device));
          Running known = running.getIfPresent(device);
          all.add(
              known != null && known.app().name().equals(name) && holds(known, moment)
                  ? known.app()
                  : read(moment, device, name));
        });
    Rulebook book = books.get(all, Rulebook::new);
    reads.remember(book.records());
    return book;
  }

  private App read(RecordedState moment, String device, String name) {
    List<StateRecord> records = new ArrayList<>();
    moment
        .reads()
        .<String>each(
            RELATIONS,
            relation ->
                records.addAll(
                    moment.versions(new Query(device, relation, KeyFilter.ALL), 0, false)));
    App app = compile(new Said(device, name, records));
    DeviceMemory memory = moment.reads().memory(device, moment.time());
    // An implied removal rests on other devices' records.
    if (memory != null && records.stream().noneMatch(Continuity::isImplied)) {
      Coverage coverage = memory.coverage();
      long since =
          LongStream.concat(
                  RELATIONS.stream().mapToLong(memory::lastChange),
                  coverage.holes().stream().mapToLong(Coverage.Hole::to))
              .reduce(coverage.began(), Math::max);
      Running now = new Running(app, since, coverage);
      if (holds(now, moment) && coverage.hasSamePast(moment.coverageOf(device))) {
        running.put(device, now);
      }
    }
    return app;
  }

  /** A recent record is read each time, since a {@link Cut} has to see what it cites. */
  private static boolean holds(Running known, RecordedState moment) {
    String device = known.app().device();
    if (known.since() > moment.time() - Durations.CLOCK_SKEW) {
      return false;
    }
    for (String relation : RELATIONS) {
      if (!moment.isUnchangedSince(new Query(device, relation, KeyFilter.ALL), known.since())) {
        return false;
      }
    }
    return known.past().hasSamePast(moment.coverageOf(device));
  }

  /** The rules as they stood at an earlier time. */
  Rulebook asOf(Rulebook book, long time) {
    if (book.lastChangedBy(time) == book.lastChangedBy(Long.MAX_VALUE)) {
      return book;
    }
    return earlier.get(new Earlier(book, book.lastChangedBy(time)), _ -> cutAt(book, time));
  }

  private Rulebook cutAt(Rulebook book, long time) {
    List<Said> said = new ArrayList<>();
    for (App app : book.apps()) {
      said.add(
          new Said(
              app.device(),
              app.name(),
              app.records().stream().filter(each -> each.time() <= time).toList()));
    }
    return books.get(said.stream().map(this::compile).toList(), Rulebook::new);
  }

  private App compile(Said said) {
    return apps.get(said, _ -> new App(said.device(), said.app(), said.records()));
  }
}
