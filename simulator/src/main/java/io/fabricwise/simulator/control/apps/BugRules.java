package io.fabricwise.simulator.control.apps;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.fabricwise.model.Prefix;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.lang.Printer;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.rules.lang.RuleException;
import io.fabricwise.simulator.control.config.ConfigSyntax;
import io.fabricwise.simulator.control.config.LineEdits;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Bug;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Match;
import io.fabricwise.simulator.scenario.Names;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioException;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.scenario.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Writes the text of a rule that a scenario's bugs change: as version 1.0 has it, and with any of
 * those bugs. Each is a small stateful rule, because a new text for a fan-out rule would make the
 * engine enumerate every route in the fabric.
 */
public final class BugRules {
  private static final int MAX_LISTED_RACKS = 8;

  /** A bug with the deploy that brings it. {@code window} names its {@code schedule} tuple. */
  public record Planted(Change change, Bug bug, String window) {
    boolean timed() {
      return !bug.during().equals(Span.ALWAYS);
    }
  }

  private final Scenario scenario;
  private final Fabric fabric;
  private final LineEdits edits;
  private final String app;

  BugRules(Scenario scenario, Fabric fabric, LineEdits edits, String app) {
    this.scenario = scenario;
    this.fabric = fabric;
    this.edits = edits;
    this.app = app;
  }

  /** The statement whose rules the bug works through. */
  String statement(Bug bug) {
    return switch (bug.effect()) {
      case Bug.OmitsRoute _, Bug.WrongNextHop _, Bug.Rewrite _ -> "override";
      case Bug.KeepsDeadMember _ -> "trust";
      case Bug.WidensMatch widens -> ConfigSyntax.keyword(edits.written(widens.of()).statement());
      case Bug.ReplaysRemovedLine replays ->
          ConfigSyntax.keyword(edits.written(replays.of()).statement());
    };
  }

  Rule read(String statement) {
    return generated(
        "read_" + statement, "%s :- %s", intent(statement), line(statement, Printer.quoted(app)));
  }

  /** Remembers lines, so that the app can restore its state after a failover. */
  Rule save(String statement, Set<String> apps) {
    String files = apps.stream().map(Printer::quoted).collect(joining(", ", "[", "]"));
    Rule rule =
        generated(
            "save_" + statement,
            "%s :- App in %s, %s",
            held(statement, "saved"),
            files,
            line(statement, "App"));
    return new Rule(rule.name(), true, rule.head(), rule.body(), rule.at());
  }

  /** The rule before any bug. */
  Rule sound(Bug bug) {
    String statement = statement(bug);
    Rule rule =
        switch (bug.effect()) {
          case Bug.WidensMatch _ -> read(statement);
          case Bug.ReplaysRemovedLine _ ->
              generated(
                  bug.rule(),
                  "%s :- %s, failover(%s, _, _), %s",
                  intent(statement),
                  held(statement, "saved"),
                  here(),
                  line(statement, Printer.quoted(app)));
          case Bug.OmitsRoute _, Bug.WrongNextHop _, Bug.KeepsDeadMember _, Bug.Rewrite _ ->
              Schema.rules("statements/" + statement, app).getFirst();
        };
    return renamed(rule, bug.rule());
  }

  /** The rule with these bugs, which share its name and their statement, oldest first. */
  Rule faulty(List<Planted> bugs) {
    Bug last = bugs.getLast().bug();
    return switch (last.effect()) {
      case Bug.OmitsRoute _, Bug.WrongNextHop _ -> overrides(last.rule(), bugs);
      case Bug.KeepsDeadMember _ ->
          generated(
              last.rule(),
              "trusted(@\"app-topology\", S) :- %sswitch(@\"inventory\", S, _, _, _), %s",
              windows(bugs),
              anyOf(bugs, this::hits));
      case Bug.WidensMatch _ -> widens(last.rule(), statement(last), bugs);
      case Bug.ReplaysRemovedLine _ ->
          generated(
              last.rule(),
              "%s :- %s%s, failover(%s, _, Count), %s, not %s_line(@\"config\", _, %s)",
              intent(statement(last)),
              windows(bugs),
              held(statement(last), "saved"),
              here(),
              anyOf(bugs, this::hits),
              statement(last),
              Schema.variables(statement(last)).replaceAll(", \\w+", ", _"));
      case Bug.Rewrite(String text) -> rewritten(last.rule(), text);
    };
  }

  private Rule rewritten(String name, String text) {
    boolean named = text.matches("(?s)\\s*(keep\\s+)?(\"[^\"]*\"|\\w+)\\s*:[^-].*");
    String whole =
        (named ? "" : "rewritten: ") + text.strip() + (text.strip().endsWith(".") ? "" : ".");
    try {
      return renamed(Schema.rule("the text of " + name, whole), name);
    } catch (RuleException e) {
      throw new ScenarioException("a bug of app " + app + ": " + e.getMessage());
    }
  }

