package io.fabricwise.adapters.openflow;

import java.util.List;

/** One entry of the group table. A select group's buckets of weight 0 are left out. */
record Group(String id, Type type, List<Bucket> buckets) {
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
