package io.fabricwise.diagnosis.laws;

import java.util.List;

/**
 * The program of a {@link Story}'s one app, and the texts that later versions may give its rules.
 */
final class Rules {
  static final String DECLARATIONS =
      """
      relation switch(name: text | role: text).
      relation serial(name: text | number: text).
      relation cable(leaf: text, spine: text).
      relation rack(rack: int, prefix: prefix | switch: text).
      relation link_down(a: text, b: text).
      relation drain(switch: text).
      relation filter(name: text | on: text, dst: prefix, port: int, priority: int, action: text).
      relation block(name: text | dst: prefix).
      relation exempt(name: text | switch: text).
      relation pin(name: text | on: text, dst: prefix, action: text, via: text).
      relation nat(name: text | on: text, dst: prefix, to: prefix).
      relation usable(leaf: text, spine: text).
      output member(group: text, next: text).
      output route(table: text, dst: prefix, name: text | action: text, via: text).
      output rewrite(name: text, dst: prefix | to: prefix).
      output acl(name: text, priority: int, src: prefix, dst: prefix, port: int | action: text).
      """;

  private static final String USE =
      "use: usable(@\"app\", L, S) :- cable(@\"inventory\", L, S), not drain(@\"config\", S)";
  private static final String SPREAD =
      "spread: member(@S, M, N) :- usable(@\"app\", S, N), usable(@\"app\", M, N), S != M";
  private static final String SPINES =
      """
      spines: route(@S, "main", P, "app", "next", L) :- rack(@"inventory", _, P, L), \
      switch(@"inventory", S, "spine")""";
  private static final String BLOCKS =
      """
      blocks: acl(@S, N, 300, 0.0.0.0/0, P, 0, "deny") :- block(@"config", N, P), \
      switch(@"inventory", S, "spine"), not exempt(@"config", _, S)""";

  static final List<String> FIRST =
      List.of(
          USE + ", not link_down(@\"monitor\", L, S).",
          SPREAD + ".",
          SPINES + ".",
          BLOCKS + ".",
          """
          leaves: route(@S, "main", P, "app", X, V) :- rack(@"inventory", _, P, L), \
          switch(@"inventory", S, "leaf"), X = if(S == L, "local", "group"), V = if(S == L, "", L).""",
          """
          filters: acl(@S, N, R, 0.0.0.0/0, P, T, A) :- filter(@"config", N, S, P, T, R, A).""",
          """
          pins: route(@S, "pinned", P, N, A, V) :- pin(@"config", N, S, P, A, V).""",
          """
          nats: rewrite(@S, N, P, T) :- nat(@"config", N, S, P, T).""");

  /** Some do harm at once, some beside another change, and some never. */
  static final List<String> LATER =
      List.of(
          USE + ".",
          SPREAD + ", M != \"leaf-2\".",
          SPREAD + ", M != \"leaf-1\".",
          SPREAD + ", N != \"spine-2\".",
          SPINES + ", S in [\"spine-1\", \"spine-3\"].",
          SPINES + ", L != \"leaf-3\".",
          BLOCKS + ", S in [\"spine-2\", \"spine-3\"].");

  private Rules() {}

  static String nameOf(String rule) {
    return rule.substring(0, rule.indexOf(':'));
  }

  static String first(String name) {
    return FIRST.stream().filter(rule -> nameOf(rule).equals(name)).findFirst().orElseThrow();
  }

  /** It derives the same, but reads what no two switches share, so no replay is another's. */
  static String unshared(String rule) {
    return rule.contains("(@S,")
        ? rule.replaceFirst("\\.$", ", serial(@\"inventory\", S, Z), Z != \"\".")
        : rule;
  }
}
