package io.fabricwise.model.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The members as one node sees them. */
public record NodeList(long mapVersion, List<Node> nodes) {
  /**
   * A member.
   *
   * @param state {@code up}, {@code catching_up}, {@code down}, or {@code lost} once it has been
   *     down for so long that its shards go to others
   * @param shards those that it holds, or is copying
   * @param moving those of them that are on their way to it or from it
   * @param keeper {@code leader} or {@code follower} among the map's keepers, or {@code no}
   * @param run changes when its process restarts
   * @param waitsForRoom present if it is {@code catching_up} only because it has no room
   */
  public record Node(
      String name,
      String address,
      String state,
      boolean draining,
      int shards,
      int moving,
      String keeper,
      long run,
      @Nullable Boolean waitsForRoom) {}
}
