package io.fabricwise.recorder.store;

import io.fabricwise.model.Times;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When a restored cluster first started. Its writers may have gone on with its source until then,
 * however long before that it was restored. Nodes go by the earliest that any of them knows.
 */
public final class FirstStart {
  private static final Logger LOG = LoggerFactory.getLogger(FirstStart.class);
  private static final long NOT_YET = Long.MAX_VALUE;

  private final CheckedFile file;
  private volatile long time;

  /** For a node that is starting. */
  public FirstStart(Path data) throws IOException {
    file = fileIn(data);
    try {
      time = file.read().map(Long::parseLong).orElse(0L);
    } catch (DamagedStoreException damage) {
      LOG.warn(
          "{}. Unless a peer knows better, this is taken for the first start", damage.getMessage());
      time = NOT_YET;
    }
    if (time == NOT_YET) {
      hear(Times.of(Instant.now()));
    }
  }

  /** Has the next start in a folder count as the first. */
  public static void expectIn(Path data) throws IOException {
    fileIn(data).write(Long.toString(NOT_YET));
  }

  private static CheckedFile fileIn(Path data) {
    return new CheckedFile(data.resolve("started.json"), 1);
  }

  /** 0 if the cluster was not restored, or by a release that did not note it. */
  public long time() {
    return time;
  }

  public synchronized void hear(long other) throws IOException {
    if (other != 0 && (time == 0 || other < time)) {
      file.write(Long.toString(other));
      time = other;
    }
  }
}
