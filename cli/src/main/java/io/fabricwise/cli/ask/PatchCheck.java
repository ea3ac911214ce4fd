package io.fabricwise.cli.ask;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import io.fabricwise.adapters.config.ConfigPatch;
import io.fabricwise.adapters.frr.FrrDialect;
import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Relations;
import io.fabricwise.model.answer.CheckResult;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks a patch against the recorded files that it names. A patch does not say which repository it
 * is of. So where several have a file, it is checked in each that it fits, and they must agree.
 */
final class PatchCheck {
  /** One file of the patch, with its statements in each repository that has it. */
  private record Edited(
      ConfigPatch patch, String name, SequencedMap<String, List<Vertex>> recorded) {}

  private final ClusterApi api;
  private final @Nullable String at;

  /** What the recorded files lack. */
  private final List<Missing> missing = new ArrayList<>();

  PatchCheck(ClusterApi api, @Nullable String at) {
    this.api = api;
    this.at = at;
  }

  CheckResult of(byte[] patch) throws IOException, InterruptedException {
    List<ConfigPatch> patches = ConfigPatch.read(patch);
    Listing listed = tuples(Relations.INVENTORY_DEVICE, Relations.REPOSITORY);
    Set<String> repositories = new LinkedHashSet<>();
    listed.records().forEach(each -> repositories.add(String.valueOf(each.key().get("device"))));
    repositories.add("config");
    List<Edited> files = new ArrayList<>();
    SequencedSet<String> rivals = new LinkedHashSet<>();
    for (ConfigPatch each : patches) {
      files.add(find(each, repositories));
      if (files.getLast().recorded().size() > 1) {
        rivals.addAll(files.getLast().recorded().keySet());
      }
    }
    Instant time = listed.window().until();
    return (rivals.isEmpty() ? check(changes(files, ""), time) : agreed(files, rivals, time))
        .alsoMissing(missing);
  }

  private CheckResult agreed(List<Edited> files, SequencedSet<String> rivals, Instant time)
      throws IOException, InterruptedException {
    SequencedMap<String, CheckResult> results = new LinkedHashMap<>();
    List<String> misfits = new ArrayList<>();
    for (String repository : rivals) {
      String changes;
      try {
        changes = changes(files, repository);
      } catch (BadInputException misfit) {
        misfits.add("in %s, %s".formatted(repository, misfit.getMessage()));
        continue;
      }
      results.put(repository, check(changes, time));
    }
    require(!results.isEmpty(), "%s", String.join("; ", misfits));
    require(
        results.values().stream().map(CheckCommand::exitCode).distinct().count() == 1,
        "several repositories have the patch's files, and it does not say which is meant: %s."
            + " Watch their common folder, so that the paths differ",
        results.entrySet().stream()
            .map(it -> "in %s, %s".formatted(it.getKey(), outcome(it.getValue())))
            .collect(joining("; ")));
    return results.firstEntry().getValue();
  }

  private static String outcome(CheckResult result) {
    return result.pairsLost() > 0
        ? result.pairsLost() + " rack pairs would lose packets"
        : result.complete() ? "no pair would lose packets" : "its effect is not known";
  }

  /** A patch may edit only comments. */
  private CheckResult check(String changes, Instant time) throws IOException, InterruptedException {
    return changes.isEmpty()
        ? new CheckResult(List.of(), time, 0, 0, 0, List.of(), List.of())
        : CheckCommand.check(api, changes.getBytes(UTF_8), at);
  }

  /**
   * @param meant the repository of the files that several have
   */
  private String changes(List<Edited> files, String meant)
      throws IOException, InterruptedException {
    StringBuilder changes = new StringBuilder();
    Set<List<String>> seen = new HashSet<>();
    for (Edited file : files) {
      if (file.recorded().isEmpty()) {
        changes.append(file.patch().changes(List.of(), FrrDialect.of(List.of())));
        continue;
      }
      String device =
          file.recorded().containsKey(meant) ? meant : file.recorded().firstEntry().getKey();
      // Each edit is laid over the recorded file, and not over the edit before it.
      require(
          seen.add(List.of(device, file.name())),
          "the patch edits %s twice: give its commits as one, with 'git diff'",
          file.name());
      for (String name : allNames(device, file.name())) {
        List<Vertex> lines =
            name.equals(file.name())
                ? file.recorded().getOrDefault(device, List.of())
                : lines(device, name);
        changes.append(file.patch().changes(lines, FrrDialect.of(lines)));
      }
    }
    return changes.toString();
  }

  private Edited find(ConfigPatch patch, Set<String> repositories)
      throws IOException, InterruptedException {
    SequencedMap<String, List<Vertex>> recorded = new LinkedHashMap<>();
    for (String name : patch.names()) {
      for (String device : repositories) {
        recorded.put(device, lines(device, name));
      }
      recorded.values().removeIf(List::isEmpty);
      if (!recorded.isEmpty()) {
        return new Edited(patch, name, recorded);
      }
    }
    Output.note(
        patch.names().getFirst()
            + " is no watched file. Paths count from the watched folder, as 'git diff"
            + " --relative' gives them there.");
    return new Edited(patch, patch.names().getFirst(), recorded);
  }

  /** Links give a file more names, and each may be another router's. */
  private Set<String> allNames(String device, String file)
      throws IOException, InterruptedException {
    Map<String, String> links = new TreeMap<>();
    for (Vertex link : tuples(device, Relations.FILE_LINK).records()) {
      links.put(String.valueOf(link.key().get("file")), String.valueOf(link.value().get("to")));
    }
    String target = links.getOrDefault(file, file);
    Set<String> names = new TreeSet<>(Maps.filterValues(links, target::equals).keySet());
    names.add(target);
    return names;
  }

  private Listing tuples(String device, String relation) throws IOException, InterruptedException {
    Map<String, String> wanted =
        new TreeMap<>(Map.of("device", device, "relation", relation, "limit", "100000"));
    Optional.ofNullable(at).ifPresent(time -> wanted.put("until", time));
    Listing listed = Target.get(api, "tuples", wanted, Listing.class);
    require(!listed.truncated(), "%s has too many tuples of %s", device, relation);
    missing.addAll(listed.missing());
    return listed;
  }

  private List<Vertex> lines(String device, String name) throws IOException, InterruptedException {
    Map<String, String> wanted =
        new TreeMap<>(Map.of("device", device, "file", name, "around", "1000000"));
    Optional.ofNullable(at).ifPresent(time -> wanted.put("at", time));
    Listing listed = Target.get(api, "lines", wanted, Listing.class);
    if (!listed.records().isEmpty()) {
      missing.addAll(listed.missing());
    }
    return listed.records();
  }
}
