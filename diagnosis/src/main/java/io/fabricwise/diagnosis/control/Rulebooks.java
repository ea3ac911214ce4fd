package io.fabricwise.diagnosis.control;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads the apps' declared rules, and keeps them compiled from one question to the next. */
public final class Rulebooks {
  static final List<String> RELATIONS =
      List.of(Relations.DEPLOY, Relations.DECLARATION, Relations.RULE);
  private static final int MAX_RECORDS = 100_000;

  private final Cache<Said, App> apps =
      Caffeine.newBuilder()
          .maximumWeight(MAX_RECORDS)
          .<Said, App>weigher((said, _) -> 1 + said.records().size())
          .build();
  private final Cache<List<App>, Rulebook> books = Caffeine.newBuilder().maximumSize(64).build();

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
    List<Said> said = new ArrayList<>();
    reads.<String>each(
        new TreeSet<>(controllers.keySet()),
        device -> {
          List<StateRecord> records = new ArrayList<>();
          reads.<String>each(
              RELATIONS,
              relation ->
                  records.addAll(
                      moment.versions(new Query(device, relation, KeyFilter.ALL), 0, false)));
          said.add(new Said(device, requireNonNull(controllers.get(device)), records));
        });
    return compile(said);
  }

  /** The rules as they stood at an earlier time. */
  Rulebook asOf(Rulebook book, long time) {
    if (book.lastChanged() <= time) {
      return book;
    }
    List<Said> said = new ArrayList<>();
    for (App app : book.apps()) {
      said.add(
          new Said(
              app.device(),
              app.name(),
              app.records().stream().filter(each -> each.time() <= time).toList()));
    }
    return compile(said);
  }

  private Rulebook compile(List<Said> said) {
    List<App> all =
        said.stream()
            .map(each -> apps.get(each, _ -> new App(each.device(), each.app(), each.records())))
            .toList();
    return books.get(all, Rulebook::new);
  }
}
