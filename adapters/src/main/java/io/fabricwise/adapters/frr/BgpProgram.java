package io.fabricwise.adapters.frr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import io.fabricwise.rules.lang.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;

/**
 * The rules of bgp.rules, and one more step of them for each hop. A router passes on only its
 * shortest paths, and "no shorter path" is a negation, which a recursive rule may not have.
 */
@SuppressWarnings("InlineFormatString")
final class BgpProgram {
  /** A three-tier Clos fabric has paths of four hops, and of six around failures. */
  private static final int MAX_HOPS = 6;

  private static final String HOP =
      """
      relation path_%1$s(router: text, prefix: prefix, peer: text | as_path: list).
      advertise_%1$s: path_%1$s(@"bgp", R, P, Peer, append(Path, As)) :-
          session(@"bgp", R, Peer, N, M, Refused), path_%2$s(@"bgp", Peer, P, _, Path),
          !(Refused in Path), router_bgp(@"frr-config", R, As), %3$s,
          not filtered(@"bgp", Peer, M, "out", P), not filtered(@"bgp", R, N, "in", P),
          not bgp_route_missing(@"bgp", R, P, Peer).
      best_path_%1$s: learned(@"bgp", R, P, Peer, %1$s) :- path_%1$s(@"bgp", R, P, Peer, _).
      """;

  private BgpProgram() {}

  static Program load() {
    try {
      return Program.parse(
          "bgp.rules",
          Resources.toString(Resources.getResource(BgpProgram.class, "bgp.rules"), UTF_8)
              + IntStream.rangeClosed(1, MAX_HOPS).mapToObj(BgpProgram::hop).collect(joining()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String hop(int hops) {
    String noShorter =
        IntStream.range(0, hops)
            .mapToObj(fewer -> "not path_" + fewer + "(@\"bgp\", R, P, _, _)")
            .collect(joining(", "));
    return HOP.formatted(hops, hops - 1, noShorter);
  }
}
