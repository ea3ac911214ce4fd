package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.config.Statement;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No word of a router's file can change or go unseen, but for a few that steer no packet. */
class EveryWordTest {
  private static final Pattern WORD = Pattern.compile("\\S+");

  /** An address's label, how AS numbers are shown, and a message to a peer. */
  private static final List<String> HARMLESS = List.of("swp1:a", "dot", "back", "later");

  private static final String FILE =
      """
      frr defaults datacenter
      ip route 10.1.0.0/16 10.9.0.1 swp1 tag 7 20
      ip route 10.2.0.0 255.255.0.0 10.9.0.1 swp2
      ip route 10.3.0.0/16 blackhole 200
      ipv6 route fd00:1::/64 fe80::1 swp1
      ip prefix-list DC seq 5 permit 10.1.0.0/16 ge 20 le 24
      interface swp1
       ip address 10.9.0.2/24 label swp1:a
       shutdown
      route-map IN permit 10
       match ip address prefix-list DC
       match community DRAIN exact-match
       set local-preference 50
      router bgp 65001 as-notation dot
       no bgp ebgp-requires-policy
       neighbor UP remote-as external
       neighbor UP local-as 65009 no-prepend replace-as
       neighbor UP shutdown message back later
       neighbor swp2 interface v6only peer-group UP
       address-family ipv4 unicast
        network 10.1.0.0/16 route-map LOOPS
        network 10.2.0.0 mask 255.255.0.0
        redistribute static metric 5 route-map OUT
        neighbor UP allowas-in 2
        neighbor swp2 allowas-in origin
        neighbor UP route-map IN in
        neighbor UP filter-list FAR out
      """;

  private static List<Tuple> read(String text) {
    return new ConfigReader("r1")
        .read("r1.conf", text.lines().toList()).stream().map(Statement::tuple).toList();
  }

  /** A word of the same kind, so that the line is still understood. */
  private static String another(String word, Random random) {
    int more = 1 + random.nextInt(3);
    if (word.matches("\\d+")) {
      return Long.toString(Long.parseLong(word) + more);
    }
    return word.startsWith("255.")
        ? "255.255.255.0"
        : word.matches("(10\\.|f[de]\\d).*") ? word.replaceFirst("0", "" + more) : word + more;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aChangeOfAnyWordChangesTheRecords(int seed) {
    Random random = new Random(seed);
    for (MatchResult word : WORD.matcher(FILE).results().toList()) {
      for (String other : List.of(another(word.group(), random), "")) {
        String edited = FILE.substring(0, word.start()) + other + FILE.substring(word.end());

        assertThat(HARMLESS.contains(word.group()) || !read(edited).equals(read(FILE)))
            .as("'%s' for '%s' at %d", other, word.group(), word.start())
            .isTrue();
      }
    }
  }
}
