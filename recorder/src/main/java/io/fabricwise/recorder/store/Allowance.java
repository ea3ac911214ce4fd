package io.fabricwise.recorder.store;

import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that one request may take for what it reads. Past its own limit a read is {@code
 * too_large}, whatever else the node is doing. All requests also share one budget, and one that
 * finds it spent is refused, to be tried again. Safe for many threads.
 */
public final class Allowance implements AutoCloseable {
  private static final long HEAP = Runtime.getRuntime().maxMemory();
  private static final long FOR_ONE_REQUEST = HEAP / 8;
  private static final long FOR_ALL_REQUESTS = HEAP / 4;

  /** Needs none of the shared budget, so that large questions cannot lock out small ones. */
  private static final long FOR_EACH_THREAD = HEAP / 512;

  /** The heap belongs to the process, and so does this. */
  private static final AtomicLong SHARED = new AtomicLong();

  private static final ScopedValue<Allowance> CURRENT = ScopedValue.newInstance();

  /** Ends the read that met the limit. */
  public static final class Exceeded extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Exceeded() {
      super("a read is too large", null, false, false);
    }
  }

  private final @Nullable Allowance parent;
  private final Allowance root;
  private final long limit;

  // Guarded by the root.
  private long used;
  private long shared;
  private boolean sharing;
  private boolean refused;
  private boolean closed;
  private BooleanSupplier abandoned = () -> false;

  private Allowance(@Nullable Allowance parent, long limit) {
    this.parent = parent;
    this.root = parent == null ? this : parent.root;
    this.limit = limit;
  }

  /** For a request. Whoever opens it closes it. */
  public static Allowance open() {
    Allowance request = new Allowance(null, FOR_ONE_REQUEST);
    request.sharing = true;
    return request;
  }

  /** Does a whole request on this thread. */
  public static <T> T forRequest(Supplier<T> request) {
    return forRequest(() -> false, request);
  }

  /** The same, for a caller who may leave. */
  public static <T> T forRequest(BooleanSupplier abandoned, Supplier<T> request) {
    try (Allowance allowance = open()) {
      allowance.abandoned = abandoned;
      T result = allowance.whileCurrent(request);
      allowance.checkNotRefused();
      return result;
    }
  }

  /**
   * That of the request which this thread works for. Background work gets a new one for each batch.
   */
  public static Allowance current() {
    return CURRENT.isBound() ? CURRENT.get() : new Allowance(null, FOR_ONE_REQUEST);
  }

  public <T> T whileCurrent(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  /** Counts against this one, until it is closed. */
  public Allowance part() {
    return part(Long.MAX_VALUE);
  }

  public Allowance part(long mostBytes) {
    return new Allowance(this, mostBytes);
  }

  public void charge(long bytes) {
    if (!tryCharge(bytes)) {
      throw new Exceeded();
    }
  }

  public boolean tryCharge(long bytes) {
    if (bytes == 0) {
      return true;
    }
    synchronized (root) {
      for (Allowance each = this; each != null; each = each.parent) {
        if (each.closed || each.used + bytes > each.limit) {
          return false;
        }
      }
      if (!root.shareUpTo(root.used + bytes)) {
        return false;
      }
      add(bytes);
      return true;
    }
  }

  /** For what has been read, encoded. That counts among all requests, and makes none too large. */
  public void reserveACopy() {
    synchronized (root) {
      var _ = root.shareUpTo(2 * root.used);
    }
  }

  private boolean shareUpTo(long total) {
    long lacking = total - FOR_EACH_THREAD - shared;
    if (!sharing || lacking <= 0) {
      return true;
    }
    long more = lacking + FOR_EACH_THREAD;
    if (SHARED.addAndGet(more) > FOR_ALL_REQUESTS) {
      SHARED.addAndGet(-more);
      refused = true;
      return false;
    }
    shared += more;
    return true;
  }

  private void add(long bytes) {
    for (Allowance each = this; each != null && !each.closed; each = each.parent) {
      each.used += bytes;
    }
  }

  /** For the request's own thread. Nothing more is read for a caller who has left. */
  public void checkAwaited() {
    if (root.abandoned.getAsBoolean()) {
      throw new CancellationException("the caller has left");
    }
  }

  /** What was read is not to be given out if other requests, and not its own size, cut it short. */
  public void checkNotRefused() {
    synchronized (root) {
      if (root.refused) {
        throw new RejectedExecutionException("other requests have taken the memory for reads");
      }
    }
  }

  /** Gives back all that was charged. Work that goes on, such as a hedged read, is stopped. */
  @Override
  public void close() {
    synchronized (root) {
      add(-used);
      closed = true;
      SHARED.addAndGet(-shared);
      shared = 0;
    }
  }
}
