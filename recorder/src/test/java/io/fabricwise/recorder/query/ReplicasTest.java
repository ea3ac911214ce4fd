package io.fabricwise.recorder.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.fabricwise.model.Placement;
import io.fabricwise.recorder.streams.Streams;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicasTest {
  @Test
  void aNodeThatStandsByIsReadOnlyIfNoOtherIsUp() {
    assertThat(toRead(Set.of("a", "b", "c"))).containsExactly("b", "c");
    assertThat(toRead(Set.of("a", "c"))).containsExactly("c", "b");
    assertThat(toRead(Set.of("a"))).startsWith("a");
  }

  /** C8202: the node that is being drained was the only one that had caught up. */
  @Test
  void aNodeThatTakesShardsOverIsReadLastOnlyForThose() {
    List<String> names = List.of("a", "b", "c");
    Streams rest = new FakeStreams(names, () -> 0, Set.of());
    Placement placement = Placement.evenlyOver(names);
    Set<Integer> moving = Set.of(placement.shardOf("tor-17"));
    List<Streams.NodeStatus> nodes =
        List.of(
            new Streams.NodeStatus("a", true, false, moving),
            new Streams.NodeStatus("b", true, true),
            new Streams.NodeStatus("c", true, true));
    Streams streams =
        Reflection.newProxy(
            Streams.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "nodes" -> nodes;
                  case "placement" -> placement;
                  default -> method.invoke(rest, arguments);
                });

    var ranking = new Replicas(streams, _ -> null).ranking();

    assertThat(ranking.apply("tor-17")).containsExactly("b", "c", "a");
    assertThat(ranking.apply("tor-18")).containsExactly("a", "b", "c");
  }

  /** As node a sees it, which stands by. */
  private static List<String> toRead(Set<String> up) {
    List<String> names = List.of("a", "b", "c");
    Streams rest = new FakeStreams(names, () -> 0, Set.of());
    Streams streams =
        Reflection.newProxy(
            Streams.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "standingBy" -> Set.of("a");
                  case "nodes" ->
                      names.stream()
                          .map(name -> new Streams.NodeStatus(name, up.contains(name), true))
                          .toList();
                  default -> method.invoke(rest, arguments);
                });
    return new Replicas(streams, _ -> null).toRead().apply("tor-17");
  }
}
