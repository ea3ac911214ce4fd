package io.fabricwise.rules.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.Header;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class HeaderSetTest {
  private static final Prefix NET = Prefix.parse("10.0.0.0/30");
  private static final List<Integer> PROTOCOLS = List.of(1, 6, 17, 47, 132);

  @Property(tries = 300)
  void eachPacketIsInTheSetsThatItShouldBeIn(@ForAll long seed) {
    Random random = new Random(seed);
    HeaderSet one = some(random).minus(some(random));
    HeaderSet other = some(random).minus(some(random));
    HeaderSet rest = one.minus(other);
    HeaderSet common = one.intersection(other);

    boolean shared = false;
    boolean left = false;
    for (int packet = 0; packet < 4 * 4 * 3 * PROTOCOLS.size(); packet++) {
      Prefix src = NET.host(packet % 4);
      Prefix dst = NET.host(packet / 4 % 4);
      Header header = new Header(src, dst, PROTOCOLS.get(packet / 48), 0, 1 + packet / 16 % 3);
      HeaderSet alone = HeaderSet.of(List.of(HeaderSpace.of(header)));
      boolean inBoth = one.overlaps(alone) && other.overlaps(alone);
      assertThat(common.overlaps(alone)).isEqualTo(inBoth);
      assertThat(rest.overlaps(alone)).isEqualTo(one.overlaps(alone) && !inBoth);
      shared |= inBoth;
      left |= rest.overlaps(alone);
    }
    assertThat(one.overlaps(other)).isEqualTo(shared);
    assertThat(rest.isEmpty()).isEqualTo(!left);
  }

  @Property(tries = 100)
  void theExampleOfSomePortsIsTheLeast(@ForAll long seed) {
    Ports ports = new Ports.AllBut(new Random(seed).ints(8, 0, 6).boxed().toList());

    assertThat(ports.example())
        .isEqualTo(IntStream.range(0, 7).filter(ports::contains).min().orElseThrow());
  }

  private static HeaderSet some(Random random) {
    List<HeaderSpace> parts = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Protocols protocol = new Protocols.One(PROTOCOLS.get(random.nextInt(3)));
      Ports port = new Ports.One(1 + random.nextInt(2));
      new HeaderSpace(part(random), part(random), Ports.all())
          .within(
              List.of(Protocols.all(), protocol, protocol.complement().getFirst())
                  .get(random.nextInt(3)),
              List.of(Ports.all(), port, port.complement().getFirst()).get(random.nextInt(3)))
          .ifPresent(parts::add);
    }
    return HeaderSet.of(parts);
  }

  private static Prefix part(Random random) {
    return NET.host(random.nextInt(4)).withLength(30 + random.nextInt(3));
  }
}
