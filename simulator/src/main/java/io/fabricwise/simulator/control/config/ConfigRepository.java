package io.fabricwise.simulator.control.config;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.control.devices.Fact;
import io.fabricwise.simulator.control.devices.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The twelve config files. Every edit is a revision with an author, and is recorded line by line. A
 * removed line is left blank, so that the others keep their numbers. Threads may edit different
 * lines at once.
 */
public final class ConfigRepository {
  private static final List<String> AUTHORS =
      List.of("netops", "provisioning", "rollout", "on-call");

  private final Network network;
  private final String device;
  private final String fileSuffix;
  private final Map<String, Map<Integer, String>> files = new HashMap<>();
  private final AtomicLong revisions = new AtomicLong();
  private @Nullable Revision scripted;

  private record Revision(double seconds, long number, Set<String> lines) {}

  public ConfigRepository(Network network) {
    this(network, Schema.CONFIG, "");
  }

  /** A worker's own files, such as {@code te.3.conf} on {@code config-3}. */
  public ConfigRepository(Network network, int worker) {
    this(network, Schema.CONFIG + "-" + worker, "." + worker);
  }

  private ConfigRepository(Network network, String device, String fileSuffix) {
    this.device = device;
    this.fileSuffix = fileSuffix;
    this.network = network;
    Schema.APPS.forEach(app -> files.put(app, new ConcurrentHashMap<>()));
  }

  public String text(String app) {
    StringBuilder text = new StringBuilder();
    int written = 0;
    for (Map.Entry<Integer, String> line : new TreeMap<>(lines(app)).entrySet()) {
      text.repeat('\n', line.getKey() - written - 1).append(line.getValue()).append('\n');
      written = line.getKey();
    }
    return text.toString();
  }

  public List<Fact> write(String app, int line, String text) {
    return commit(app, Map.of(line, text), _ -> {});
  }

  /** Lines that a scenario edits at one second share a revision, unless it edits one twice. */
  public synchronized List<Fact> writeAt(double seconds, String app, int line, String text) {
    long next = revisions.incrementAndGet();
    String place = app + ":" + line;
    if (scripted == null || scripted.seconds() != seconds || scripted.lines().contains(place)) {
      scripted = new Revision(seconds, next, new HashSet<>());
    }
    scripted.lines().add(place);
    return commit(app, Map.of(line, text), _ -> {}, scripted.number());
  }

  /** Replaces a whole file. Only the lines that differ are recorded. */
  public List<Fact> replace(String app, String text, Consumer<Tuple> check) {
    Map<Integer, String> edits = new TreeMap<>();
    lines(app).keySet().forEach(line -> edits.put(line, ""));
    List<String> lines = ConfigSyntax.lines(text);
    for (int i = 0; i < lines.size(); i++) {
      edits.put(i + 1, lines.get(i));
    }
    return commit(app, edits, check);
  }

  /** Makes all the edits, or none if a line cannot be parsed or fails the check. */
  public List<Fact> commit(String app, Map<Integer, String> edits, Consumer<Tuple> check) {
    return commit(app, edits, check, revisions.incrementAndGet());
  }

  private List<Fact> commit(
      String app, Map<Integer, String> edits, Consumer<Tuple> check, long number) {
    record Edit(int line, String before, String after, @Nullable Tuple tuple) {}
    Map<Integer, String> lines = lines(app);
    String file = Schema.file(app + fileSuffix);
    List<Edit> parsed = new ArrayList<>();
    edits.forEach(
        (line, text) -> {
          String before = lines.getOrDefault(line, "");
          if (!before.equals(text.strip())) {
            Tuple tuple = ConfigSyntax.parse(app, file, line, text);
            if (tuple != null) {
              check.accept(tuple);
            }
            parsed.add(new Edit(line, before, text.strip(), tuple));
          }
        });

    String revision = "r" + number;
    String author = AUTHORS.get((int) (number % AUTHORS.size()));

    List<Fact> facts = new ArrayList<>();
    for (Edit edit : parsed) {
      Tuple old = ConfigSyntax.parse(app, file, edit.line(), edit.before());
      Tuple tuple = edit.tuple();
      if (old != null && (tuple == null || !tuple.key().equals(old.key()))) {
        Source source = new Source.Line(file, edit.line(), revision, author, edit.before());
        facts.add(Fact.delete(network, device, old, source));
      }
      if (tuple != null && !tuple.equals(old)) {
        Source source = new Source.Line(file, edit.line(), revision, author, edit.after());
        facts.add(Fact.insert(network, device, tuple, source));
      }
      lines.compute(edit.line(), (_, _) -> edit.after().isEmpty() ? null : edit.after());
    }
    return facts;
  }

  private Map<Integer, String> lines(String app) {
    return requireNonNull(files.get(app));
  }
}
