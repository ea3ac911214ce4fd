package io.fabricwise.experiments.peers;

import io.fabricwise.experiments.load.Frames;
import io.fabricwise.experiments.load.Tallgrass;
import io.fabricwise.experiments.load.Tape;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.wire.Batch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Moves a tape's live records to the present, and adds idle devices' marks. Otherwise every device
 * would be lagging, and each walk would pay for an extra round between the replicas.
 */
final class LiveFrames {
  private static final long MARK_EVERY = 500 * Times.MILLISECOND;
  private static final long MOST_BEHIND = 200 * Times.MILLISECOND;

  private final Frames frames = new Frames();
  private final Map<String, Batch> lastBatches = new HashMap<>();
  private final List<String> devices;
  private int pastLeft;
  private long shift;
  private long marked;

  LiveFrames(Tape tape) {
    devices = tape.devices();
    pastLeft = tape.past().size();
  }

  List<Batch> batches(List<StateRecord> records) {
    if (pastLeft > 0) {
      pastLeft -= records.size();
      return remember(frames.batches(records));
    }
    long end = records.getLast().time();
    long behind = Times.of(Instant.now()) - (end + shift);
    if (behind > MOST_BEHIND) {
      shift += behind;
    }
    List<Batch> batches =
        new ArrayList<>(remember(frames.batches(records.stream().map(this::shifted).toList())));
    Set<String> busy = batches.stream().map(Batch::getDevice).collect(Collectors.toSet());
    long due = (end - Tallgrass.START) * devices.size() / MARK_EVERY;
    for (marked = Math.max(marked, due - devices.size()); marked < due; marked++) {
      Batch last = lastBatches.get(devices.get((int) (marked % devices.size())));
      if (last != null && !busy.contains(last.getDevice())) {
        batches.add(
            last.toBuilder()
                .clearEntries()
                .setFirstSeq(last.getFirstSeq() + last.getEntriesCount())
                .setCompleteThrough(end + shift - 1)
                .setClaimed(true)
                .build());
      }
    }
    return batches;
  }

  private List<Batch> remember(List<Batch> batches) {
    batches.forEach(batch -> lastBatches.put(batch.getDevice(), batch));
    return batches;
  }

  private StateRecord shifted(StateRecord it) {
    return new StateRecord(
        it.id(), it.time() + shift, it.op(), it.tuple(), it.rule(), it.causes(), it.source());
  }
}
