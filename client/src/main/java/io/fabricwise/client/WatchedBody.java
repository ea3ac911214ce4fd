package io.fabricwise.client;

import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/**
 * A reply's bytes, or a failure once none has come for a while. A request's own timeout ends with
 * the headers, and a limit on the whole would fail a large reply on a slow link.
 */
final class WatchedBody implements HttpResponse.BodySubscriber<byte[]> {
  private final HttpResponse.BodySubscriber<byte[]> bytes =
      HttpResponse.BodySubscribers.ofByteArray();
  private final CompletableFuture<byte[]> body = bytes.getBody().toCompletableFuture().copy();
  private final Duration silence;
  private volatile long heardAtNanos;

  WatchedBody(Duration silence) {
    this.silence = silence;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    heardAtNanos = System.nanoTime();
    bytes.onSubscribe(subscription);
    watch(subscription);
  }

  private void watch(Flow.Subscription subscription) {
    Duration left = silence.minusNanos(System.nanoTime() - heardAtNanos);
    if (left.isNegative()) {
      body.completeExceptionally(new HttpTimeoutException("its reply broke off"));
      subscription.cancel();
    } else {
      Timers.unlessDoneIn(left.plusMillis(1), body, () -> watch(subscription));
    }
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    heardAtNanos = System.nanoTime();
    bytes.onNext(buffers);
  }

  @Override
  public void onError(Throwable failure) {
    bytes.onError(failure);
  }

  @Override
  public void onComplete() {
    bytes.onComplete();
  }

  @Override
  public CompletionStage<byte[]> getBody() {
    return body;
  }
}
