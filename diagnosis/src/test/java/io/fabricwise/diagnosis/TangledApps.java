package io.fabricwise.diagnosis;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;

/**
 * The versions of two apps with several jobs. Any number of refactorings are under way at once, and
 * none of their steps changes a packet's fate.
 */
final class TangledApps {
  private static final String ACL = "acl(@\"%s\", VAR, NUMBER, 0.0.0.0/0, 10.0.2.0/24, 0, \"%s\")";
  private static final String ROUTE =
      "route(@\"%s\", \"pinned\", 10.0.2.0/24, \"nNUMBER\", \"%s\", \"%s\")";

  private record Rule(String name, int app, String variable, String idle, int number) {}

  /** From a kind of line to an entry, directly or through a helper. */
  final class Job {
    final String input;
    private final String entry;
    private final List<Rule> rules = new ArrayList<>();
    private final Deque<Runnable> steps = new ArrayDeque<>();
    private String excluded = "audit";
    private String helper = "";
    private boolean readsHelper;
    private boolean mayMove = true;

    Job(String input, int number, String entry) {
      this.input = input;
      this.entry = entry;
      rules.add(new Rule(name(), 0, "N", "", number));
      jobs.add(this);
    }

    void leaveOut(String line) {
      excluded = line;
    }

    void drop() {
      rules.clear();
    }

    void stayInTheFirstApp() {
      mayMove = false;
    }

    private String text(int app) {
      String lines = "%s(@\"config\", VAR), VAR != \"%s\"".formatted(input, excluded);
      String held = "held_%s(@\"app\", VAR)".formatted(input);
      StringBuilder text =
          new StringBuilder(
              "relation %s(name: text).\nrelation held_%s(name: text).\n".formatted(input, input));
      if (app == 0 && !helper.isEmpty()) {
        text.append("%s: %s :- %s.\n".formatted(helper, held, lines).replace("VAR", "N"));
      }
      rules.stream()
          .filter(rule -> rule.app() == app)
          .map(
              rule ->
                  "%s: %s :- %s%s.\n"
                      .formatted(rule.name(), entry, readsHelper ? held : lines, rule.idle())
                      .replace("NUMBER", "" + rule.number())
                      .replace("GROUP", group)
                      .replace("VAR", rule.variable()))
          .forEach(text::append);
      return text.toString();
    }

    private void refactor(Random random) {
      if (steps.isEmpty()) {
        steps.addAll(refactoring(rules.getFirst(), random));
      }
      steps.remove().run();
    }

    private List<Runnable> refactoring(Rule old, Random random) {
      String variable = random.nextInt(3) == 0 ? "N" + name() : old.variable();
      String idle = random.nextInt(3) == 0 ? ", VAR != \"%s\"".formatted(name()) : old.idle();
      int number = old.number() + random.nextInt(2);
      boolean usesGroup = entry.contains("GROUP");
      int kind = random.nextInt(4);
      if (kind == 0) {
        return replacedBy(new Rule(name(), old.app(), variable, idle, number));
      } else if (kind == 1 && usesGroup) {
        return List.of(
            () -> groups.add(name()), () -> group = groups.getLast(), groups::removeFirst);
      } else if (kind == 1 && mayMove && !readsHelper) {
        return replacedBy(new Rule(name(), 1 - old.app(), variable, old.idle(), old.number() + 1));
      } else if (kind == 2 && old.app() == 0) {
        return readsHelper
            ? List.of(() -> readsHelper = false, () -> helper = "")
            : List.of(() -> helper = name(), () -> readsHelper = true);
      }
      return List.of(() -> rules.set(0, new Rule(old.name(), old.app(), variable, idle, number)));
    }

    private List<Runnable> replacedBy(Rule heir) {
      return List.of(() -> rules.add(heir), rules::removeFirst);
    }
  }

  private int named;
  private String group = "g";
  private final List<String> groups = new ArrayList<>(List.of(group));
  private final List<Job> jobs = new ArrayList<>();

  final Job deny = new Job("block", 100, ACL.formatted("tor-2", "deny"));
  final Job otherDeny = new Job("guard", 100, ACL.formatted("tor-2", "deny"));
  final Job permit = new Job("allow", 900, ACL.formatted("tor-2", "permit"));

  /** The packets need each of these to get past a discard. */
  final List<Job> routes =
      List.of(
          new Job("site", 100, ROUTE.formatted("tor-0", "group", "GROUP")),
          new Job("pod", 100, ROUTE.formatted("agg-0-0", "next", "spine-0-0")),
          new Job("plane", 100, ROUTE.formatted("spine-0-0", "next", "agg-1-0")));

  String text(int app) {
    StringBuilder text =
        new StringBuilder(
            """
            relation cable(name: text).
            relation sink(name: text).
            output member(group: text, next: text).
            """);
    if (app == 0) {
      text.append(
          "sink: route(@S, \"main\", 10.0.2.0/24, \"a\", \"discard\", \"\") :- sink(@\"config\", S).\n");
      for (String each : groups) {
        text.append(
            "%s: member(@\"tor-0\", \"%s\", S) :- cable(@\"config\", S).\n".formatted(each, each));
      }
    }
    jobs.forEach(job -> text.append(job.text(app)));
    return text.toString();
  }

  /** Takes a step or two in some of the jobs. */
  void refactor(Random random) {
    for (Job job : jobs) {
      if (!job.rules.isEmpty() && random.nextInt(3) == 0) {
        job.refactor(random);
        if (random.nextBoolean() && job.rules.stream().map(Rule::app).distinct().count() == 1) {
          job.refactor(random);
        }
      }
    }
  }

  /** A rule in other words that stays beside a buggy one would be a bug of its own. */
  void finishRewordings() {
    jobs.stream()
        .filter(job -> job.rules.stream().map(Rule::idle).distinct().count() > 1)
        .forEach(job -> job.steps.remove().run());
  }

  private String name() {
    return "r" + ++named;
  }
}
