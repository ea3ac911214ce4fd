package io.fabricwise.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Deploys that change no packet's fate come before, between and after the changes behind a loss.
 * Other seeds: {@code -Dfirst=1000 -Dhistories=1000}.
 */
class HarmlessDeploysTest extends CauseCase {
  private final RefactoredApp program = new RefactoredApp();
  private final RuleApp app = new RuleApp(fabric, program.text());
  private final List<RecordId> causes = new ArrayList<>();
  private final List<Runnable> undos = new ArrayList<>();
  private int second;

  static IntStream seeds() {
    int first = Integer.getInteger("first", 0);
    return IntStream.range(first, first + Integer.getInteger("histories", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyChangeNoAnswerAndUndoingACauseEndsTheLoss(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    app.describe(line("cable", "agg-0-0"));
    app.put(0, line("site", "s"));
    int began = 0;
    for (Runnable fault : faults(random)) {
      refactor(random);
      fault.run();
      began = second;
    }
    refactor(random);

    Answer answer = why();
    CauseRelation relation = causes.size() == 1 ? CauseRelation.SINGLE : CauseRelation.JOINT;
    assertConfirmed(answer, relation, causes.toArray(RecordId[]::new));
    assertThat(answer.loss().began()).isEqualTo(TinyFabric.instant(began));
    assertThat(answer.trigger().vertex()).isEqualTo(causes.getLast());

    undos.get(random.nextInt(undos.size())).run();
    assertTheLossHasEnded();
  }

  private List<Runnable> faults(Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> List.of(() -> block("b"));
      case 1 -> List.of(() -> bug(() -> program.leaveOut("s")));
      case 2 -> List.of(() -> block("audit"), () -> bug(program::enforceAudits));
      default -> List.of(() -> bug(program::enforceAudits), () -> block("audit"));
    };
  }

  private void block(String name) {
    second += 2;
    causes.add(app.put(second, line("block", name)));
    undos.add(() -> app.remove(120, line("block", name)));
  }

  private void bug(Runnable edit) {
    String before = program.text();
    edit.run();
    causes.add(deploy(program.text()));
    undos.add(() -> app.deploy(120, "2.0", before));
  }

  private void refactor(Random random) {
    for (int left = random.nextInt(5); left > 0; left--) {
      program.refactor(random).forEach(this::deploy);
    }
  }

  private RecordId deploy(String text) {
    second += 2;
    return app.deploy(second, "1." + second, text);
  }
}
