package io.fabricwise.recorder.store.block;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.store.RandomRecords;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class StateBlockTest {
  // Shared by the tries, so that the later ones meet both kinds of skeleton.
  private static final CommonSkeletons COMMON = new CommonSkeletons(List.of(), (_, _) -> {});

  @Property(tries = 100)
  void givesBackEveryRowByteForByte(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 300) int n) {
    RandomRecords records = new RandomRecords(new Random(seed));
    StateBlockWriter writer = new StateBlockWriter(COMMON);
    byte[][] rows = new byte[n][];
    for (int i = 0; i < n; i++) {
      rows[i] = RecordCodec.encode(records.next(new RecordId("d", 1, i + 1), 1000 + i * i));
      writer.add(Arrays.copyOf(rows[i], rows[i].length + i % 64), 0, rows[i].length);
    }

    StateBlock block = new StateBlock(1, writer.finish(), COMMON);

    byte[][] visited = new byte[n][];
    block.forEach(
        _ -> true,
        (seq, bytes, from, to) -> visited[(int) seq - 1] = Arrays.copyOfRange(bytes, from, to));
    assertThat(visited).isDeepEqualTo(rows);
    for (int i = 0; i < n; i++) {
      assertThat(block.row(i + 1)).isEqualTo(rows[i]);
    }
  }

  /** Equal keys must get equal skeletons, whichever of the two took them apart. */
  @Property(tries = 300)
  void aPatternMatchesJustTheRowsThatSplitIntoItsSkeleton(@ForAll long seed) {
    Random random = new Random(seed);
    RowSplitter splitter = new RowSplitter();
    byte[] first = similarRow(random);
    splitter.split(first, 0, first.length);
    byte[] skeleton = Arrays.copyOf(splitter.skeleton, splitter.size);
    long[] numbers = new long[splitter.numbers.size()];
    RowPattern pattern = new RowPattern(skeleton);
    for (int i = 0; i < 200; i++) {
      byte[] row = i == 0 ? first : similarRow(random);
      splitter.split(row, 0, row.length);

      boolean matches =
          pattern.match(Arrays.copyOf(row, row.length + 64), 0, row.length, numbers, 0);

      assertThat(matches)
          .isEqualTo(Arrays.equals(skeleton, Arrays.copyOf(splitter.skeleton, splitter.size)));
      if (matches) {
        assertThat(numbers).isEqualTo(splitter.numbers.toLongArray());
      }
    }
  }

  private static byte[] similarRow(Random random) {
    List<String> parts = List.of("", "0", "7", "903", "a", "é", "123456789", "x".repeat(126));
    String text = random.ints(3, 0, parts.size()).mapToObj(parts::get).collect(joining());
    long number = random.nextLong() >> random.nextInt(9, 64);
    Tuple tuple = Tuple.of("note", Map.of("text", text), Map.of("number", number));
    return RecordCodec.encode(
        new StateRecord(new RecordId("d", 1, 1), 1, Op.INSERT, tuple, "", List.of(), null));
  }

  @Property(tries = 3000)
  void aColumnHoldsAnyNumbers(@ForAll long seed) {
    Random random = new Random(seed);
    long[] values = new long[random.nextInt(1, 70)];
    int width = random.nextInt(64);
    int shift = random.nextBoolean() ? 0 : random.nextInt(64);
    boolean walks = random.nextBoolean();
    long base = random.nextLong() >> random.nextInt(64);
    for (int i = 0; i < values.length; i++) {
      values[i] = base + (random.nextLong() >> (random.nextInt(40) == 0 ? 0 : width) << shift);
      base = walks ? values[i] : base;
    }
    Wire.Out out = new Wire.Out();
    NumberColumn.write(out, values.clone(), values.length);
    out.leading(0, NumberColumn.PADDING);
    byte[] bytes = out.toBytes();

    assertThat(NumberColumn.read(new Wire.In(bytes), bytes, values.length)).isEqualTo(values);
    int index = random.nextInt(values.length);
    Wire.In in = new Wire.In(bytes);
    assertThat(NumberColumn.readOne(in, bytes, values.length, index)).isEqualTo(values[index]);
    assertThat(in.remaining()).isEqualTo(NumberColumn.PADDING);
  }
}
