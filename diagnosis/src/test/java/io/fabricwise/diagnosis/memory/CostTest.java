package io.fabricwise.diagnosis.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CostTest {
  private int told;

  @Test
  void aQuestionIsCostlyBeforeItReadsMuch() {
    ask(
        () -> {
          Cost.beforeReads(Cost.CHEAP_READS);
          assertThat(told).isZero();
          assertThat(Cost.isCheapSoFar()).isTrue();
          Cost.beforeReads(1);
          assertThat(told).isEqualTo(1);
          assertThat(Cost.isCheapSoFar()).isFalse();
          WorkingMemory.check();
        });

    assertThat(told).isEqualTo(1);
  }

  @Test
  void orHasBuiltMuchFromMemoryAlone() {
    List<byte[]> built = new ArrayList<>();
    ask(
        () -> {
          for (long bytes = 0; bytes <= Cost.CHEAP_BYTES; bytes += 1 << 16) {
            built.addFirst(new byte[1 << 16]);
            built.subList(1, built.size()).clear();
            WorkingMemory.check();
          }
        });

    assertThat(told).isEqualTo(1);
  }

  @Test
  void whatIsNoQuestionIsNeverCheap() {
    assertThat(Cost.isCheapSoFar()).isFalse();
  }

  private void ask(Runnable question) {
    var _ =
        new Cost(() -> told++)
            .of(
                () ->
                    WorkingMemory.OF_THIS_PROCESS.answer(
                        () -> false,
                        () -> {
                          question.run();
                          return true;
                        }));
  }
}
