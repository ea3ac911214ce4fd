package io.fabricwise.simulator.generator;

import static io.fabricwise.simulator.generator.Draft.lasting;
import static io.fabricwise.simulator.generator.Draft.rack;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Atom;
import io.fabricwise.rules.lang.Builtin;
import io.fabricwise.rules.lang.Expr;
import io.fabricwise.rules.lang.Literal;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.generator.Draft.Hop;
import io.fabricwise.simulator.scenario.Bug;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Incident;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioException;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Bugs that nobody designed: one random slip in one of an app's real rules. */
final class Mutations {
  /** The apps whose rules decide where packets go. */
  static final List<String> APPS =
      List.of(
          "topology",
          "routing",
          "ecmp",
          "drain",
          "acl",
          "tenant",
          "te",
          "loadbalancer",
          "nat",
          "mitigation");

  private static final int TRIES = 40;
  private static final List<List<String>> LOOK_ALIKES =
      List.of(
          List.of("up", "down"),
          List.of("tor", "agg", "spine"),
          List.of("group", "next", "local", "discard"),
          List.of("main", "fallback"));

  private final Draft d;
  private final Rule rule;

  private Mutations(Draft d, Rule rule) {
    this.d = d;
    this.rule = rule;
  }

  /** Most slips hurt nobody, so it draws until one hurts the pair. */
  static void plant(Draft d, Span when, boolean declared) {
    String app = d.any(APPS);
    // The lines behind those rewrites are no changes of the scenario, so the oracle cannot undo
    // them.
    d.rewritesInUse = false;
    giveWork(d, lasting(d.before(when.from())), app);
    Scenario sound = d.scenario();
    List<Rule> rules =
        new Oracle(sound, d.src, d.dst)
            .controllers().firstRules(app).stream().filter(Mutations::isMutable).toList();
    for (int i = 0; i < TRIES; i++) {
      try {
        Rule mutant = new Mutations(d, d.any(rules)).mutant();
        if (hurts(d, sound, app, mutant)) {
          String bug = "rewrite, rule: %s, text: '%s'".formatted(mutant.name(), mutant.text());
          Bugs.deploy(d, when, app, bug, declared);
          return;
        }
      } catch (BadInputException refused) {
        // The rule language turns away many slips, as a compiler would.
      }
    }
    throw new ScenarioException("no slip of app " + app + " hurts the pair");
  }

  /** A port's state stands for the physical link here, and no packet meets a tenant's entries. */
  private static boolean isMutable(Rule rule) {
    return !rule.head().relation().equals("port_down")
        && rule.reads().stream().noneMatch(read -> read.atom().relation().startsWith("tenant_"));
  }

  private static boolean hurts(Draft d, Scenario sound, String app, Rule mutant) {
    var bug = new Bug(mutant.name(), new Bug.Rewrite(mutant.text()), true, Span.ALWAYS);
    var deploy =
        new Change("slip", 100, Seconds.NEVER, new Change.Deploy(app, "2", Optional.of(bug)));
    Scenario faulty =
        sound.withIncidents(List.of(new Incident("", sound.changes(), List.of(deploy), List.of())));
    var oracle = new Oracle(faulty, d.src, d.dst);
    return oracle.waysAt(99).stream().noneMatch(Walk.Way::lost)
        && oracle.waysAt(100).stream().anyMatch(Walk.Way::lost);
  }

  /** Sound config or a failure, which the app's rules handle rightly until they slip. */
  private static void giveWork(Draft d, Span when, String app) {
    Hop hop = d.hop();
    String devices = d.devices();
    String elsewhere = d.tor(d.otherRack());
    switch (app) {
      case "acl" -> {
        d.config(when, app, Lines.permit(devices, "any", rack(d.dst)));
        d.config(when, app, Lines.deny(devices, "any", d.pod(d.dst)));
        d.config(when, app, Lines.deny(elsewhere, "any", "any"));
      }
      case "tenant" -> {
        d.config(when, app, Lines.member("allowed", rack(d.dst)));
        d.config(when, "acl", Lines.permit(devices, "any", "set:allowed"));
        d.config(when, "acl", Lines.deny(devices, "any", d.pod(d.dst)));
      }
      case "te" -> d.config(when, app, Lines.route(hop.from(), rack(d.dst), hop.to()));
      case "mitigation" -> {
        d.config(when, app, Lines.route(elsewhere, rack(d.dst), "discard"));
        d.config(when, app, Lines.route(devices, rack(d.otherRack()), "discard"));
      }
      case "drain" -> d.config(when, app, "drain, device: " + elsewhere);
      case "nat", "loadbalancer" -> {
        var unrouted = Addresses.rack(d.fabric.racks()).host(1);
        var address = Addresses.rack(d.dst).host(Walk.VIP_HOST);
        d.config(
            when,
            app,
            app.equals("nat")
                ? Lines.nat(elsewhere, Addresses.rack(d.dst), unrouted)
                : Lines.vip(elsewhere, address, unrouted));
      }
      default -> {
        if (d.oneIn(2)) {
          d.linkDown(when, hop);
        }
      }
    }
  }