  private Rule overrides(String name, List<Planted> bugs) {
    List<Prefix> prefixes = bugs.stream().flatMap(bug -> prefixes(bug).stream()).toList();
    List<Prefix> racks =
        prefixes.stream().flatMap(prefix -> racksIn(prefix).stream()).distinct().toList();
    boolean listed =
        racks.size() <= MAX_LISTED_RACKS || racks.stream().anyMatch(prefix -> prefix.length() > 24);
    Function<Planted, String> hits =
        bug ->
            listed && bugs.size() == 1
                ? hits(bug)
                : hits(bug)
                    + " && "
                    + anyOf(prefixes(bug), prefix -> "contains(" + prefix + ", P)");
    String via = via(bugs.getFirst());
    for (Planted bug : bugs.subList(1, bugs.size())) {
      via = "if(%s, %s, %s)".formatted(hits.apply(bug), via(bug), via);
    }
    return generated(
        name,
        "override(@\"app-routing\", P, S, Via) :- %sswitch(@\"inventory\", S, _, _, _), %s, %s, Via = %s",
        windows(bugs),
        listed ? "P in " + racks : "rack(@\"inventory\", _, P, _)",
        anyOf(bugs, hits),
        via);
  }

  private List<Prefix> racksIn(Prefix prefix) {
    return prefix.length() >= 24
        ? List.of(prefix)
        : IntStream.range(0, fabric.racks())
            .mapToObj(Addresses::rack)
            .filter(prefix::contains)
            .toList();
  }

  private List<Prefix> prefixes(Planted bug) {
    Match dst =
        bug.bug().effect() instanceof Bug.WrongNextHop wrong
            ? wrong.dst()
            : ((Bug.OmitsRoute) bug.bug().effect()).dst();
    if (!(dst instanceof Match.NamedSet(String set))) {
      return fabric.prefixes(dst);
    }
    List<Prefix> members = new ArrayList<>();
    for (Change change : scenario.changes()) {
      if (change.action()
              instanceof Change.WriteLine(_, _, Statement.SetMember(String name, Match member))
          && name.equals(set)) {
        members.addAll(fabric.prefixes(member));
      }
    }
    return members;
  }

  private static String via(Planted bug) {
    return Printer.quoted(
        bug.bug().effect() instanceof Bug.WrongNextHop wrong ? wrong.via() : "none");
  }

  private Rule widens(String name, String statement, List<Planted> bugs) {
    Declaration declaration = requireNonNull(Schema.line(statement));
    String field = declaration.columnOf("dst") >= 0 ? "Dst" : "Member";
    if (!Schema.variables(statement).contains(field)) {
      throw new ScenarioException("widens_match: a " + statement + " line has no match to widen");
    }
    String compiled = "Written";
    boolean own = true;
    for (Planted bug : bugs) {
      Bug.WidensMatch widens = (Bug.WidensMatch) bug.bug().effect();
      compiled =
          "if(%s, %s, %s)".formatted(hits(bug), Printer.quoted(widens.dst().toString()), compiled);
      own &= edits.place(widens.of()).app().equals(app);
    }
    return generated(
        name,
        "%s :- %s%s, %s%s = %s",
        intent(statement),
        windows(bugs),
        line(statement, own ? Printer.quoted(app) : "App").replace(field, "Written"),
        own ? "" : "App == %s || %s, ".formatted(Printer.quoted(app), anyOf(bugs, this::hits)),
        field,
        compiled);
  }

  /** The condition under which a bug shows, over the switch S or the line's Name. */
  private String hits(Planted planted) {
    String condition =
        switch (planted.bug().effect()) {
          case Bug.OmitsRoute omits -> among(omits.devices());
          case Bug.WrongNextHop wrong -> among(wrong.devices());
          case Bug.KeepsDeadMember keeps -> among(keeps.devices());
          case Bug.WidensMatch widens -> isLine(widens.of());
          case Bug.ReplaysRemovedLine(String of) ->
              isLine(of) + " && Count > " + failoversBefore(planted, of);
          case Bug.Rewrite _ -> throw new IllegalStateException("a rewrite has no condition");
        };
    return planted.timed() ? Schema.variable(planted.window()) + " && " + condition : condition;
  }

  /** A failover restores the line only if it comes after both the deploy and the removal. */
  private long failoversBefore(Planted planted, String of) {
    double since = Math.max(planted.change().at(), edits.removedAt(of));
    return scenario.changes().stream()
        .filter(change -> change.action().equals(new Change.Failover(app)) && change.at() < since)
        .count();
  }

  private String isLine(String changeId) {
    return "Name == " + Printer.quoted(edits.place(changeId).name());
  }

  private static String among(Names devices) {
    return anyOf(devices.patterns(), pattern -> "glob(" + Printer.quoted(pattern) + ", S)");
  }

  private String windows(List<Planted> bugs) {
    return bugs.stream()
        .filter(Planted::timed)
        .map(
            bug ->
                "schedule(%s, \"%s\", %s), "
                    .formatted(here(), bug.window(), Schema.variable(bug.window())))
        .collect(joining());
  }

  private static <T> String anyOf(List<T> items, Function<T, String> condition) {
    return items.isEmpty()
        ? "false"
        : items.stream().map(condition).collect(joining(" || ", "(", ")"));
  }

  private String here() {
    return "@" + Printer.quoted(Schema.device(app));
  }

  private String intent(String statement) {
    return held(statement, "intent");
  }

  private String held(String statement, String as) {
    return "%s_%s(%s, %s)".formatted(statement, as, here(), Schema.variables(statement));
  }

  private static String line(String statement, String app) {
    return "%s_line(@\"config\", %s, %s)".formatted(statement, app, Schema.variables(statement));
  }

  @FormatMethod
  private Rule generated(String name, @FormatString String format, Object... parts) {
    return Schema.rule(
        app + ".rules",
        Printer.quoted(name) + ": " + String.format(Locale.ROOT, format, parts) + ".");
  }

  static Rule renamed(Rule rule, String name) {
    return new Rule(name, rule.keep(), rule.head(), rule.body(), rule.at());
  }
}
