package io.fabricwise.simulator.control.config;

import io.fabricwise.model.Relations;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.hosts.Hosts;
import io.fabricwise.simulator.scenario.Scenario;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How the apps' work is divided among workers. A worker serves some slices: it has their tenant and
 * tag lines, and takes the last step from the apps' tuples to their switches' tables.
 *
 * <p>With several, worker N is the devices {@code config-N} and {@code app-NAME-N}, and what the
 * whole fabric shares is derived once, on {@code app-NAME}. The division depends on the scenario
 * alone, so the history has one shape however many machines run it.
 */
public record Division(int workers, List<Slices.Slice> slices) {
  private static final int SWITCHES_PER_WORKER = 750;
  private static final int DIVIDED_FROM_SWITCHES = 1200;
  private static final double CHANGES_PER_WORKER = 50_000;

  /** Outputs, and what else no rule of the whole fabric reads. */
  private static final Set<String> DERIVED_BY_WORKERS =
      Set.of(
          "tenant_intent",
          "prefer_intent",
          "plan",
          "summary",
          Relations.PORT_DOWN,
          Relations.TABLE_FULL);

  /** A worker's atom, with its relation and the constant device that it is written with. */
  private static final Pattern LOCATED =
      Pattern.compile(
          "\\b(tenant_line|tenant_intent|prefer_line|prefer_intent|tag_line|plan|summary)\\(@\"([\\w-]+)\"");

  public static Division of(Scenario scenario, Fabric fabric) {
    int workers = scenario.tables().appWorkers();
    if (workers == 0) {
      int forSize =
          fabric.size() < DIVIDED_FROM_SWITCHES
              ? 1
              : Math.ceilDiv(fabric.size(), SWITCHES_PER_WORKER);
      int forRate = (int) Math.ceil(scenario.changeRate().peakPerSecond() / CHANGES_PER_WORKER);
      workers = Math.max(forSize, forRate);
    }
    workers = Math.min(workers, fabric.pods());
    return new Division(workers, Slices.of(fabric, scenario.changeRate(), workers));
  }

  public boolean divided() {
    return workers > 1;
  }

  public BitSet switchesOf(int worker) {
    var served = new BitSet();
    slices.stream()
        .filter(slice -> slice.worker() == worker)
        .forEach(slice -> slice.switches().forEach(served::set));
    return served;
  }

  /** Workers and switches are dealt in the same order, so a worker's switches are near it. */
  public int shareOf(int worker, Hosts hosts) {
    return worker * hosts.count() / workers;
  }

  public static boolean isWorkers(Rule rule) {
    String relation = rule.head().relation();
    return DERIVED_BY_WORKERS.contains(relation) || Schema.isOutput(relation);
  }

  /**
   * Moves a rule's atoms to the workers' devices. A slice's, band's or line's name says which
   * worker has it, so a question reads that one, and needs no table to find it.
   */
  public Rule locate(Rule rule) {
    Matcher atoms = LOCATED.matcher(rule.text());
    if (!divided() || !atoms.find()) {
      return rule;
    }
    String worker =
        rule.head().relation().endsWith("_intent")
            ? "at(split(Name, \".\"), 1)"
            : "at(split(%s, \"/\"), 1)"
                .formatted(atoms.group(1).startsWith("tenant") ? "Slice" : "Band");
    Set<String> bindings = new LinkedHashSet<>();
    String text =
        atoms.replaceAll(
            atom -> {
              String variable = atom.group(2).equals(Schema.CONFIG) ? "Repository" : "Worker";
              bindings.add(", %s = concat(\"%s-\", %s)".formatted(variable, atom.group(2), worker));
              return "$1(@" + variable;
            });
    if (text.contains("tag_line(") && !text.contains("band(")) {
      // A replay that asks about one prefix in any band is quicker if it can list the devices.
      bindings.add(", band(@\"inventory\", Band)");
    }
    return Schema.rule(
        rule.name(), text.substring(0, text.lastIndexOf('.')) + String.join("", bindings) + ".");
  }
}