  private Rule mutant() {
    List<Literal> body = new ArrayList<>(rule.body());
    Atom head = rule.head();
    int index = d.random.nextInt(body.size());
    switch (d.random.nextInt(6)) {
      case 0 -> body.remove(index);
      case 1 -> body.set(index, inverse(body.get(index)));
      case 2 -> body.add(exception());
      case 3 -> head = slip(head);
      default -> body.set(index, slip(body.get(index)));
    }
    if (body.isEmpty()) {
      throw new ScenarioException("a rule needs a body");
    }
    return new Rule(rule.name(), rule.keep(), head, body, rule.at());
  }

  private Literal inverse(Literal literal) {
    return switch (literal) {
      case Literal.Match(Atom atom) -> new Literal.Absent(atom, List.of());
      case Literal.Absent absent -> new Literal.Match(absent.atom());
      case Literal.Test(Expr condition) -> new Literal.Test(call(Builtin.NOT, condition));
      default -> literal;
    };
  }

  /** A condition that leaves out one switch, rack or pod. */
  private Literal exception() {
    Expr.Variable variable = d.any(variables());
    Value value =
        switch (variable.name()) {
          case "P", "To" -> Addresses.rack(d.dst);
          case "C", "Pod" -> Value.of("pod-" + d.fabric.pod(d.dst));
          case "Action" -> Value.of("permit");
          case "Member", "Match" -> Value.of(rack(d.dst));
          default -> Value.of(d.onPath());
        };
    return new Literal.Test(call(Builtin.NOT_EQUAL, variable, new Expr.Constant(value, rule.at())));
  }

  private Literal slip(Literal literal) {
    return switch (literal) {
      case Literal.Match(Atom atom) -> new Literal.Match(slip(atom));
      case Literal.Absent absent -> new Literal.Absent(slip(absent.atom()), absent.where());
      case Literal.Assign assign -> new Literal.Assign(assign.target(), slip(assign.value()));
      case Literal.Test(Expr condition) -> new Literal.Test(slip(condition));
      default -> literal;
    };
  }

  private Atom slip(Atom atom) {
    List<Expr> terms = new ArrayList<>(atom.terms());
    int index = d.random.nextInt(1, terms.size());
    terms.set(index, d.oneIn(4) ? new Expr.Wildcard(rule.at()) : slip(terms.get(index)));
    return new Atom(atom.relation(), terms, atom.at());
  }

  /** The wrong variable, a constant that looks alike, or the opposite comparison. */
  private Expr slip(Expr expr) {
    return switch (expr) {
      case Expr.Call call when call.function() == Builtin.EQUAL && d.oneIn(2) ->
          new Expr.Call(Builtin.NOT_EQUAL, call.arguments(), call.at());
      case Expr.Call call when !call.arguments().isEmpty() ->
          new Expr.Call(call.function(), changeOne(call.arguments(), this::slip), call.at());
      case Expr.Constant(Value.Text(String text), _) ->
          LOOK_ALIKES.stream()
              .filter(words -> words.contains(text))
              .<Expr>map(words -> new Expr.Constant(Value.of(d.any(words)), rule.at()))
              .findFirst()
              .orElse(expr);
      default -> d.any(variables());
    };
  }

  private List<Expr> changeOne(List<Expr> all, UnaryOperator<Expr> change) {
    List<Expr> changed = new ArrayList<>(all);
    int index = d.random.nextInt(all.size());
    changed.set(index, change.apply(all.get(index)));
    return changed;
  }

  private List<Expr.Variable> variables() {
    return Stream.concat(Stream.of(rule.head()), rule.reads().stream().map(Literal.Reads::atom))
        .flatMap(atom -> atom.terms().stream())
        .flatMap(term -> term.variables().stream())
        .distinct()
        .map(name -> new Expr.Variable(name, rule.at()))
        .toList();
  }

  private Expr call(Builtin function, Expr... arguments) {
    return new Expr.Call(function, List.of(arguments), rule.at());
  }
}
