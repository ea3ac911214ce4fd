package io.fabricwise.diagnosis.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedInputsTest {
  private static final Query LINES = new Query("config", "line", KeyFilter.ALL);

  private final SharedInputs shared = new SharedInputs();
  private final MemoryHistory recorded = new MemoryHistory();
  private int readsOfLines;

  SharedInputsTest() {
    RecordId id = new RecordId("config", 1, 1);
    Tuple line = Tuple.of("line", Map.of("n", 1), Map.of());
    recorded.add(new StateRecord(id, 10, Op.INSERT, line, "", List.of(), null));
    recorded.mark(id.stream(), 10, 100);
  }

  private List<Fact> linesAt(long time, boolean pretendsThereAreNone) {
    History view =
        new ForwardingHistory<History>(recorded) {
          @Override
          public <T> List<Result<T>> read(List<? extends Read<? extends T>> some) {
            if (some.getFirst() instanceof Read.Select select && select.relation().equals("line")) {
              readsOfLines++;
            }
            return history.<T>read(some).stream()
                .map(it -> pretendsThereAreNone ? new Result<T>(List.of(), it.coverage()) : it)
                .toList();
          }

          @Override
          public boolean isUnchanged(String device, String relation, long since, long until) {
            return !pretendsThereAreNone && since >= 10;
          }
        };
    BatchedReads reads = new BatchedReads(view).sharing(shared);
    RecordedState state = new RecordedState(reads, time, null);
    assertThat(reads.complete(() -> state.unknown("config", time))).isEmpty();
    return reads.complete(() -> reads.inAnyOrder(() -> state.select(LINES)));
  }

  @Test
  void anUnchangedTableIsReadOnceForAllMoments() {
    assertThat(linesAt(50, false)).hasSize(1).isEqualTo(linesAt(20, false));
    assertThat(readsOfLines).isOne();
  }

  @Test
  void whatARehearsalPretendsReachesNoOtherQuestion() {
    assertThat(linesAt(50, true)).isEmpty();

    assertThat(linesAt(50, false)).hasSize(1);
  }
}
