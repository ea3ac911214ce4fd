package io.fabricwise.recorder.upkeep;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.query.Withheld;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.SweptCopies.Taken;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one node's upkeep asks of another's. Each is safe to repeat. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "call")
@JsonSubTypes({
  @JsonSubTypes.Type(Call.Entries.class),
  @JsonSubTypes.Type(Call.Health.class),
  @JsonSubTypes.Type(Call.Whole.class),
  @JsonSubTypes.Type(Call.Cutoffs.class),
  @JsonSubTypes.Type(Call.Roots.class),
  @JsonSubTypes.Type(Call.Causes.class),
  @JsonSubTypes.Type(Call.Newer.class),
  @JsonSubTypes.Type(Call.Propose.class),
  @JsonSubTypes.Type(Call.Decide.class),
  @JsonSubTypes.Type(Call.Release.class),
  @JsonSubTypes.Type(Call.Sweep.class),
  @JsonSubTypes.Type(Call.Stubs.class),
  @JsonSubTypes.Type(Call.Restored.class),
  @JsonSubTypes.Type(Call.Resent.class),
  @JsonSubTypes.Type(Call.Uncited.class),
  @JsonSubTypes.Type(Call.Swept.class)
})
sealed interface Call<T> {
  Class<T> replyType();

  /** Confirmed entries, to mend a block with. */
  record Entries(StreamId stream, long firstSeq, long lastSeq) implements Call<Entries.Reply> {
    /** {@code firstSeq} is later than was asked if entries have expired. They are in base64. */
    record Reply(long firstSeq, List<String> entries) {}

    @Override
    public Class<Entries.Reply> replyType() {
      return Entries.Reply.class;
    }
  }

  record Health() implements Call<Health.Reply> {
    /**
     * @param needsPeers it has blocks to mend, or is about to set its store aside
     * @param refilling it has set one aside
     */
    record Reply(boolean needsPeers, boolean refilling) {}

    @Override
    public Class<Health.Reply> replyType() {
      return Health.Reply.class;
    }
  }

  /** Whether it lacks nothing. One that is over its budget never counts as caught up. */
  record Whole() implements Call<Boolean> {
    @Override
    public Class<Boolean> replyType() {
      return Boolean.class;
    }
  }

  record Cutoffs() implements Call<Cutoffs.Reply> {
    /**
     * @param latest the latest cutoff that the node's own retention allows
     * @param byDevice every device that it holds
     * @param stayed the records that it has held for long enough
     * @param spent a hash of the streams that it could free if nothing cites their gaps
     * @param incarnations how many it holds, of each device that has enough for one to be freed
     * @param freeable the records of the {@code spent} streams
     */
    record Reply(
        long latest,
        Map<String, Long> byDevice,
        RecordSet stayed,
        int spent,
        @Nullable Map<String, Integer> incarnations,
        @Nullable RecordSet freeable) {}

    @Override
    public Class<Cutoffs.Reply> replyType() {
      return Cutoffs.Reply.class;
    }
  }

  /** Parts the records of devices, given their cutoffs, into roots and the rest. */
  record Roots(Map<String, Long> cutoffs, RecordSet stayed, Destinations destinations)
      implements Call<Roots.Reply> {
    /** {@code taken} is what this sweep and the earlier ones that left the {@code stubs} take. */
    record Reply(RecordSet roots, RecordSet rest, RecordSet stubs, Map<String, Taken> taken) {}

    @Override
    public Class<Roots.Reply> replyType() {
      return Roots.Reply.class;
    }
  }

  /** What these records cite, of the devices' records that are {@code atRisk}. */
  record Causes(RecordSet of, Map<String, Risk> atRisk, Destinations destinations)
      implements Call<RecordSet> {
    /** A device's records up to a time, and up to a seq in each incarnation. */
    record Risk(long cutoff, Map<Long, Long> lastSeqs) {}

    @Override
    public Class<RecordSet> replyType() {
      return RecordSet.class;
    }
  }

  /**
   * All that was acknowledged of these devices, after the last that was {@code read} of each
   * stream.
   */
  record Newer(List<String> devices, RecordSet read) implements Call<RecordSet> {
    @Override
    public Class<RecordSet> replyType() {
      return RecordSet.class;
    }
  }

  /** A call with nothing to reply. */
  sealed interface Order extends Call<Boolean> {
    @Override
    default Class<Boolean> replyType() {
      return Boolean.class;
    }
  }

  /** Has a node {@linkplain Withheld withhold} some of the records that a sweep would remove. */
  record Propose(long sweep, RecordSet records, Map<String, Taken> taken) implements Order {}

  /** What a sweep has proposed has expired, but for these. */
  record Decide(long sweep, RecordSet spared) implements Order {}

  record Release(long sweep) implements Order {}

  /**
   * What is left of ended incarnations from which, by this round's mark, nothing that stays cites.
   */
  record Uncited(RecordSet records) implements Order {}

  /** A sweep is over, so what it removed is to be forgotten and its space given back. */
  record Swept() implements Order {}

  /** Replies with the number of records that went. */
  record Sweep(RecordSet records, Map<String, Taken> taken) implements Call<Long> {
    @Override
    public Class<Long> replyType() {
      return Long.class;
    }
  }

  /** What has been swept from a node's copies of these devices. */
  record Stubs(List<String> devices) implements Call<Stubs.Reply> {
    /** {@code mixed} are the devices of which the node has yet to compare its own. */
    record Reply(RecordSet stubs, Map<String, Taken> taken, Set<String> mixed) {}

    @Override
    public Class<Stubs.Reply> replyType() {
      return Stubs.Reply.class;
    }
  }

  record Restored() implements Call<Restored.Reply> {
    record Reply(@Nullable Origin origin) {}

    @Override
    public Class<Restored.Reply> replyType() {
      return Restored.Reply.class;
    }
  }

  /** Tells of feeds that have been sent again since a restore, and replies with all that have. */
  record Resent(Set<StreamId> streams) implements Call<Resent> {
    @Override
    public Class<Resent> replyType() {
      return Resent.class;
    }
  }
}
