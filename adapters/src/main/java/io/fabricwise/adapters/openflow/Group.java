package io.fabricwise.adapters.openflow;

import java.util.List;

/**
 * One entry of the group table. A select group's buckets of weight 0 are left out.
 *
 * @param onward the groups that a switch's buckets send to
 * @param checksum of all that the switch said of it, so that any edit shows; empty for a line
 */
record Group(String id, Type type, List<Bucket> buckets, List<String> onward, String checksum) {
  /** Whether the two are the same in all that is modelled. */
  boolean isLike(Group other) {
    return id.equals(other.id) && type == other.type && buckets.equals(other.buckets);
  }

  /** In the order of their numbers on the wire. */
  enum Type {
    ALL,
    SELECT,
    INDIRECT,
    FAST_FAILOVER
  }

  /**
   * @param watched the port on whose health the bucket depends; empty if none
   * @param weight 0 unless the group selects
   */
  record Bucket(String watched, int weight, Effect effect) {
    Bucket {
      boolean plain = effect.kind() == Effect.Kind.OUTPUT && effect.to() == null;
      effect =
          plain ? effect.aboveEthernet() : Effect.unmodelled("a bucket that is not one output");
    }
  }
}
