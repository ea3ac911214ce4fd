package io.fabricwise.simulator.control.config;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Prefix;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.fabric.Role;
import io.fabricwise.simulator.scenario.ChangeRate;
import io.fabricwise.simulator.scenario.Match;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Tables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Writes the first revision of the config: announcements, and padding to the scenario's sizes. */
public final class FirstConfig {
  private static final int LINES_PER_SLICE = 2;
  private static final int MIN_TAGS_PER_SLICE = 16;
  private static final List<String> ROUTE_APPS =
      List.of("tenant", "te", "tenant", "routing", "te", "tenant");
  static final List<String> ACL_APPS = List.of("acl", "mitigation", "acl", "acl");

  private final Scenario scenario;
  private final Fabric fabric;
  private final Set<LineEdits.Place> reserved;
  private final SplittableRandom random;
  private final Preferences preferences;
  private final Map<String, Map<Integer, String>> files = new LinkedHashMap<>();
  private final Map<String, Integer> lastLines = new HashMap<>();
  private final List<BackgroundLine> background = new ArrayList<>();

  private FirstConfig(Scenario scenario, Fabric fabric, Set<LineEdits.Place> reserved, long seed) {
    this.scenario = scenario;
    this.fabric = fabric;
    this.reserved = reserved;
    random = new SplittableRandom(seed);
    preferences = new Preferences(scenario, fabric);
    Schema.APPS.forEach(app -> files.put(app, new TreeMap<>()));
  }

  /** The files that a scenario's changes edit. They also hold an only worker's lines. */
  public static FirstConfig shared(
      Scenario scenario, Fabric fabric, Division division, LineEdits edits) {
    var first = new FirstConfig(scenario, fabric, edits.first().keySet(), scenario.seed());
    edits.first().forEach((place, text) -> first.file(place.app()).put(place.line(), text));
    for (int rack = 0; rack < fabric.racks(); rack++) {
      if (!edits.announces(rack)) {
        first
            .file("routing")
            .put(first.nextLine("routing"), ConfigSyntax.announcement(rack, fabric.name(rack)));
      }
    }
    if (!division.divided()) {
      first.addWorker(division, 0);
    }
    return first;
  }

  /** The files of one of several workers. */
  public static FirstConfig ofWorker(
      Scenario scenario, Fabric fabric, Division division, int worker) {
    var first =
        new FirstConfig(
            scenario, fabric, Set.of(), new SplittableRandom(scenario.seed() + worker).nextLong());
    first.addWorker(division, worker);
    return first;
  }

  /** One line of each kind that each slice has, which stand for the lines of all workers. */
  public static List<BackgroundLine> samples(Scenario scenario, Fabric fabric, Division division) {
    var first = new FirstConfig(scenario, fabric, Set.of(), scenario.seed());
    for (Slices.Slice slice : division.slices()) {
      first.tenantApps(slice).stream().distinct().forEach(app -> first.addTenant(app, slice));
      first.addPreferences(slice, 1);
      if (first.isTagged(slice)) {
        first.add(new BackgroundLine.Tag(first.nextLine("routing"), slice, Addresses.rack(0)));
      }
    }
    return first.background;
  }

  private void addWorker(Division division, int worker) {
    List<Slices.Slice> slices =
        division.slices().stream().filter(slice -> slice.worker() == worker).toList();
    slices.forEach(slice -> tenantApps(slice).forEach(app -> addTenant(app, slice)));
    slices.forEach(slice -> addPreferences(slice, slice.switches().size()));
    addTags(
        slices.stream().filter(this::isTagged).toList(),
        (int) division.slices().stream().filter(this::isTagged).count());
    int lines = Math.ceilDiv(scenario.tables().configLinesPerApp(), division.workers());
    for (String app : Schema.APPS) {
      for (int line = nextLine(app); line <= lines; line = nextLine(app)) {
        file(app).put(line, "label text=tenant-" + random.nextInt(100_000));
      }
    }
  }

  private boolean isTagged(Slices.Slice slice) {
    return scenario.changeRate().inUseShare() > 0 && slice.role() != Role.TOR;
  }

