package io.fabricwise.recorder.query;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fabricwise.model.history.Read;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;

/**
 * One batch's fetch of selects that other questions may want at the same moment. When an incident
 * begins, a dozen questions reach a node before the first has filled the cache. For one thread.
 */
final class SharedFetch implements AutoCloseable {
  /** After this, the other question may be stuck on a replica that this one would not ask. */
  private static final Duration PATIENCE = Duration.ofMillis(60);

  /** A select that is being fetched, with the window that it was sent with. */
  record UnderWay(long since, long until, CountDownLatch done) {}

  private final Map<Read.Select, UnderWay> underWay;
  private final CountDownLatch done = new CountDownLatch(1);
  private final List<Read.Select> own = new ArrayList<>();
  private final List<CountDownLatch> awaited = new ArrayList<>();

  /** The map is the node's, by selects without their windows. */
  SharedFetch(Map<Read.Select, UnderWay> underWay) {
    this.underWay = underWay;
  }

  /** Whether another question is fetching this. If none is, this batch must, as {@code sent}. */
  boolean leavesToAnother(Read.Select select, Read.Select sent) {
    Read.Select key = select.during(0, 0);
    UnderWay other = underWay.putIfAbsent(key, new UnderWay(sent.since(), sent.until(), done));
    if (other == null) {
      own.add(key);
      return false;
    } else if (other.done().equals(done)
        || select.since() < other.since()
        || select.until() > other.until()) {
      return false;
    }
    if (!awaited.contains(other.done())) {
      awaited.add(other.done());
    }
    return true;
  }

  /** Lets go of this batch's own selects. */
  @Override
  public void close() {
    own.forEach(underWay::remove);
    done.countDown();
  }

  /** Only after {@link #close}, so that no two batches wait for each other. */
  void awaitOthers() {
    if (!awaited.isEmpty()) {
      PeerWaits.during(this::awaitEach);
    }
  }

  private void awaitEach() {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (CountDownLatch other : awaited) {
      var _ =
          Uninterruptibles.awaitUninterruptibly(
              other, Duration.ofNanos(deadline - System.nanoTime()));
    }
  }
}
