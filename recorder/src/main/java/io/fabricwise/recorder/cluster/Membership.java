package io.fabricwise.recorder.cluster;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.ClusterMap.Member;
import io.fabricwise.model.Placement;
import java.util.List;
import java.util.stream.Stream;

/**
 * An operator's changes to the members. Each returns the same map if it is already made, so a
 * request can be repeated. None moves a shard: the {@link Planner} does that afterwards.
 */
public final class Membership {
  private Membership() {}

  /**
   * Adding a node that is being drained takes it back into service. A zone that is given replaces
   * its own.
   */
  public static ClusterMap add(ClusterMap map, Member added) {
    Member known = map.member(added.name()).orElse(null);
    if (known == null) {
      return map.next(
          Stream.concat(
                  map.members().stream(), Stream.of(added.checked().draining(false).lost(false)))
              .toList(),
          map.shards());
    }
    require(
        known.host().equals(added.host()) && known.port() == added.port(),
        "%s is already a member, at %s:%s",
        known.name(),
        known.host(),
        known.port());
    return with(
        map, known.draining(false).inZone(added.zone().isEmpty() ? known.zone() : added.zone()));
  }

  public static ClusterMap drain(ClusterMap map, String name) {
    Member member =
        map.member(name)
            .orElseThrow(() -> new BadInputException("no node is named '" + name + "'"));
    long others =
        map.members().stream()
            .filter(other -> !other.equals(member) && !other.draining() && !other.lost())
            .count();
    require(
        member.draining() || others >= Placement.COPIES,
        "that would leave %s nodes in service, for three copies: add a node first",
        others);
    return with(map, member.draining(true));
  }

  public static ClusterMap remove(ClusterMap map, String name) {
    Member member = map.member(name).orElse(null);
    if (member == null) {
      return map;
    }
    require(
        member.draining() && map.shards().stream().noneMatch(shard -> shard.involves(name)),
        "%s is not drained",
        name);
    return map.next(
        map.members().stream().filter(other -> !other.equals(member)).toList(), map.shards());
  }

  private static ClusterMap with(ClusterMap map, Member changed) {
    List<Member> members =
        map.members().stream()
            .map(member -> member.name().equals(changed.name()) ? changed : member)
            .toList();
    return members.equals(map.members()) ? map : map.next(members, map.shards());
  }
}
