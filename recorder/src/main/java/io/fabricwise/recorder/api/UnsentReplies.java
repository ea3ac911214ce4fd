package io.fabricwise.recorder.api;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.concurrent.RejectedExecutionException;

/**
 * The heap that replies take from their first byte until their readers have them. Only other
 * replies can have one refused, since its own size is a matter for its question's working memory.
 * Safe for many threads.
 */
final class UnsentReplies {
  static final UnsentReplies OF_THIS_PROCESS =
      new UnsentReplies(Runtime.getRuntime().maxMemory() / 4);

  private final long mostBytes;
  private final Object2LongOpenHashMap<String> byCredential = new Object2LongOpenHashMap<>();
  private long total;

  /** One credential may take a quarter, so that its slow readers leave room for others. */
  UnsentReplies(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** What one reply takes. */
  final class Charge {
    private final String credential;
    private long bytes;

    Charge(String credential) {
      this.credential = credential;
    }

    void add(int more) {
      synchronized (UnsentReplies.this) {
        if (total - bytes > mostBytes || byCredential.getLong(credential) - bytes > mostBytes / 4) {
          throw new RejectedExecutionException("other replies have taken the memory for them");
        }
        change(more);
      }
    }

    void release() {
      synchronized (UnsentReplies.this) {
        change(-bytes);
        byCredential.remove(credential, 0L);
      }
    }

    private void change(long by) {
      bytes += by;
      total += by;
      byCredential.addTo(credential, by);
    }
  }
}
