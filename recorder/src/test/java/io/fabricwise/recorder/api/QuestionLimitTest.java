package io.fabricwise.recorder.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** Questions wait in a bounded queue, so a flood is turned away instead of filling the heap. */
class QuestionLimitTest {
  @Test
  void theOneAfterTheLastThatMayWaitIsRefusedAtOnce() {
    Semaphore answered = new Semaphore(0);
    int limit = HttpApi.QUESTION_THREADS + HttpApi.WAITING_QUESTIONS;
    try (ExecutorService questions = HttpApi.questionPool()) {
      for (int i = 0; i < limit; i++) {
        questions.execute(answered::acquireUninterruptibly);
      }

      Throwable refusal = catchThrowable(() -> questions.execute(() -> {}));
      answered.release(limit);

      AggregatedHttpResponse reply = Routes.failure(refusal).aggregate().join();
      assertThat(reply.status().code()).isEqualTo(503);
      assertThat(reply.contentUtf8()).contains("too many requests");
    }
  }
}
