package io.fabricwise.diagnosis;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The versions of an app that denies what lines block, and routes to what they announce. Each
 * refactoring takes one or more versions, none of which changes any packet's fate.
 */
final class RefactoredApp {
  /** One of the app's two jobs: from a kind of line to an entry, directly or through a helper. */
  private final class Job {
    final String input;
    final String entry;
    final List<String> names = new ArrayList<>(List.of(name()));
    String excluded;
    String helper = "";
    boolean readsHelper;
    int number = 100;

    Job(String input, String excluded, String entry) {
      this.input = input;
      this.excluded = excluded;
      this.entry = entry;
    }

    String text() {
      String lines = "%s(@\"config\", N), N != \"%s\"".formatted(input, excluded);
      String held = "held_%s(@\"app\", N)".formatted(input);
      StringBuilder text = new StringBuilder("relation %s(name: text).\n".formatted(input));
      if (!helper.isEmpty()) {
        text.append("relation held_%s(name: text).\n".formatted(input));
        text.append("%s: %s :- %s.\n".formatted(helper, held, lines));
      }
      String head = entry.replace("NUMBER", "" + number).replace("GROUP", group);
      names.forEach(
          name -> text.append("%s: %s :- %s.\n".formatted(name, head, readsHelper ? held : lines)));
      return text.toString();
    }
  }

  private int named;
  private String group = "g";
  private final List<String> groups = new ArrayList<>(List.of(group));
  private final Job denying =
      new Job("block", "audit", "acl(@\"tor-2\", N, NUMBER, 0.0.0.0/0, 10.0.2.0/24, 0, \"deny\")");
  private final Job routing =
      new Job(
          "site",
          "none",
          "route(@\"tor-0\", \"pinned\", 10.0.2.0/24, \"nNUMBER\", \"group\", \"GROUP\")");

  /** Without the route and its group, the packets meet a discard. */
  String text() {
    StringBuilder text =
        new StringBuilder(
            """
            relation cable(name: text).
            output member(group: text, next: text).
            sink: route(@"tor-0", "main", 10.0.2.0/24, "a", "discard", "") :- cable(@"config", _).
            """);
    for (String each : groups) {
      text.append(
          "%s: member(@\"tor-0\", \"%s\", S) :- cable(@\"config\", S).\n".formatted(each, each));
    }
    return text + denying.text() + routing.text();
  }

  void enforceAudits() {
    denying.excluded = "none";
  }

  void leaveOut(String site) {
    routing.excluded = site;
  }

  /** The texts of the versions that it takes. */
  List<String> refactor(Random random) {
    List<String> versions = new ArrayList<>();
    for (Runnable step : steps(random.nextBoolean() ? denying : routing, random)) {
      step.run();
      versions.add(text());
    }
    return random.nextInt(3) == 0 ? List.of(versions.getLast()) : versions;
  }

  private List<Runnable> steps(Job job, Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> List.of(() -> job.number++);
      case 1 -> List.of(() -> job.names.add(name()), job.names::removeFirst);
      case 2 ->
          List.of(() -> groups.add(name()), () -> group = groups.getLast(), groups::removeFirst);
      default ->
          job.readsHelper
              ? List.of(() -> job.readsHelper = false, () -> job.helper = "")
              : List.of(() -> job.helper = name(), () -> job.readsHelper = true);
    };
  }

  private String name() {
    return "r" + ++named;
  }
}
