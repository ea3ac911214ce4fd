package io.fabricwise.recorder.streams.simulation;

import com.google.protobuf.ByteString;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.recorder.streams.simulation.Violation.Promise;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Refusal;
import java.util.ArrayList;
import java.util.List;

/**
 * A writer of one state stream that does all that the protocol allows and the agent does not: it
 * pipelines, cuts its resends anew, and repeats what was acknowledged.
 */
final class Writer {
  final String device;
  final long incarnation;

  /** Whether another writer has a claim on its ids or its time, so that it may be refused. */
  boolean contested;

  boolean stopped;
  boolean refused;

  /** Whether it claims its incarnation before it writes, as an agent does. */
  boolean claims;

  private boolean claimed;
  private final Timeline time;
  private final long began;
  private final String voice;
  private final List<ByteString> entries = new ArrayList<>();
  private int acknowledged;
  private int sent;

  Writer(Timeline time, String device, long incarnation) {
    this(time, device, incarnation, time.stamp(), "first");
  }

  private Writer(Timeline time, String device, long incarnation, long began, String voice) {
    this.time = time;
    this.device = device;
    this.incarnation = incarnation;
    this.began = began;
    this.voice = voice;
  }

  /**
   * A second writer of the same stream, which goes on from here with other content.
   *
   * @param cloned whether it says that it holds this one's claim, as a cloned machine would
   */
  Writer fork(boolean cloned) {
    Writer rival = new Writer(time, device, incarnation, began, "rival at " + time.now());
    rival.entries.addAll(entries);
    rival.acknowledged = acknowledged;
    rival.sent = sent;
    rival.claims = cloned && claims;
    rival.claimed = cloned && claimed;
    rival.contested = true;
    contested = true;
    return rival;
  }

  boolean isDone() {
    return stopped || acknowledged == entries.size();
  }

  void write() {
    entries.add(Batches.record(time.stamp(), voice + " " + entries.size()));
  }

  Batch nextBatch() {
    Batch.Builder batch = Batches.batch(device, 1).setIncarnation(incarnation).setBegan(began);
    if (claims && !claimed) {
      return batch.build();
    }
    int from = time.chance(0.5) ? sent : Math.max(0, acknowledged - (int) time.between(0, 2));
    int to = time.chance(0.7) ? entries.size() : (int) time.between(from, entries.size());
    sent = to;
    long mark =
        to == entries.size() ? time.stamp() : RecordCodec.time(entries.get(to).toByteArray()) - 1;
    return batch
        .setClaimed(claimed)
        .setFirstSeq(from + 1)
        .addAllEntries(entries.subList(from, to))
        .setCompleteThrough(to > 0 && contested && time.chance(0.7) ? 0 : mark)
        .build();
  }

  void onReply(Batch batch, Refusal refusal) {
    if (refusal == null) {
      claimed = claims;
      acknowledged =
          Math.max(acknowledged, (int) batch.getFirstSeq() + batch.getEntriesCount() - 1);
    } else if (refusal.getWhy() == Refusal.Why.WHY_BUSY
        || refusal.getWhy() == Refusal.Why.WHY_HOLE) {
      sent = acknowledged;
    } else if (contested
        || (stopped
            && claims
            && !batch.getClaimed()
            && refusal.getWhy() == Refusal.Why.WHY_SUPERSEDED)) {
      stopped = true;
      refused = true;
    } else {
      throw new Violation(Promise.NO_SILENT_LOSS, device + "'s only writer is refused: " + refusal);
    }
  }
}