  /** Each app's lines, by number. */
  public Map<String, Map<Integer, String>> files() {
    return files;
  }

  public List<BackgroundLine> background() {
    return background;
  }

  /** The app of each of the slice's tenant lines. */
  private List<String> tenantApps(Slices.Slice slice) {
    Tables tables = scenario.tables();
    ChangeRate rate = scenario.changeRate();
    List<String> apps = new ArrayList<>();
    int preferred = preferences.hasChoice(slice.switches().getFirst()) ? 1 : 0;
    for (int i = computedRoutes(slice) + preferred; i < size(tables.routes(), slice.role()); i++) {
      apps.add(ROUTE_APPS.get(apps.size() % ROUTE_APPS.size()));
    }
    for (int i = 0; i < size(tables.aclEntries(), slice.role()); i++) {
      apps.add(ACL_APPS.get(i % ACL_APPS.size()));
    }
    boolean busy =
        !rate.phases().isEmpty()
            || !rate.bursts().isEmpty()
            || !rate.history().equals(ChangeRate.Past.NONE);
    for (String app : busy ? Schema.APPS : List.<String>of()) {
      // The sizes of the route and ACL tables are given, so only a hot app may add to them.
      if (!ROUTE_APPS.contains(app) && !ACL_APPS.contains(app)) {
        apps.addAll(Collections.nCopies(LINES_PER_SLICE, app));
      } else if (!apps.contains(app)
          && rate.hot().stream().anyMatch(hot -> Background.isApp(hot, app))) {
        apps.add(app);
      }
    }
    return apps;
  }

  private void addTenant(String app, Slices.Slice slice) {
    add(new BackgroundLine.Tenant(app, nextLine(app), slice, fabric.pods(), random));
  }

  private void addPreferences(Slices.Slice slice, int most) {
    slice.switches().stream()
        .filter(preferences::hasChoice)
        .limit(most)
        .forEach(
            device ->
                add(
                    new BackgroundLine.Preference(
                        nextLine("te"), slice, device, preferences, random.nextLong())));
  }

  private int computedRoutes(Slices.Slice slice) {
    if (!scenario.tables().perPod()) {
      return fabric.racks();
    }
    int pod = fabric.pod(slice.switches().getFirst());
    return summaries().size()
        + (pod == Fabric.NONE
            ? 0
            : fabric.racksIn(pod) - fabric.prefixes(new Match.Pod(pod)).size());
  }

  private List<Prefix> summaries() {
    return IntStream.range(0, fabric.pods())
        .boxed()
        .flatMap(pod -> fabric.prefixes(new Match.Pod(pod)).stream())
        .toList();
  }

  /**
   * Above the ToRs nearly every computed route carries traffic. Tags take up to half of the file.
   */
  private void addTags(List<Slices.Slice> slices, int taggedSlices) {
    List<Prefix> routes =
        new ArrayList<>(
            scenario.tables().perPod()
                ? summaries()
                : IntStream.range(0, fabric.racks()).mapToObj(Addresses::rack).toList());
    for (Slices.Slice slice : slices) {
      int count =
          Math.max(MIN_TAGS_PER_SLICE, scenario.tables().configLinesPerApp() / 2 / taggedSlices);
      Collections.shuffle(routes, random);
      routes.stream()
          .limit(count)
          .forEach(route -> add(new BackgroundLine.Tag(nextLine("routing"), slice, route)));
    }
  }

  private static int size(Tables.PerTier sizes, Role role) {
    return switch (role) {
      case TOR -> sizes.tor();
      case AGG -> sizes.agg();
      case SPINE -> sizes.spine();
      case CORE -> sizes.core();
    };
  }

  private void add(BackgroundLine line) {
    file(line.app()).put(line.number(), line.text());
    background.add(line);
  }

  private int nextLine(String app) {
    int line;
    do {
      line = lastLines.merge(app, 1, Integer::sum);
    } while (reserved.contains(new LineEdits.Place(app, line)));
    return line;
  }

  private Map<Integer, String> file(String app) {
    return requireNonNull(files.get(app));
  }
}
