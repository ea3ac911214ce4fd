package io.fabricwise.recorder.streams.member;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.peer.Propose;

/**
 * The batches that lately met a hole, until a copy fills it. A copy of a busy stream is out of date
 * by the time that it arrives. Without those that came meanwhile, the next would meet a hole again.
 */
final class EarlyBatches {

  /** For one spell, of whole proposals, since a batch holds on to all that came with it. */
  private static final long MOST_BYTES = 16 << 20;

  record Early(String from, Propose proposal, int index) {
    Batch batch() {
      return proposal.getBatches(index);
    }
  }

  private ListMultimap<StreamId, Early> older = ArrayListMultimap.create();
  private ListMultimap<StreamId, Early> newer = ArrayListMultimap.create();
  private long spellEndsAt = Long.MIN_VALUE;
  private long lastProposal;
  private long bytes;

  void keep(Early early) {
    bytes += early.proposal().getId() == lastProposal ? 0 : early.proposal().getSerializedSize();
    lastProposal = early.proposal().getId();
    if (bytes <= MOST_BYTES) {
      newer.put(WireForms.id(early.batch()), early);
    }
  }

  /** Oldest first. */
  Iterable<Early> of(StreamId id) {
    return Iterables.concat(older.get(id), newer.get(id));
  }

  /** A batch is kept for one to two spells, each somewhat longer than a {@code fetch} takes. */
  void tick(long now, long fetch) {
    if (now >= spellEndsAt) {
      spellEndsAt = now + fetch * 3 / 2;
      older = newer;
      newer = ArrayListMultimap.create();
      bytes = 0;
    }
  }
}
