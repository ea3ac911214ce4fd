package io.fabricwise.simulator.control;

import com.google.errorprone.annotations.FormatMethod;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A few random changes on the paths from one rack to another, any of which can be left out. */
final class RandomIncident {
  static final double END_SECONDS = 60;

  private static final String NEVER = "99";

  final int src;
  final int dst;
  final String head;

  /** YAML for each change by id, with a place for its time. */
  final Map<String, String> changes = new LinkedHashMap<>();

  private final Map<String, String> times = new HashMap<>();
  private final Random random;
  private final Fabric fabric;
  private final Rehearsal healthy;
  private final List<String> path = new ArrayList<>();
  private final List<Integer> slots = new ArrayList<>(IntStream.range(1, 25).boxed().toList());
  private final Set<String> deployed = new HashSet<>();
  private final Set<Set<String>> failed = new HashSet<>();
  private boolean announced;

  RandomIncident(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    head =
        """
        fabric:
          pod_groups: [{pods: 4, tors_per_pod: 2, planes: [0, 1]}]
          spines_per_plane: [2, %d]
          %s
          converge_ms: 100
        tables: {computed_routes: %s}
        """
            .formatted(
                pick(List.of(1, 2)),
                pick(List.of("", "", "", "zones: 2\n  cores_per_plane: [1, 2]")),
                pick(List.of("per_rack", "per_pod")));
    healthy = Rehearsal.of(head);
    fabric = healthy.fabric;
    src = random.nextInt(8);
    dst = (src + 1 + random.nextInt(7)) % 8;
    Collections.shuffle(slots, random);
    for (int faults = 1 + random.nextInt(3); faults > 0; faults--) {
      choosePath();
      addFault();
    }
    for (int decoys = random.nextInt(3); decoys > 0; decoys--) {
      choosePath();
      addDecoy();
    }
  }

  /** Plays all but some of the changes. */
  Rehearsal without(Set<String> ids) {
    return Rehearsal.of(head, lines(ids));
  }

  /** Has a change undone shortly before the end, unless it is undone already. */
  void repair(String id) {
    times.compute(id, (_, at) -> at.contains("until") ? at : at + ", until: " + (END_SECONDS - 4));
  }

  String[] lines(Set<String> omitted) {
    return changes.keySet().stream()
        .map(
            id ->
                "{id: %s, at: %s, %s}"
                    .formatted(id, omitted.contains(id) ? NEVER : times.get(id), changes.get(id)))
        .toArray(String[]::new);
  }

  boolean isDeliveredWithout(Set<String> ids) {
    Rehearsal run = without(ids).at(END_SECONDS);
    Prefix rack = Addresses.rack(dst);
    return run.log(fabric.name(src)).on
        && Stream.of(rack.host(1), rack.host(200))
            .flatMap(host -> Stream.of(run.ends(src, host, 443), run.ends(src, host, 5432)))
            .allMatch(Set.of("delivered@tor-" + dst)::equals);
  }

  private void choosePath() {
    path.clear();
    for (String at = fabric.name(src); !at.startsWith("!"); ) {
      path.add(at);
      at = pick(healthy.log(at).nextHops(Addresses.rack(dst).host(1)).stream().sorted().toList());
    }
  }

  private void addFault() {
    int hop = random.nextInt(path.size() - 1);
    String here = path.get(hop);
    String next = path.get(hop + 1);
    String link = "[%s, %s]".formatted(here, next);
    switch (random.nextInt(16)) {
      case 0 -> deny(match());
      case 1 -> line("route, devices: %s, dst: '%s', via: discard", devices(), match());
      case 2 -> announce(pick(List.of("none", "none", "tor-" + random.nextInt(8))));
      case 3 -> {
        line("route, devices: %s, dst: 'rack:%d', via: %s", here, dst, next);
        cut(link, next);
      }
      case 4 -> line("route, devices: %s, dst: '%s', via: %s", next, match(), here);
      case 5 -> {
        String set = "s" + changes.size();
        deny("set:" + set);
        line("set_member, set: %s, member: '%s'", set, match());
      }
      case 6 -> bug("omits_route, devices: %s, dst: 'rack:%d'", devices(), dst);
      case 7 -> bug("wrong_next_hop, devices: %s, dst: 'rack:%d', via: %s", next, dst, here);
      case 8 -> {
        bug("keeps_dead_member, devices: %s", here);
        add("kind: link_down, links: [%s]", link);
      }
      case 9 -> bug("widens_match, of: %s, dst: any", deny("rack:" + (dst ^ 1)));
      case 10 -> {
        for (int agg : fabric.above(pick(List.of(src, dst)))) {
          cut(
              "[tor-%d, %s]".formatted(fabric.linked(src, agg) ? src : dst, fabric.name(agg)),
              fabric.name(agg));
        }
      }
      case 11 -> replayedLine();
      case 12 -> {
        line("import_routes, devices: %s", here);
        cut("[%s, tor-%d]".formatted(path.get(path.size() - 2), dst), path.get(path.size() - 2));
      }
      case 13 ->
          line(
              "route, devices: %s, dst: 'pod:%d', via: %s",
              devices(), dst / 2, pick(List.of("discard", here)));
      default -> mutation();
    }
  }

