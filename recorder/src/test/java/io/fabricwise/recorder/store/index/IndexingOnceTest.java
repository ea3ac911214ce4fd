package io.fabricwise.recorder.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.recorder.store.block.Rows;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a start, the open run's rows are in sealed blocks, and each visit unpacks them. */
class IndexingOnceTest {
  @TempDir Path folder;
  private int visits;

  private final RowSource rows =
      Reflection.newProxy(
          RowSource.class,
          (_, _, range) -> {
            for (long seq = (long) range[0]; seq <= (long) range[1]; seq++) {
              byte[] row = Batches.record(seq, "row " + seq).toByteArray();
              ((Rows.Visitor) range[2]).row(seq, row, 0, row.length);
              visits++;
            }
            return null;
          });

  @Test
  void olderRowsAreVisitedOnceAndOnlyWhenAReadNeedsThem() {
    try (BlockStore blockStore =
        new BlockStore(
            folder.resolve("state"), folder.resolve("counts"), 1 << 20, BlockStore.Mode.CREATE)) {
      StateIndex index = new StateIndex(blockStore, 1, new OpenRuns(1 << 20));

      index.onSealed(rows, 500, 600);
      assertThat(visits).isZero();

      assertThat(index.candidates(rows, "note", KeyFilter.ALL, 0, 600, _ -> {})).hasSize(600);
      assertThat(visits).isEqualTo(600);
    }
  }
}
