package io.fabricwise.simulator.generator;

import static io.fabricwise.simulator.generator.Draft.lasting;
import static io.fabricwise.simulator.generator.Draft.rack;
import static io.fabricwise.simulator.generator.Faults.waiting;

import io.fabricwise.simulator.generator.Draft.Hop;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;

/** Ways to break a draft's pair with the bugs that a scenario can name. */
final class Bugs {
  private Bugs() {}

  /** Deploys a bug under a new rule name. One in three is not declared. */
  static void deploy(Draft d, Span when, String app, String bug) {
    deploy(d, when, app, bug + ", rule: " + d.name("rule"), !d.oneIn(3));
  }

  /** An undeclared bug in the first version leaves no trace of a change, so none is made. */
  static void deploy(Draft d, Span when, String app, String bug, boolean declared) {
    boolean hidden = !declared && when.from() > Seconds.INITIAL && d.leftAlone.add(app);
    d.deploy(when, app, bug + (hidden ? ", declared: false" : ""));
  }

  static void omitRoute(Draft d, Span when) {
    String dst = d.pick(rack(d.dst), rack(d.dst), d.pod(d.dst));
    strike(d, when, "omits_route, devices: '%s', dst: '%s'".formatted(d.devices(), dst));
  }

  static void wrongNextHop(Draft d, Span when) {
    Hop hop = d.hop();
    String via = d.oneIn(2) ? hop.from() : d.any(d.neighbours(hop.to()));
    strike(
        d,
        when,
        "wrong_next_hop, devices: %s, dst: '%s', via: %s".formatted(hop.to(), rack(d.dst), via));
  }

  /** The bug shows at once, or only for a while, and a later version may keep it. */
  private static void strike(Draft d, Span when, String bug) {
    String app = d.usually(d.pick("routing", "routing", "ecmp", "te"));
    if (when.from() > 1 && d.oneIn(4)) {
      String during =
          ", during: [%s, %s]"
              .formatted(Draft.text(when.from()), Draft.text(Math.min(when.to(), 100)));
      deploy(d, lasting(d.time(0.5, when.from())), app, bug + during);
    } else {
      deploy(d, when, app, bug);
      if (when.from() > 1 && when.to() == Seconds.NEVER && d.oneIn(3)) {
        d.deploy(lasting(when.from() + d.time(0.1, 3)), app, "");
      }
    }
  }

  static void keepDeadMember(Draft d, Span when) {
    Hop hop = d.hop();
    boolean deployLast = d.oneIn(4);
    deploy(
        d,
        deployLast ? when : waiting(d, when),
        d.usually(d.pick("ecmp", "topology")),
        "keeps_dead_member, devices: " + hop.from());
    Span failed = deployLast ? waiting(d, when) : when;
    if (d.oneIn(4)) {
      d.change(failed, "switch_down, devices: " + hop.to());
    } else {
      d.linkDown(failed, hop);
    }
  }

  static void widenMatch(Draft d, Span when) {
    boolean acl = !d.oneIn(3);
    String app = d.usually(acl ? "acl" : "mitigation");
    boolean deployLast = d.oneIn(2);
    String other = rack(d.otherRack());
    String line =
        d.config(
            deployLast ? waiting(d, when) : when,
            app,
            acl
                ? Lines.deny(d.devices(), Faults.source(d), other)
                : Lines.route(d.devices(), other, "discard"));
    deploy(
        d,
        deployLast ? when : waiting(d, when),
        app,
        "widens_match, of: %s, dst: '%s'"
            .formatted(line, acl ? d.pick(d.pod(d.dst), "any") : rack(d.dst)));
  }

  static void replayRemovedLine(Draft d, Span when) {
    boolean acl = d.oneIn(2);
    String app = d.usually(acl ? "acl" : "mitigation");
    double removed = d.time(-d.historySeconds + 0.2, when.from() - 0.5);
    String line =
        d.config(
            lasting(d.before(removed)),
            app,
            acl
                ? Lines.deny(d.devices(), Faults.source(d), rack(d.dst))
                : Lines.route(d.devices(), rack(d.dst), "discard"));
    d.remove(lasting(removed), line);
    deploy(d, waiting(d, when), app, "replays_removed_line, of: " + line);
    d.change(lasting(when.from()), "app_failover, app: " + app);
  }
}
