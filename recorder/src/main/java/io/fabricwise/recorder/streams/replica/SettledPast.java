package io.fabricwise.recorder.streams.replica;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.wire.peer.Survey;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device's first streams of changes, as far as they have ended and are confirmed to their ends. A
 * survey names them by a digest. A peer that has just the same leaves their heads out, since none
 * would tell the asker anything. See journal/decisions/ended-streams.md.
 *
 * @param through the last of their incarnations
 */
public record SettledPast(long through, int streams, long digest) {
  /** Fewer heads are hardly larger than a digest. */
  static final int LEAST_STREAMS = 4;

  private static final SettledPast NONE = new SettledPast(0, 0, 0);

  /** The logs are a device's, in order of incarnation. */
  public static SettledPast of(List<StreamLog> logs) {
    if (logs.size() <= LEAST_STREAMS) {
      return NONE;
    }
    SettledPast past = through(logs.getLast().incarnation() - 1, logs);
    return past.streams < LEAST_STREAMS ? NONE : past;
  }

  /** What the asker has too, of the device whose logs these are. */
  public static SettledPast sharedWith(Survey.@Nullable Past theirs, List<StreamLog> logs) {
    if (theirs == null) {
      return NONE;
    }
    SettledPast own = through(theirs.getThrough(), logs);
    return own.digest == theirs.getDigest() && own.through == theirs.getThrough() ? own : NONE;
  }

  private static SettledPast through(long most, List<StreamLog> logs) {
    long through = 0;
    int streams = 0;
    long digest = 0;
    for (StreamLog log : logs) {
      if (log.incarnation() > most) {
        break;
      } else if (log.id().kind() != StreamKind.STATE) {
        continue;
      }
      StreamEnd end = StreamEnd.confirmed(log);
      if (end.equals(StreamEnd.NONE) || !end.covers(StreamEnd.written(log))) {
        break;
      }
      through = log.incarnation();
      streams++;
      digest = mix(mix(mix(digest, through), log.began()), end.length());
      digest = mix(mix(digest, log.hashAt(end.length())), end.markTime());
    }
    return new SettledPast(through, streams, digest);
  }

  private static long mix(long digest, long number) {
    return HashCommon.murmurHash3(digest + 0x9E3779B97F4A7C15L) ^ number;
  }

  /** The device's other logs. */
  public List<StreamLog> restOf(List<StreamLog> logs) {
    return streams == 0
        ? logs
        : logs.stream()
            .filter(log -> log.incarnation() > through || log.id().kind() != StreamKind.STATE)
            .toList();
  }

  public void addTo(Survey.Builder survey, String device) {
    if (streams > 0) {
      survey.putPasts(
          device, Survey.Past.newBuilder().setThrough(through).setDigest(digest).build());
    }
  }
}
