package io.fabricwise.recorder.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Release 0.1.0 gave an entry postings only for the fields that it has. */
class FirstReleaseRunsTest {
  @TempDir Path folder;

  @Test
  void aDenyWithoutADestinationIsFoundAlsoOnceItsRunHasBeenRewritten() {
    try (BlockStore blockStore =
        new BlockStore(
            folder.resolve("state"), folder.resolve("counts"), 1 << 20, BlockStore.Mode.CREATE)) {
      writeRun(
          blockStore,
          List.of(
              Map.of("name", "other", "src", "0.0.0.0/0", "dst", "172.17.0.0/24"),
              Map.of("name", "all", "src", "0.0.0.0/0"),
              Map.of("name", "any", "src", "0.0.0.0/0", "dst", "any")));
      Wire.Out manifest = new Wire.Out();
      // No live set, when one is due, no relations' times, and one run of level 0 and edition 0.
      LongStream.of(0, 8192, 0, 1, 0, 0).forEach(manifest::unsigned);
      StateIndex index = new StateIndex(blockStore, 1, new OpenRuns(1 << 20));
      index.restore(new Wire.In(manifest.toBytes()));
      RowSource noMoreRows = Reflection.newProxy(RowSource.class, (_, _, _) -> null);
      KeyFilter rack = KeyFilter.ALL.overlaps("dst", Prefix.parse("10.0.2.0/24"));

      assertThat(index.candidates(noMoreRows, "acl", rack, 0, 3, _ -> {})).containsExactly(2, 3);
      index.purge(Roaring64NavigableMap.bitmapOf(3), _ -> {});
      assertThat(index.candidates(noMoreRows, "acl", rack, 0, 3, _ -> {})).containsExactly(2);
    }
  }

  private static void writeRun(BlockStore blockStore, List<Map<String, String>> keys) {
    SortedMap<Integer, LongArrayList> columns = new TreeMap<>();
    for (Map<String, String> key : keys) {
      for (var field : Tuple.of("acl", key, Map.of()).keyFields().entrySet()) {
        Wire.Out value = new Wire.Out();
        value.value(field.getValue());
        Terms.ofValue(
            new Wire.In(value.toBytes()),
            value.toBytes(),
            Terms.column("acl", field.getKey()),
            (column, code) ->
                columns
                    .computeIfAbsent(column, _ -> new LongArrayList())
                    .add((code << Terms.OFFSET_BITS) | keys.indexOf(key)));
      }
    }
    RunWriter writer = new RunWriter(blockStore, new RunId(1, 1, 0));
    columns.forEach(writer::addColumn);
    writer.finish(false);
  }
}
