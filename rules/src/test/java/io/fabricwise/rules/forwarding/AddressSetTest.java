package io.fabricwise.rules.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks sets of a /26's addresses against their bitmaps. */
class AddressSetTest {
  private static final Prefix WHOLE = Prefix.parse("10.0.2.0/26");

  private final Random random = new Random(1);

  private List<Prefix> prefixes() {
    return Stream.generate(() -> WHOLE.host(random.nextInt(64)).withLength(random.nextInt(27, 33)))
        .limit(random.nextInt(8))
        .toList();
  }

  private AddressSet any() {
    List<AddressSet> parts = AddressSet.of(WHOLE).splitBy(prefixes());
    return parts.get(random.nextInt(parts.size()));
  }

  /** Fails if two of them overlap. */
  private static BitSet bits(List<AddressSet> sets) {
    BitSet bits = new BitSet();
    for (AddressSet set : sets) {
      IntStream.range(0, 64).filter(host -> set.overlaps(WHOLE.host(host))).forEach(bits::set);
    }
    assertThat(sets.stream().mapToDouble(AddressSet::size).sum()).isEqualTo(bits.cardinality());
    return bits;
  }

  @Test
  void everyOperationAgreesWithTheBitmaps() {
    for (int round = 0; round < 5_000; round++) {
      AddressSet one = any();
      AddressSet other = any();
      BitSet own = bits(List.of(one));
      BitSet both = bits(List.of(other));
      both.and(own);
      BitSet left = bits(List.of(one));
      left.andNot(both);

      assertThat(one.overlaps(other)).isEqualTo(!both.isEmpty());
      assertThat(bits(one.intersection(other).stream().toList())).isEqualTo(both);
      assertThat(one.intersection(other)).isEqualTo(other.intersection(one));
      assertThat(bits(one.minus(other))).isEqualTo(left);
      assertThat(bits(one.splitBy(prefixes()))).isEqualTo(own);
      assertThat(bits(one.prefixes().map(AddressSet::of).toList())).isEqualTo(own);
      assertThat(one.prefixAround(WHOLE.host(own.nextSetBit(0))))
          .isEqualTo(one.prefixes().findFirst().orElseThrow());
    }
  }
}
