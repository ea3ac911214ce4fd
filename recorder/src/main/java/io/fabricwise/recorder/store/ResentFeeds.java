package io.fabricwise.recorder.store;

import io.fabricwise.model.StreamId;
import java.util.Set;

/**
 * The streams whose writers have gone back to the end of the {@linkplain Origin backup}, and so
 * leave nothing out in what they send next. A feed comes in many requests, each to any node, so the
 * nodes tell each other. If all of them forget, the feed has to be sent once more.
 *
 * <p>A stream that the backup lacks is here once its first line has been left out. That vouches for
 * nothing, and says only that its writer was told to go on.
 */
public interface ResentFeeds {
  void addAll(Set<StreamId> streams);

  boolean contains(StreamId stream);

  /** What is dated before the cluster's {@link FirstStart} may be a part of a resend. */
  long firstStart();
}