  private void addDecoy() {
    String device = pick(path.subList(1, path.size() - 1));
    switch (random.nextInt(6)) {
      case 0 -> line("qos, devices: %s, dst: 'rack:%d'", device, dst);
      case 1 -> line("drain, device: %s", device);
      case 2 -> add("kind: link_down, links: [[%s, tor-%d]]", path.get(path.size() - 2), dst);
      case 3 ->
          add(
              "kind: app_failover, app: %s",
              pick(Schema.APPS.stream().filter(app -> !deployed.contains(app)).toList()));
      case 4 -> deny("rack:" + (dst ^ 1));
      default ->
          add("kind: app_deploy, app: %s, version: '2.%d'", pick(Schema.APPS), changes.size());
    }
  }

  private String deny(String match) {
    return line(
        "acl, devices: %s, priority: 500, action: deny, src: '%s', dst: '%s'%s",
        devices(),
        pick(List.of("any", "rack:" + src)),
        match,
        pick(List.of("", "", ", port: 5432")));
  }

  private void announce(String home) {
    if (!announced) {
      announced = true;
      line("announce, rack: %d, home: %s", dst, home);
    }
  }

  private void cut(String link, String far) {
    switch (random.nextInt(far.startsWith("tor") ? 2 : 4)) {
      case 0 -> add("kind: link_down, links: [%s]", link);
      case 1 -> line("shutdown, link: %s", link);
      case 2 -> line("drain, device: %s", far);
      default -> add("kind: switch_down, devices: %s", far);
    }
  }

  private void replayedLine() {
    String line = deny(match());
    times.put(line, "0.2, until: 0.7");
    String app = freshApp(_ -> true);
    deploy(app, "replays_removed_line, rule: restore, of: " + line);
    times.put(add("kind: app_failover, app: %s", app), String.valueOf(51 + changes.size() / 10.0));
  }

  /** Gives one of the apps' own rules another condition, or takes an absence from it. */
  private void mutation() {
    List<Rehearsal.Entry> rules =
        healthy.records.stream()
            .filter(entry -> entry.tuple().relation().equals(Relations.RULE))
            .filter(entry -> entry.id().device().matches("app-(routing|ecmp|topology)"))
            .filter(entry -> !deployed.contains(entry.id().device().substring(4)))
            .filter(entry -> !entry.tuple().text("text").matches("(?s).*(tenant|port_down).*"))
            .filter(entry -> entry.tuple().text("text").matches("(?s).*\\b[SATN]\\b.*"))
            .toList();
    if (rules.isEmpty()) {
      return;
    }
    Rehearsal.Entry rule = pick(rules);
    String text = rule.tuple().text("text");
    String variable =
        pick(
            Stream.of("S", "A", "T", "N")
                .filter(name -> text.matches("(?s).*\\b" + name + "\\b.*"))
                .toList());
    String mutated =
        random.nextInt(4) == 0 && text.contains(", not ")
            ? text.replaceFirst(", not \\w+\\([^)]*\\)", "")
            : text.replaceFirst(
                "\\.$", ", !glob(\"%s\", %s).".formatted(devices().replace("'", ""), variable));
    String app = rule.id().device().substring(4);
    deployed.add(app);
    deploy(app, "rewrite, rule: %s, text: '%s'".formatted(rule.tuple().text("name"), mutated));
  }

  @FormatMethod
  private void bug(String format, Object... parts) {
    deploy(freshApp(_ -> true), format.formatted(parts) + ", rule: r" + changes.size());
  }

  private String freshApp(Predicate<String> fit) {
    String app =
        pick(Schema.APPS.stream().filter(fit).filter(each -> !deployed.contains(each)).toList());
    deployed.add(app);
    return app;
  }

  private void deploy(String app, String bug) {
    add(
        "kind: app_deploy, app: %s, version: '1.%d', bug: {type: %s, declared: %s}",
        app, changes.size() + 1, bug, random.nextInt(3) > 0);
  }

  @FormatMethod
  private String line(String format, Object... parts) {
    return add(
        "kind: config, file: %s.conf, line: %d, stmt: {type: %s}",
        pick(Schema.APPS), changes.size() + 1, format.formatted(parts));
  }

  @FormatMethod
  private String add(String format, Object... parts) {
    String id = "c" + changes.size();
    String change = format.formatted(parts);
    // A part that fails while it is down makes no second event.
    boolean repeated =
        change.contains("_down") && !failed.add(new TreeSet<>(List.of(change.split("[^\\w-]+"))));
    changes.put(id, repeated ? "kind: traffic_stop, src: any, dst: any" : change);
    times.put(id, String.valueOf(2 * slots.removeLast()));
    return id;
  }

  private String devices() {
    String device = pick(path);
    return random.nextInt(3) > 0 || device.startsWith("tor")
        ? device
        : "'" + device.replaceFirst("\\d+$", "*") + "'";
  }

  private String match() {
    return pick(List.of("rack:" + dst, "rack:" + dst, "rack:" + dst + "/hi", "pod:" + dst / 2));
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  @Override
  public String toString() {
    return "%d to %d\n%s%s".formatted(src, dst, head, String.join("\n", lines(Set.of())));
  }
}
