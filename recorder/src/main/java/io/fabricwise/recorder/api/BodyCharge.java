package io.fabricwise.recorder.api;

import com.google.common.primitives.Bytes;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.ContentTooLargeException;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;

/** Charges one request's body to a budget as it arrives, so a slow one holds only what it sent. */
final class BodyCharge {
  static final int MAX_BYTES = 16 << 20;

  private final Semaphore budget;

  // Guarded by this.
  private final List<byte[]> pieces = new ArrayList<>();
  private long length;
  private int charged;
  private boolean refused;

  BodyCharge(Semaphore budget) {
    this.budget = budget;
  }

  /**
   * A body that does not fit is read to its end: a client that is cut off never reads the reason.
   */
  CompletableFuture<AggregatedHttpRequest> aggregate(HttpRequest request) {
    return request
        .peekData(this::take)
        .subscribe()
        .thenApply(_ -> AggregatedHttpRequest.of(request.headers(), whole()));
  }

  private synchronized void take(HttpData piece) {
    length += piece.length();
    if (!refused && length <= MAX_BYTES && budget.tryAcquire(piece.length())) {
      charged += piece.length();
      pieces.add(piece.array());
    } else {
      refused = true;
      release();
    }
  }

  private synchronized HttpData whole() {
    if (length > MAX_BYTES) {
      throw ContentTooLargeException.builder().maxContentLength(MAX_BYTES).build();
    } else if (refused) {
      throw new RejectedExecutionException();
    }
    byte[] body = Bytes.concat(pieces.toArray(byte[][]::new));
    pieces.clear();
    return HttpData.wrap(body);
  }

  synchronized void release() {
    pieces.clear();
    budget.release(charged);
    charged = 0;
  }
}
